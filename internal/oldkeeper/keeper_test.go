package keeper

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
)

// The mail package's fault search tests keepers under faults. These tests are about the store's own contract.

// A rig is an owner, "a", and its only friend, "b". Datagrams and syncs take a millisecond.
type rig struct {
	now    time.Duration
	a, b   *end
	boots  byte
	flying []post.Datagram
	sent   []post.Datagram
}

type end struct {
	post.Office
	*Store
	rig  *rig
	name identity.Name
	disk *disk.Memory
	full bool
}

func (e *end) Send(_ time.Duration, _ identity.Name, class post.Class, payload []byte) {
	d := post.Datagram{From: e.name, Class: class, Payload: slices.Clone(payload)}
	e.rig.flying, e.rig.sent = append(e.rig.flying, d), append(e.rig.sent, d)
}

func newRig(t testing.TB) *rig {
	r := &rig{}
	r.a, r.b = &end{rig: r, name: "a", disk: &disk.Memory{}}, &end{rig: r, name: "b", disk: &disk.Memory{}}
	r.boot(t, r.a, "b")
	r.boot(t, r.b, "a")
	r.run(100)
	return r
}

// boot starts an end whose facts merge to the greater value.
func (r *rig) boot(t testing.TB, e *end, friend identity.Name) {
	r.boots++
	merge := func(key string, value []byte) {
		if bytes.Compare(value, e.Get(key)) > 0 {
			e.Put(key, value)
		}
	}
	var err error
	e.Store, err = New(r.now, Config{
		Secret: identity.Seed{e.name[0]}, Random: identity.Seed{r.boots}, Friends: []identity.Name{friend},
		Merge: func(key string, value []byte, _ Origin) { merge(key, value) }, Retract: func([]string) bool { return false },
	}, e.disk, e)
	if err != nil {
		t.Fatal(err)
	}
	e.LinkChanged(r.now, friend, true, 2*time.Millisecond)
}

func (r *rig) run(millis int) {
	for range millis {
		r.now += time.Millisecond
		arrived := r.flying
		r.flying = nil
		for _, e := range []*end{r.a, r.b} {
			if e.disk.InFlight() && e.full {
				e.disk.Drop()
				e.Synced(r.now, errors.New("full"))
			} else if e.disk.InFlight() {
				e.disk.Complete()
				e.Synced(r.now, nil)
			}
			for _, d := range arrived {
				if d.From != e.name {
					e.Receive(r.now, d)
				}
			}
			if e.Advance(r.now); e.History().Final && e.started == 0 {
				e.Start()
			}
			e.Flush(r.now)
		}
	}
}

func (e *end) facts() map[string][]byte { return maps.Collect(e.disk.Scan(Facts, "")) }

func TestAWipedOwnerGetsExactlyItsFactsBack(t *testing.T) {
	r := newRig(t)
	for i := range 3000 {
		r.a.Put(fmt.Sprint("f", i%1000), bytes.Repeat([]byte{byte(i)}, 1+i*i%3000))
		if i%7 == 0 {
			r.a.Delete(fmt.Sprint("f", i/2%1000))
		}
		r.run(i % 2)
	}
	r.a.Put("local", []byte("not a fact"))
	r.run(2000)
	want := r.a.facts()
	r.a.disk = &disk.Memory{}
	r.boot(t, r.a, "b")
	r.run(5000)
	if got := r.a.facts(); !reflect.DeepEqual(got, want) || r.a.Get("local") != nil || !r.a.History().Complete {
		t.Errorf("%d of %d facts came back; %+v", len(got), len(want), r.a.History())
	}
	held := 0
	for _, value := range r.b.disk.Scan(copyPrefix("a"), "") {
		held += heldSize(value)
	}
	if held != r.b.HeldBytes() {
		t.Errorf("%d bytes are held, and %d are counted", held, r.b.HeldBytes())
	}
}

func TestARetriedWriteStillWaitsForTheKeeper(t *testing.T) {
	r := newRig(t)
	r.a.full = true
	r.a.Put("fact", []byte("value"))
	ticket := r.a.Ticket()
	r.run(10)
	for r.a.full = false; r.a.Safe() < ticket; r.run(1) {
		if r.now > time.Minute {
			t.Fatal("the write never became safe")
		}
	}
	if r.b.disk.Get(copyPrefix("a")+string(new(r.a.sealer.slot("fact"))[:])) == nil {
		t.Error("it is safe, and the keeper does not have it")
	}
}

