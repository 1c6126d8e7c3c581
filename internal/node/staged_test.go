package node_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// slowHome has so many links of 10 kbit/s to a quick town, and a photo for far.
func slowHome(t *testing.T, links int, unknownRate bool) (*sim.Network, mail.Offer) {
	all := []sim.Link{cable("hub", "far", ms, 10_000)}
	for i := range links {
		l := cable("home", nth(i), 20*ms, 10)
		l.UnknownRate = unknownRate
		all = append(all, l, cable(nth(i), "hub", ms, 10_000))
	}
	photo := offer("far", 60_000)
	photo.IdempotencyKey = "photo"
	rand.NewChaCha8([32]byte{}).Read(photo.Body)
	return settled(t, 1, all...), photo
}

func TestShortMailPassesALargeLetterWhichCrossesItsLinksOnce(t *testing.T) {
	for i := range 4 {
		net, photo := slowHome(t, 1+i/2, i%2 == 0)
		began := net.Now()
		net.Send("home", photo)
		for range 3 {
			deliver(t, net, "hub", "home", 15*time.Second)
			deliver(t, net, "home", "hub", 15*time.Second)
		}
		arrive(t, net, began+90*time.Second-net.Now(), 1, "far")
	}
}

func TestAStagedLetterKeepsItsOrderItsKeyAndItsCopy(t *testing.T) {
	for name, fault := range map[string]func(*sim.Network){
		"no fault":          func(*sim.Network) {},
		"a friend restarts": func(net *sim.Network) { net.Kill(nth(0)); net.Start(nth(0)) },
		"a cut":             func(net *sim.Network) { net.Cut("home", nth(0)); net.Run(time.Minute); net.Restore("home", nth(0)) },
	} {
		for _, after := range []time.Duration{5 * time.Second, 52 * time.Second, 55 * time.Second} {
			net, photo := slowHome(t, 1, false)
			net.Kill("far")
			other := photo
			other.To = "hub"
			first, text := net.Send("home", photo), net.Send("home", offer("far", 20))
			again, rival := net.Send("home", photo), net.Send("home", other)
			net.Run(after)
			fault(net)
			net.Run(3 * time.Minute)
			if !text.Done || text.Err != nil || first.ID == "" || again.ID != first.ID || !errors.Is(rival.Err, mail.ErrKeyReused) {
				t.Fatalf("%s after %s: %+v, %+v, %+v, %+v", name, after, first, text, again, rival)
			}
			net.Kill("home")
			net.Wipe("home")
			net.Start("home")
			net.Start("far")
			net.Run(10 * time.Minute)
			if got := net.Inbox("far"); len(got) != 2 || !bytes.Equal(got[0].Body, photo.Body) {
				t.Errorf("%s after %s: %d letters arrived, or the photo was not the first", name, after, len(got))
			}
		}
	}
}

func TestAStagedLetterEndsAtItsDeadlineOrItsCancel(t *testing.T) {
	for _, cancel := range []bool{false, true} {
		net, photo := slowHome(t, 1, false)
		if !cancel {
			photo.Deadline = 10 * time.Second
		}
		a := net.Send("home", photo)
		if net.Run(10 * time.Second); cancel {
			net.Do("home", func(n *node.Node, now time.Duration) {
				id, _ := n.IDOf(now, photo)
				n.Cancel(now, id, func(mail.Outcome, error) {})
			})
		}
		if net.Run(3 * time.Minute); fate(net, "home", a) != "expired" {
			t.Errorf("it is %s (cancelled: %v)", fate(net, "home", a), cancel)
		}
	}
}

func TestALargeLetterIsRefusedWhileAnotherNeedsTheLinkForLong(t *testing.T) {
	for _, unknownRate := range []bool{false, true} {
		net, photo := slowHome(t, 1, unknownRate)
		net.Send("home", photo)
		net.Run(10 * time.Second)
		for _, to := range []identity.Name{"far", "hub"} {
			a := net.Send("home", offer(to, 60_000))
			if net.Run(3 * time.Second); !errors.As(a.Err, new(*mail.Busy)) {
				t.Errorf("to %s: %+v (unknown rate: %v)", to, a, unknownRate)
			}
		}
	}
}

func TestShortMailPassesALargeNote(t *testing.T) {
	for _, erase := range []bool{false, true} {
		net, photo := slowHome(t, 1, false)
		result := errors.New("no answer")
		net.Do("home", func(n *node.Node, now time.Duration) {
			n.Commit(now, putNote(0, photo.Body), func(err error) { result = err })
		})
		if deliver(t, net, "hub", "home", 15*time.Second); erase {
			net.Do("home", func(n *node.Node, now time.Duration) {
				n.Commit(now, state.Change{Delete: []state.Range{state.Only(noteKey(0))}}, func(error) {})
			})
		}
		net.Run(90 * time.Second)
		net.Kill("home")
		net.Wipe("home")
		net.Start("home")
		net.Run(5 * time.Minute)
		net.Do("home", func(n *node.Node, now time.Duration) {
			note, _, err := n.Row(now, noteKey(0))
			if kept := bytes.Equal(note.Value, photo.Body); err != nil || kept == erase || (result == nil) == erase {
				t.Errorf("erased: %v; kept: %v; %v; its call got %v", erase, kept, err, result)
			}
		})
	}
}

func TestShortMailPassesTwoLargeNotes(t *testing.T) {
	net, photo := slowHome(t, 1, false)
	var results []error
	for key := range 2 {
		net.Do("home", func(n *node.Node, now time.Duration) {
			n.Commit(now, putNote(key, photo.Body), func(err error) { results = append(results, err) })
		})
	}
	for range 16 {
		deliver(t, net, "hub", "home", 20*time.Second)
		net.Run(10 * time.Second)
	}
	if len(results) != 2 || errors.Join(results...) != nil {
		t.Error(results)
	}
}
