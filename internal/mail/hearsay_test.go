package mail

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/post"
)

// heldKeysAt lists the records that a keeper holds for an owner, in the order of their slots.
func heldKeysAt(keeper, owner *station) (keys []string) {
	for key := range keeper.Scan("kc"+string(owner.name)+"/", "") {
		keys = append(keys, key)
	}
	return keys
}

// A letter reaches one of two keepers. Its destination is wiped, and that keeper loses one record, each in turn.
func TestADamagedKeeperGivesNeitherAFalseReceiptNorADouble(t *testing.T) {
	states := map[string]bool{}
	for lost, records := 0, 1; lost < records; lost++ {
		w := newWorld(t, 1, 4, [][2]int{{0, 1}, {0, 2}, {2, 3}}...)
		to, keeper, sender := w.nodes[0], w.nodes[1], w.nodes[3]
		sender.mail(to, "so that the next leaves at once", time.Hour)
		w.run(2 * time.Second)
		w.filter = func(from, at *station, _ *post.Datagram) bool { return from != to || at == keeper }
		m := sender.mail(to, "at one keeper", 40*time.Second)
		w.runUntil(func() bool { return to.box.Status().Received == 2 })
		w.run(100 * ms)
		to.restart(time.Second, func() {
			to.wipe()
			keeper.restart(0, func() {
				keys := heldKeysAt(keeper, to)
				keeper.Memory.Commit([]disk.Change{{Key: keys[lost]}})
				keeper.Complete()
				keeper.damaged, records = true, len(keys)
			})
		})
		w.filter = nil
		w.run(100 * time.Second)
		if states[m.state()] = true; m.state() == "delivered" {
			m.expect("delivered", 1)
		} else {
			m.expect("unknown", 0)
		}
	}
	if len(states) != 2 {
		t.Errorf("the letter was only ever %v", states)
	}
}

func TestARecordThatAFriendSendsAgainIsPutByOnce(t *testing.T) {
	_, leaf, sender, _ := leafWorld(t)
	key := sourceKeys + string(sender.name)
	for i := range 100 {
		leaf.box.merge(key, leaf.Get(key), keeper.Origin{Friend: identity.Name(fmt.Sprint("n", i%2)), Spoilt: true})
	}
	if n := len(leaf.box.hearsay[sender.name]); n != 2 {
		t.Errorf("%d are kept for two friends", n)
	}
}
