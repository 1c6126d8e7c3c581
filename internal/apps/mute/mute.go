// Package mute keeps the names whose mail must not ring. That mail is taken, kept and counted like any other.
//
// Each name is a row in the node's tables. Where the order of two calls is in doubt, and while a half-open node cannot tell
// what was undone, the name rings: a needless alarm does less harm than a silent emergency.
package mute

import (
	"errors"
	"fmt"
	"math"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// The most names that the node's owner may mute, and each person.
const (
	Most          = 256
	MostOfAPerson = 32
)

// ErrNoRoom refuses one more name.
var ErrNoRoom = errors.New("the name cannot be muted")

var ownTable, personsTable = newTable(Most), newTable(MostOfAPerson)

func newTable(rows int) *state.Table {
	return &state.Table{ID: state.Muted, Bias: state.DeleteWins, NoTexts: true, Quota: state.Quota{Rows: rows, Bytes: math.MaxInt, Tombstones: 16 * rows}}
}

// A List is that of one tray. Its names are nodes, which stand for their people too, or PERSON@NODE.
type List struct {
	Node *node.Node
	Tray mail.Tray
}

func (l List) key(name string) state.Key {
	if l.Tray.Personal() {
		return state.Key{Owner: l.Tray, Table: personsTable, Name: name}
	}
	return state.Key{Owner: l.Tray, Table: ownTable, Name: name}
}

// Add calls done exactly once, when the change has its copies.
func (l List) Add(now time.Duration, name string, done func(error)) {
	key := l.key(name)
	l.Node.Commit(now, state.Change{Put: []state.Put{{Key: key, Renew: true}}}, func(err error) {
		if errors.Is(err, state.ErrQuota) {
			err = fmt.Errorf("%w: %d are, which is the most, so unmute one", ErrNoRoom, key.Table.Quota.Rows)
		} else if errors.Is(err, state.ErrTombstones) {
			err = fmt.Errorf("%w: %w", ErrNoRoom, err)
		}
		done(err)
	})
}

// Remove is like Add. It stores the removal of a name that is not listed too, since a friend that is away may have it.
func (l List) Remove(now time.Duration, name string, done func(error)) {
	l.Node.Commit(now, state.Change{Delete: []state.Range{state.Only(l.key(name))}}, state.Absent(nil, done))
}

// Names returns them in order.
func (l List) Names(now time.Duration) ([]string, error) {
	rows, err := l.Node.Rows(now, l.key(""))
	names := make([]string, len(rows))
	for i, row := range rows {
		names[i] = row.Name
	}
	return names, err
}

// Mark sets Muted in messages that the tray has just given.
func (l List) Mark(now time.Duration, messages []mail.Message) {
	tables, err := l.Node.State(now)
	if err != nil || tables.Len(l.Tray, ownTable) == 0 {
		return
	}
	has := func(name string) bool {
		_, found, _ := tables.Get(l.key(name)) // it is in memory
		return found
	}
	for i := range messages {
		m := &messages[i]
		m.Muted = has(string(m.From)) || m.FromPerson != "" && has(mail.Address(m.FromPerson, m.From))
	}
}
