package spare

import (
	"encoding/binary"
	"math"
	"time"

	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// MostBackups is how many are remembered.
const MostBackups = 32

var backupsKey = state.Key{Table: &state.Table{ID: state.Backups, NoTexts: true, Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: 1}}}

// A Backup is the note of one.
type Backup struct {
	At      time.Time // by the node's clock
	By      string    // the token's label
	From    string    // the caller's address
	Friends int       // that it names
}

// NoteBackup calls done exactly once, when the note has its copies.
func NoteBackup(n *node.Node, now time.Duration, b Backup, done func(error)) {
	tables, err := n.State(now)
	if err != nil {
		done(err)
		return
	}
	key, at := backupsKey, tables.Head().Entry()
	key.Name = string(at[:]) // so they are in the order of the log, whatever the clock has done
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(max(0, b.At.Unix()))), uint64(b.Friends))
	c := state.Change{Put: []state.Put{{Key: key, Value: wire.AppendBytes(wire.AppendBytes(value, b.By), b.From)}}}
	rows, _ := n.Rows(now, backupsKey) // they are in memory
	for _, row := range rows[:max(0, len(rows)+1-MostBackups)] {
		c.Drop = append(c.Drop, state.Key{Table: key.Table, Name: row.Name})
	}
	tables.Commit(now, c, done)
}

// Backups returns the notes, oldest first.
func Backups(n *node.Node, now time.Duration) (all []Backup, _ error) {
	rows, err := n.Rows(now, backupsKey)
	for _, row := range rows {
		r := wire.NewReader(row.Value)
		all = append(all, Backup{At: time.Unix(int64(r.Uvarint()), 0).UTC(), Friends: r.Int(math.MaxInt32), By: string(r.Bytes(r.Len())), From: string(r.Bytes(r.Len()))})
	}
	return all, err
}
