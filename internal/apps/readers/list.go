package readers

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/state"
)

type reader struct {
	name     identity.Name
	cursor   string // what it has acknowledged
	notifies bool   // see Forward; it is stored, since the reader outlasts the forward's settings
}

// A reader's row has its cursor, and perhaps notifiesSuffix. One that has moved on two branches of the log has a line for
// each, the newest first, since only the inbox can join cursors.
const notifiesSuffix = " notifies"

// The tables differ only in how many names may have been removed. The number of readers is limited by add.
var (
	ownTable     = newTable(4096)
	personsTable = newTable(256)
	// namedBySettings is for Default and for forwards, without which no mail would be freed.
	namedBySettings = newTable(math.MaxInt)
)

func newTable(tombstones int) *state.Table {
	return &state.Table{
		ID: state.Readers, Class: state.Reserved, Bias: state.KeepWins, NoTexts: true,
		Merge: func(older, newer []byte) []byte { return slices.Concat(newer, []byte("\n"), older) },
		Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: tombstones},
	}
}

func (r Readers) keyOf(name identity.Name) state.Key {
	key := state.Key{Owner: r.owner, Table: ownTable, Name: string(name)}
	if name == Default || r.holders(nil).find(name) != nil {
		key.Table = namedBySettings
	} else if r.owner.Personal() {
		key.Table = personsTable
	}
	return key
}

func (r Readers) put(of reader) state.Put {
	if of.notifies {
		of.cursor += notifiesSuffix
	}
	return state.Put{Key: r.keyOf(of.name), Value: []byte(of.cursor)}
}

type list []reader

func (r Readers) load(now time.Duration) (all list, _ error) {
	rows, err := r.box.Rows(now, r.keyOf(""))
	for _, row := range rows {
		name := identity.Name(row.Name)
		for line := range strings.SplitSeq(string(row.Value), "\n") {
			cursor, notifies := strings.CutSuffix(line, notifiesSuffix)
			if notifies && slices.Contains(r.needs.Forwards, Forward{Name: name}) { // it now takes whole messages, and has had none
				cursor = ""
			}
			if same := all.find(name); same == nil {
				all = append(all, reader{name, cursor, notifies})
			} else if same.cursor, err = r.tray.Join(now, same.cursor, cursor); err != nil {
				return nil, err
			}
		}
	}
	if len(all) == 0 && r.impliesDefault(now) {
		all = list{{name: Default}}
	}
	return all, err
}

func (l list) without(name identity.Name) list {
	return slices.DeleteFunc(l, func(r reader) bool { return r.name == name })
}

func (l list) find(name identity.Name) *reader {
	if i := slices.IndexFunc(l, func(r reader) bool { return r.name == name }); i >= 0 {
		return &l[i]
	}
	return nil
}

// add has room for Default and for forwards, however many readers there are.
func (r Readers) add(l *list, name identity.Name) (*reader, error) {
	forward := r.holders(nil).find(name)
	named := len(*l)
	if l.find(Default) != nil {
		named--
	}
	most := Most
	if r.owner.Personal() {
		most = MostOfAPerson
	}
	if name != Default && forward == nil && named >= most {
		return nil, fmt.Errorf("%w: there are %d, which is the most, so remove one", ErrNoRoom, most)
	}
	*l = append(*l, reader{name: name, notifies: forward != nil && forward.notifies})
	return l.find(name), nil
}

func (l list) cursors() (all []string) {
	for _, r := range l {
		all = append(all, r.cursor)
	}
	return all
}
