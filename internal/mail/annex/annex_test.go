package annex

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

type world struct {
	*logtest.World
	a *Annex
}

type user struct{ *Annex }

func (u user) Open(time.Duration) { u.Annex.Open() }

func (u user) Advance(time.Duration) time.Duration {
	u.Annex.Advance()
	return wire.Never
}

func newWorld() *world {
	w := &world{}
	w.World = logtest.New(func(lw *logtest.World) logtest.User { w.a = New(lw.Log); return user{w.a} })
	return w
}

func (w *world) change(drop []mail.NoteKey, add ...mail.Note) error {
	err := errors.New("no answer")
	w.a.Change(w.Now, drop, add, func(answer error) { err = answer })
	w.Wait(time.Second)
	return err
}

func TestNotesLastThroughTrimsRestartsAndLostDisks(t *testing.T) {
	long.Test(t)
	for seed := range uint64(10) {
		w, dice, want := newWorld(), rand.New(rand.NewPCG(seed, 0)), map[mail.NoteKey][]byte{}
		for step := range 300 {
			var err error
			switch key, n := mail.NoteKey(dice.IntN(20)), dice.IntN(20); {
			case n == 0:
				w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
			case n == 1:
				w.Boot(w.Own.Memory, disk.Origin{})
			case n < 10:
				delete(want, key)
				err = w.change([]mail.NoteKey{key})
			default:
				want[key] = bytes.Repeat([]byte{byte(step)}, dice.IntN(8000))
				err = w.change(nil, mail.Note{Key: key, Data: want[key]})
			}
			notes := w.a.Read(w.a.Keys())
			if err != nil || !w.Log.Open() || len(notes) != len(want) {
				t.Fatalf("seed %d, step %d: it has %d notes of %d: %v", seed, step, len(notes), len(want), err)
			}
			for _, note := range notes {
				if data, has := want[note.Key]; !has || !bytes.Equal(note.Data, data) {
					t.Fatalf("seed %d, step %d: note %d is wrong", seed, step, note.Key)
				}
			}
		}
	}
}

func TestANoteThatLacksAPieceIsNotThere(t *testing.T) {
	records := recordsOf(mail.Note{Key: 1, Data: make([]byte, 3*maillog.LargestAside)})
	for missing := range records {
		w := newWorld()
		for _, data := range slices.Delete(slices.Clone(records), missing, missing+1) {
			w.Log.AppendAside(w.Now, data)
		}
		w.Wait(time.Second)
		if w.Boot(w.Own.Memory, disk.Origin{}); len(w.a.Keys()) > 0 || w.a.Live() > 0 {
			t.Errorf("it is there without piece %d", missing)
		}
		again := mail.Note{Key: 1, Data: bytes.Repeat([]byte("again"), 2000)}
		w.change(nil, again)
		w.Boot(w.Own.Memory, disk.Origin{})
		if notes := w.a.Read(w.a.Keys()); len(notes) != 1 || !bytes.Equal(notes[0].Data, again.Data) {
			t.Errorf("it cannot be written again after piece %d was lost", missing)
		}
	}
}

func TestLimitDoneAloneAnErasureIsUndoneOnlyIfNoFriendHadIt(t *testing.T) {
	for _, friendsReturn := range []bool{false, true} {
		w := newWorld()
		w.change(nil, mail.Note{Key: 1}, mail.Note{Key: 2})
		for _, friend := range w.Friends {
			friend.Dark = true
		}
		w.change([]mail.NoteKey{1})
		w.Wait(time.Minute)
		for _, friend := range w.Friends {
			friend.Dark = false
		}
		want := []mail.NoteKey{1, 2}
		if friendsReturn {
			w.Wait(time.Minute)
			want = want[1:]
		}
		if w.Boot(&disk.Memory{}, disk.Origin{}); !slices.Equal(slices.Sorted(slices.Values(w.a.Keys())), want) {
			t.Errorf("it has %v, and not %v", w.a.Keys(), want)
		}
	}
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte{kindNote, 0, 0, 0, 0, 0, 0, 0, 1, 'x'})
	f.Add([]byte{kindPiece, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 'x'})
	f.Add([]byte{kindDropped, 0, 0, 0, 0, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || data[0] < maillog.FirstKind || len(data) > mail.MaxBody {
			return
		}
		w := newWorld()
		w.Log.Append(w.Now, data)
		w.Wait(time.Second)
		w.Boot(w.Own.Memory, disk.Origin{})
		if keys := w.a.Keys(); len(w.a.Read(keys)) != len(keys) {
			t.Error("a note that it lists cannot be read")
		}
	})
}
