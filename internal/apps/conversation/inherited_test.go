package conversation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAnEarlierReleasesHistoryHasRoomBesidesTheBudget(t *testing.T) {
	for name, limit := range map[string]struct{ disk, memory int64 }{"disk": {1 << 20, 1 << 30}, "memory": {1 << 30, 8 << 10}} {
		t.Run(name, func(t *testing.T) {
			const had = 200
			dir, f := t.TempDir(), newFake()
			boot := func() *Shelf { return idleShelf(t, dir, folder.InFolder, limit.disk, limit.memory) }
			data, _ := boot().folders(ana)
			var old []line
			for i := range had {
				old = append(old, line{Entry: client.Entry{Kind: client.EntryReceived, With: "c", ID: fmt.Sprint(i), Body: make([]byte, 1000)}, Shown: true})
			}
			check(t, fileIn(data).create())
			check(t, fileIn(data).append(old))

			var b *Book
			for boots := 1; boots <= 3; boots++ {
				b = begun(t, boot(), ana, f)
				trim(t, b.shelf)
				looksAt(t, b, "", "new")
				if trim(t, b.shelf); len(b.received) != had+boots || b.dropsSoon() || b.inherited.Lines != had {
					t.Fatalf("at start %d she has %d messages, and room for %+v", boots, len(b.received), b.inherited)
				}
				if boots == 2 {
					check(t, b.rewrite(excess{}, noLine))
				}
			}
			for range had {
				before, warned := len(b.received), b.dropsSoon()
				looksAt(t, b, "", fmt.Sprintf("%1000d", before))
				if trim(t, b.shelf); len(b.received) <= before {
					if !warned || len(b.received) < before/3 {
						t.Errorf("%d of %d are left; warned: %v", len(b.received), before, warned)
					}
					return
				}
			}
			t.Error("new history has no limit")
		})
	}
}

func TestWhatAnEarlierReleaseErasedIsPurged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, f := newBook(t)
		f.arrive("erased")
		check(t, errors.Join(b.file.create(), b.file.append([]line{copiedTo("1")})))
		ctx, stop := context.WithCancel(t.Context())
		go b.reopen().Follow(ctx)
		if f.do(stop); f.purges != 1 {
			t.Errorf("%d purges", f.purges)
		}
	})
}
