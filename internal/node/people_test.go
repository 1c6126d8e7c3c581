package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestAPersonWhoNeverReadsHoldsUpNobody(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("home", "shelter", 5*ms, 100_000))
		ana, bob := mail.Person{Name: "ana", Tray: 7}, mail.Person{Name: "bob", Tray: 8}
		unread := func(p mail.Person) int { return net.Node("shelter").Tray(p.Tray).Status(0).Unread }
		write := func(p mail.Person, size int) *sim.Answer {
			answer := net.Send("home", mail.Offer{To: "shelter", Fields: mail.Fields{Person: p.Name}, Body: make([]byte, size)})
			net.Run(200 * ms)
			if _, busy := errors.AsType[*mail.Busy](answer.Err); !answer.Done || answer.Err != nil && (!busy || p != ana || unread(ana) < 63) {
				t.Fatalf("the offer got %+v", answer)
			}
			return answer
		}
		net.Do("shelter", func(n *node.Node, now time.Duration) {
			n.People().Add(now, ana, func(error) {})
			n.People().Add(now, bob, func(error) {})
		})
		var hers []*sim.Answer
		for range 70 {
			hers = append(hers, write(ana, mail.MaxBody))
		}
		write(bob, 10)
		if !net.RunUntil(20*time.Second, func() bool { return unread(bob) == 1 }) {
			t.Fatal("his mail waits behind hers")
		}
		hers = append(hers, write(ana, 10))
		write(bob, 10)
		if net.Run(3 * time.Second); unread(bob) != 2 {
			t.Fatal("it waits again")
		}
		net.Do("home", func(n *node.Node, now time.Duration) {
			for i, answer := range hers {
				if o, err := n.Sent(now, answer.ID); (o.State == mail.Delivered) != (i < unread(ana)) || (o.State == mail.Pending) != (63 <= i && i < 67) || (answer.Err != nil) != (i >= 67) {
					t.Errorf("she has %d, and letter %d is %+v, %v", unread(ana), i, o, err)
				}
			}
		})
		net.Do("shelter", func(n *node.Node, now time.Duration) {
			_, cursor, _ := n.Tray(ana.Tray).Inbox(now, "", 100)
			readers.OfTray(n, ana.Tray).Ack(now, readers.Default, cursor, func(error) {})
		})
		net.Run(15 * time.Second)
		write(ana, 10)
		if net.Run(3 * time.Second); unread(ana) != 5 || unread(bob) != 2 {
			t.Errorf("after she has read, she has %d and he %d", unread(ana), unread(bob))
		}
	})
}

func TestOnlyAPorterWritesToAPorterWhoIsNoReaderOfTheNode(t *testing.T) {
	for _, ownerReads := range []bool{false, true} {
		net := settled(t, 1, cable("home", "shelter", 5*ms, 100_000))
		net.IgnoreInbox("shelter", true)
		for _, from := range []string{"", "ana", mail.Porter} {
			net.Send("home", mail.Offer{To: "shelter", Fields: mail.Fields{Person: mail.Porter, FromPerson: from}, Body: []byte("yes")})
		}
		net.Send("home", mail.Offer{To: "shelter", Body: []byte("for the owner")})
		net.Run(3 * time.Second)
		takes := func(tray mail.Tray, want int) {
			net.Do("shelter", func(n *node.Node, now time.Duration) { n.Tray(tray).Inbox(now, "", 10) })
			net.Run(time.Second) // entries get their copies once a reader asks
			net.Do("shelter", func(n *node.Node, now time.Duration) {
				messages, cursor, err := n.Tray(tray).Inbox(now, "", 10)
				if readers.OfTray(n, tray).Ack(now, readers.Default, cursor, func(error) {}); len(messages) != want {
					t.Errorf("tray %d has %v, %v", tray, messages, err)
				}
			})
		}
		if takes(mail.PorterTray, 1); ownerReads {
			takes(mail.OwnTray, 1)
		}
		net.Do("shelter", func(n *node.Node, now time.Duration) {
			readers.Of(n).Add(now, "hook", func(error) {})
			if states, err := readers.Of(n).States(now); err != nil || (states[0].Name == readers.Default) != ownerReads {
				t.Errorf("the owner reads: %v; the readers are %v, %v", ownerReads, states, err)
			}
		})
	}
}
