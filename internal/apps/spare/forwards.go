package spare

import (
	"bytes"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

var forwardsTable = &state.Table{ID: state.Forwards, Class: state.Reserved, NoTexts: true, Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: math.MaxInt}}

// A Forward is what the log knows of one. That is enough to name it, but has none of its passwords.
type Forward struct {
	Name, Person identity.Name
	lost         bool // the settings came from a backup that lacked it
}

func (f Forward) key() state.Key { return state.Key{Table: forwardsTable, Name: string(f.Name)} }

func (f Forward) put() state.Put {
	return state.Put{Key: f.key(), Value: append([]byte{wire.Bit(f.lost, 1)}, f.Person...), Renew: true}
}

func forwards(n *node.Node, now time.Duration) (all []Forward, _ error) {
	rows, err := n.Rows(now, Forward{}.key())
	for _, row := range rows {
		all = append(all, Forward{identity.Name(row.Name), identity.Name(bytes.TrimLeft(row.Value, "\x00\x01")), bytes.HasPrefix(row.Value, []byte{1})})
	}
	return all, err
}

// missed reports whether mail is kept for a forward that the settings lack.
func (f Forward) missed(n *node.Node, now time.Duration, configured []Forward) bool {
	if slices.ContainsFunc(configured, func(c Forward) bool { return c.Name == f.Name }) {
		return false
	}
	tray := mail.OwnTray
	if f.Person != "" {
		person, err := n.People().Find(now, string(f.Person))
		if tray = person.Tray; err != nil {
			return false
		}
	}
	return readers.OfTray(n, tray).Has(now, f.Name)
}

// ForwardsChange returns what brings the log up to date with the settings. If those are a backup's, a forward that they
// lack is lost. Otherwise its owner has deleted it.
func ForwardsChange(n *node.Node, now time.Duration, configured []Forward, restored bool) (c state.Change, _ error) {
	if err := n.Whole(now); err != nil {
		return c, err
	}
	logged, err := forwards(n, now)
	for _, f := range configured {
		if !slices.Contains(logged, f) {
			c.Put = append(c.Put, f.put())
		}
	}
	for _, f := range logged {
		switch {
		case slices.ContainsFunc(configured, func(c Forward) bool { return c.Name == f.Name }):
		case !f.lost && !restored || !f.missed(n, now, nil):
			c.Delete = append(c.Delete, state.Only(f.key()))
		case !f.lost:
			f.lost = true
			c.Put = append(c.Put, f.put())
		}
	}
	return c, err
}

// LostForwards returns those that a restore has lost, until each is back in the settings or its reader is removed.
func LostForwards(n *node.Node, now time.Duration, configured []Forward) []Forward {
	logged, _ := forwards(n, now) // the status says if the mail is closed
	return slices.DeleteFunc(logged, func(f Forward) bool { return !f.lost || !f.missed(n, now, configured) })
}