func TestReplayedDatagramsChangeNoCopy(t *testing.T) {
	r := newRig(t)
	for _, value := range []string{"3", "2", "1"} {
		r.a.Put("fact", []byte(value))
		r.run(20)
	}
	for _, d := range slices.Clone(r.sent) {
		r.flying = append(r.flying, d)
		r.run(5)
	}
	r.a.disk = &disk.Memory{}
	r.boot(t, r.a, "b")
	if r.run(100); string(r.a.Get("fact")) != "1" {
		t.Errorf("the fact is %q", r.a.Get("fact"))
	}
}

func TestATamperedCopyIsNotMergedAndProvesNothing(t *testing.T) {
	r := newRig(t)
	r.a.Put("fact", []byte("value"))
	r.run(20)
	for key, value := range r.b.disk.Scan(copyPrefix("a"), "") {
		value = slices.Clone(value)
		value[len(value)-1] ^= 1
		r.b.Put(key, value)
	}
	r.run(20)
	r.a.disk = &disk.Memory{}
	r.boot(t, r.a, "b")
	if r.run(100); r.a.Get("fact") != nil || r.a.History().Complete || !r.a.History().Final {
		t.Errorf("the fact is %q, and %+v", r.a.Get("fact"), r.a.History())
	}
}

func TestAKeeperRefusesPastItsQuota(t *testing.T) {
	r := newRig(t)
	sh := r.b.shelf("a")
	sh.bytes = quota
	r.b.putShelf("a", sh)
	r.run(10)
	r.a.Put("fact", []byte("value"))
	ticket := r.a.Ticket()
	if r.run(50); r.a.Safe() < ticket || r.a.Copies() != 1 || r.b.HeldBytes() > quota {
		t.Errorf("safe to %d of %d, with %d copies", r.a.Safe(), ticket, r.a.Copies())
	}
}

func FuzzDecoders(f *testing.F) {
	r := newRig(f)
	r.a.Put("fact", []byte("value"))
	r.run(20)
	for _, d := range r.sent {
		f.Add(d.Payload)
		if m, _ := decodeMessage(d.Payload); m.kind == kindParcel {
			f.Add(m.frame.data)
		}
	}
	for _, value := range r.b.disk.Scan("", "") {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := decodeMessage(b); err == nil && m.frame.data != nil {
			if whole := new(assembly).add(m.frame); (whole != nil) != (m.frame.count == 1) {
				t.Error("one frame of many made a whole")
			}
		}
		roundTrip(t, b, decodeParcel, parcel.encode)
		roundTrip(t, b, decodePage, page.encode)
		roundTrip(t, b, decodeLedger, func(l ledger) []byte { return l.append(nil) })
		_, _, sealed := decodeHeld(b)
		if _, _, ok := r.b.sealer.open(record{sealed: sealed}); ok || decodeShelf(b).bytes < 0 {
			t.Error("a forged record was opened, or a shelf has a negative size")
		}
	})
}

func roundTrip[T any](t *testing.T, b []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if v, err := decode(b); err == nil {
		if again, err := decode(encode(v)); err != nil || !reflect.DeepEqual(v, again) {
			t.Errorf("%+v is read back as %+v, %v", v, again, err)
		}
	}
}

func (e *end) Carried(identity.Name) (given, gone uint64) { return 0, 0 }

func TestALateAskFromAnEarlierBootHoldsNothingUp(t *testing.T) {
	for _, reportIsLost := range []bool{false, true} {
		r := newRig(t)
		late := post.Datagram{From: "a", Class: post.Upkeep, Payload: r.a.header(kindAsk)}
		r.boot(t, r.a, "b")
		r.run(100)
		r.b.Receive(r.now, late)
		if r.run(1); reportIsLost {
			r.flying = nil
		}
		r.a.Put("fact", []byte("value"))
		ticket := r.a.Ticket()
		r.run(int(2 * basePatience / time.Millisecond))
		if r.a.Kept() < ticket || len(r.a.Keepers()) != 1 {
			t.Errorf("with the report lost %t, the change is not kept, or the keepers are %q", reportIsLost, r.a.Keepers())
		}
	}
}
