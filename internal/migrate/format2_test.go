package migrate_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// Formats 2 to 6 need no conversion. These tests see that it stays so.

type townMaker func(t *testing.T, seed int) town

// eachRelease runs a test on the stores of each release of those formats.
func eachRelease(t *testing.T, test func(t *testing.T, newTown townMaker)) {
	t.Run("245135b", func(t *testing.T) { test(t, format2(t, fixture.Format2)) })
	t.Run("843aa44", func(t *testing.T) { test(t, format2(t, fixture.Format2Last)) })
	t.Run("891f273", func(t *testing.T) { test(t, format2(t, fixture.Format3)) })
	t.Run("9ca07a8", func(t *testing.T) { test(t, format2(t, fixture.Format4)) })
	t.Run("0c78beb7", func(t *testing.T) { test(t, format2(t, fixture.Format5)) })
	t.Run("bf5794b4", func(t *testing.T) { test(t, format2(t, fixture.Format6)) })
}

// format2 opens a fixture's stores, and returns a way to make towns that have what is in them.
func format2(t *testing.T, folders fixture.Town) townMaker {
	dir, selfs := unpack(t, folders)
	story, stores := folders.Read(), map[identity.Name]*store.Store{}
	for i, name := range all {
		s, err := store.Open(filepath.Join(dir, string(name)), selfs[i].Certificate, store.Events{Finished: func(string) {}, Broken: func(error) {}})
		if err != nil || s.Damage() != "" {
			t.Fatal(err, s.Damage())
		}
		stores[name] = s
		t.Cleanup(func() { s.Close() })
	}
	return func(t *testing.T, seed int) town {
		w := darkTown(t, seed, story, selfs)
		for name, s := range stores {
			w.PutDisk(name, s)
		}
		return w
	}
}

func (w town) expectEverythingOfFormat2(limit int) {
	w.Helper()
	w.expectEverything(limit)
	w.expectFate([]string{w.story.Stopped}, mail.Failed, mail.Expired)
}

func TestNodesOfFormat2UpgradeInAnyOrder(t *testing.T) {
	eachRelease(t, func(t *testing.T, newTown townMaker) {
		for seed := range 12 {
			w, dice := newTown(t, seed), rand.New(rand.NewPCG(uint64(seed), 0))
			for _, i := range dice.Perm(len(all)) {
				w.start(all[i])
				w.Run([]time.Duration{0, 3 * time.Second, time.Minute}[dice.IntN(3)])
			}
			w.expectEverythingOfFormat2([]int{1, 3, 100}[seed%3])
		}
	})
}

func TestAPowerCutAtEachWriteOnFormat2(t *testing.T) {
	eachRelease(t, func(t *testing.T, newTown townMaker) {
		for _, name := range all {
			for write, more := 1, true; more; write++ {
				t.Run(fmt.Sprint(name, "/", write), func(t *testing.T) {
					w := newTown(t, write)
					w.start(all...)
					more = w.runToWrite(name, write)
					w.Kill(name)
					w.Start(name)
					w.expectEverythingOfFormat2(100)
				})
			}
		}
	})
}

func TestCopiesOfFormat2BringALostDiskBack(t *testing.T) {
	eachRelease(t, func(t *testing.T, newTown townMaker) {
		for seed, name := range all {
			w := newTown(t, seed)
			w.Wipe(name)
			w.start(all...)
			w.expectEverything(100)
			stopped := mail.Expired
			// Its destination has lost a disk too, and only formats from 4 on keep a clock to show that this was before the letter.
			if name == shelter && !slices.Contains([]string{"9ca07a8", "0c78beb7", "bf5794b4"}, path.Base(t.Name())) {
				stopped = mail.Unknown
			}
			w.expectFate([]string{w.story.Stopped}, mail.Failed, stopped)
		}
	})
}

// Neither copy can show that it is the latest, and no letter of format 2 that it never left.
func TestLimitLostHistoryTwoFriendsStoresThatAreMovedAtTheUpgradeMakeWaitingMailUnknown(t *testing.T) {
	w := format2(t, fixture.Format2Last)(t, 1)
	for _, name := range []identity.Name{clinic, mast} {
		w.Snapshot(name)
		w.Rollback(name)
	}
	w.start(all...)
	w.Run(2 * patience)
	w.expectUnsent(w.story.Unsent, mail.Unknown)
}

// expectUnsent checks that letters have failed and have not arrived, and that later mail does.
func (w town) expectUnsent(letters []client.Message, reason mail.Reason) {
	w.Helper()
	w.expectFate(ids(letters), mail.Failed, reason)
	w.offer(shelter, mail.Offer{To: clinic, Body: []byte("afterwards")})
	w.Run(patience)
	w.Do(clinic, func(n *node.Node, now time.Duration) {
		page, _, err := n.Inbox(now, "", 1000)
		failed := func(m mail.Message) bool { return slices.Contains(ids(letters), m.ID) }
		if err != nil || slices.ContainsFunc(page, failed) || string(page[len(page)-1].Body) != "afterwards" {
			w.Fatal("one has arrived, or a later letter has not", err)
		}
	})
}
