// Package spare keeps in the node's tables what a spare machine needs besides a backup: the friends, whom a backup may be
// too old to name. It also notes each backup, since one gives away the node's key.
package spare

import (
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// A friend is granted a link, so a removal wins over an addition that did not know of it.
var friendsTable = &state.Table{ID: state.Friends, Bias: state.DeleteWins, NoTexts: true, Quota: state.Quota{Rows: math.MaxInt, Bytes: math.MaxInt, Tombstones: math.MaxInt}}

func friendKey(name identity.Name) state.Key {
	return state.Key{Table: friendsTable, Name: string(name)}
}

// Friends returns what the log says of each. A half-open node refuses, since a friend that is away may know of a removal.
func Friends(n *node.Node, now time.Duration) (map[identity.Name]string, error) {
	if err := n.Whole(now); err != nil {
		return nil, err
	}
	rows, err := n.Rows(now, friendKey(""))
	all := map[identity.Name]string{}
	for _, row := range rows {
		all[identity.Name(row.Name)] = string(row.Value)
	}
	return all, err
}

// Changed returns, in order, the names of which the log and the settings say something else.
func Changed(logged, configured map[identity.Name]string) []identity.Name {
	names := slices.AppendSeq(slices.Collect(maps.Keys(logged)), maps.Keys(configured))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name identity.Name) bool { return logged[name] == configured[name] })
}

// SetFriend writes an entry, or with "" removes it. It calls done exactly once, when that has its copies.
func SetFriend(n *node.Node, now time.Duration, name identity.Name, entry string, done func(error)) {
	c := state.Change{Put: []state.Put{{Key: friendKey(name), Value: []byte(entry), Renew: true}}}
	if entry == "" {
		c = state.Change{Delete: []state.Range{state.Only(friendKey(name))}}
	}
	n.Commit(now, c, done)
}
