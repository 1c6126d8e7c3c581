package annex

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func (w *world) diskHas(text []byte) bool {
	for i, next := w.Own.Span(disk.Own); i < next; i++ {
		if bytes.Contains(w.Own.Read(disk.Own, i), text) {
			return true
		}
	}
	return false
}

func TestAPurgeOutlastsAFaultAtAnyStep(t *testing.T) {
	secret := []byte("do not tell him where I am")
	wipe := func(w *world) { w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"}) }
	for name, boot := range map[string]func(*world){"a crash": func(w *world) { w.Boot(w.Own.Memory, disk.Origin{}) }, "a lost disk": wipe} {
		for _, others := range []int{0, 4} {
			for steps, more := 0, true; more; steps++ {
				w := newWorld()
				for key := range mail.NoteKey(others) {
					w.change(nil, mail.Note{Key: key, Data: make([]byte, 3000)})
				}
				w.change(nil, mail.Note{Key: 99, Data: secret})
				if w.change([]mail.NoteKey{99}); !w.diskHas(secret) {
					t.Fatal("it has gone with no purge")
				}
				confirmed := false
				for w.a.Purge(w.Now, func(err error) { confirmed = err == nil }); !confirmed && w.Step(); {
				}
				for range steps {
					for idle := 0; idle < 50; idle++ {
						if more = w.Step(); more {
							break
						}
						w.Now += 10 * time.Millisecond
					}
				}
				w.Blackout()
				boot(w)
				w.Wait(time.Minute)
				before := w.Log.LastDurable()
				w.Wait(time.Minute)
				if rests := w.Log.LastDurable() == before; !confirmed || w.diskHas(secret) || !rests {
					t.Fatalf("%s at step %d: confirmed %v, on the disk %v, at rest %v", name, steps, confirmed, w.diskHas(secret), rests)
				}
				if wipe(w); w.diskHas(secret) || len(w.a.Read(w.a.Keys())) != others {
					t.Fatalf("%s at step %d: friends gave it back, or only %d of %d others", name, steps, len(w.a.Keys()), others)
				}
			}
		}
	}
}

func TestAPurgeNeedsNoFriendAndFollowsANoteThatGoesLater(t *testing.T) {
	first, later, kept := []byte("erased at once"), []byte("erased later"), []byte("this one stays")
	w := newWorld()
	w.change(nil, mail.Note{Key: 1, Data: first}, mail.Note{Key: 2, Data: kept}, mail.Note{Key: 3, Data: later})
	for _, friend := range w.Friends {
		friend.Dark = true
	}
	w.a.Change(w.Now, []mail.NoteKey{1}, nil, func(error) {})
	w.a.Purge(w.Now, func(error) {})
	if w.Wait(time.Minute); w.diskHas(first) || !w.diskHas(later) {
		t.Fatalf("the disk has the dropped note: %v, and the live one: %v", w.diskHas(first), w.diskHas(later))
	}
	for _, friend := range w.Friends { // so they get the blanked batch
		friend.Dark = false
		friend.Wipe()
	}
	w.Boot(w.Own.Memory, disk.Origin{})
	w.Wait(time.Minute)
	w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
	for range 100 { // trims carry the others, and the erasure
		w.change([]mail.NoteKey{9}, mail.Note{Key: 9, Data: make([]byte, 3000)})
	}
	w.Boot(w.Own.Memory, disk.Origin{})
	w.Wait(time.Minute)
	w.change([]mail.NoteKey{3, 9})
	w.Wait(time.Minute)
	w.Boot(w.Own.Memory, disk.Origin{})
	if notes := w.a.Read(w.a.Keys()); w.diskHas(later) || len(notes) != 1 || !bytes.Equal(notes[0].Data, kept) {
		t.Errorf("the disk has the later one: %v; the notes are %v", w.diskHas(later), notes)
	}
}
