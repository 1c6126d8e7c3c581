package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// In the steps, a digit is an answer, p is a person's, a acknowledges, l looks at the tally, and q asks. The shop goes off at x,
// and at w the office loses its disk and gives up the mast, which returns at the end.
func TestTheLatestAnswerCountsWhenAFriendThatWasGivenUpReturns(t *testing.T) {
	for _, steps := range []string{"q0x1awl", "q0x1awa", "xqw1a", "xq0aw1a", "xq01w", "qx0w1a", "q1paxw"} {
		t.Run(steps, func(t *testing.T) {
			net, counter := settled(t, 1, grid(2)...), new(tally.Counter)
			office, mast, shop, home := nth(0), nth(1), nth(2), nth(3)
			question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: []identity.Name{home}, Fields: mail.Fields{Ask: []string{"0", "1"}}}
			net.IgnoreInbox(office, true)
			for _, step := range steps {
				switch step {
				case 'q':
					net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
				case 'x':
					net.Kill(shop)
				case 'w':
					net.Kill(mast)
					net.Kill(office)
					net.Wipe(office)
					net.Start(shop)
					net.Start(office)
					net.Run(time.Minute)
					if err := net.GiveUp(office, mast); err != nil {
						t.Fatal(err)
					}
					counter = new(tally.Counter)
					net.Send(home, mail.Offer{To: office, Body: []byte("are you coming?")})
				case 'l':
					net.Do(office, func(n *node.Node, now time.Duration) { counter.Answers(n, now, question) })
				case 'a':
					net.Do(office, func(n *node.Node, now time.Duration) {
						_, cursor, err := n.Inbox(now, "", 100)
						if err != nil || counter.Count(n, now, nil) != nil {
							t.Fatal("it cannot count", err)
						}
						n.Ack(now, cursor, func(error) {})
					})
				case 'p':
					net.Send(home, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: net.Inbox(home)[0].ID, FromPerson: "ana"}, Body: []byte("0")})
				default:
					net.Send(home, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: net.Inbox(home)[0].ID}, Body: []byte{byte(step)}})
				}
				net.Run(time.Minute)
			}
			net.Start(mast)
			net.Run(2 * time.Minute)
			net.Do(office, func(n *node.Node, now time.Duration) {
				if answers, err := counter.Answers(n, now, question); answers.Of(home) != "1" {
					t.Errorf("the tally has %q, %v", answers.Of(home), err)
				}
			})
		})
	}
}

func TestAnAskerOnItsOwnListHasNotWrittenByAsking(t *testing.T) {
	net, counter := settled(t, 1, grid(2)...), new(tally.Counter)
	office := nth(0)
	question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: []identity.Name{office}, Fields: mail.Fields{Ask: []string{"Safe", "Help"}}}
	news := mail.Alert{ID: "news", Key: "news", Deadline: time.Hour, Names: question.Names}
	net.IgnoreInbox(office, true)
	stands := func(want tally.Standing, step func(*node.Node, time.Duration)) {
		t.Helper()
		net.Do(office, step)
		net.Run(10 * time.Second)
		net.Do(office, func(n *node.Node, now time.Duration) {
			if answers, err := counter.Answers(n, now, question); answers.Standing(office) != want {
				t.Errorf("the office stands as %+v, %v", answers.Standing(office), err)
			}
		})
	}
	stands(tally.Standing{}, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
	stands(tally.Standing{Choice: "Safe"}, func(n *node.Node, now time.Duration) {
		id, _ := n.IDOf(now, *question.Offer(office))
		n.Send(now, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: id}, Body: []byte("Safe"), Deadline: time.Hour}, func(mail.Accepted, error) {})
	})
	stands(tally.Standing{Choice: "Safe"}, func(n *node.Node, now time.Duration) { n.StartAlert(now, news, func(mail.AlertState, error) {}) })
	stands(tally.Standing{Choice: "Safe", WroteSince: true}, func(n *node.Node, now time.Duration) {
		n.Send(now, mail.Offer{To: office, Body: []byte("the roof is gone"), Deadline: time.Hour}, func(mail.Accepted, error) {})
	})
}

func TestAnswersStayWhileTheirQuestionIsAtFriendsThatWereGivenUp(t *testing.T) {
	const office, mast, pier, shop, home identity.Name = "office", "mast", "pier", "shop", "home"
	var links []sim.Link
	for _, friend := range []identity.Name{mast, pier, shop} {
		links = append(links, cable(office, friend, 5*ms, 1000), cable(home, friend, 5*ms, 1000))
	}
	net, counter := settled(t, 1, links...), new(tally.Counter)
	question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: []identity.Name{home}, Fields: mail.Fields{Ask: []string{"Safe", "Help"}}}
	net.IgnoreInbox(office, true)
	acknowledge := func(from identity.Name, offer mail.Offer) {
		net.Send(from, offer)
		net.Run(8 * time.Second) // too short for the office to copy the question again
		net.Do(office, func(n *node.Node, now time.Duration) {
			messages, cursor, err := n.Inbox(now, "", 100)
			if err != nil || len(messages) == 0 || counter.Count(n, now, nil) != nil {
				t.Fatal("it cannot count", err)
			}
			n.Ack(now, cursor, func(error) {})
		})
		net.Run(time.Second)
	}
	net.Kill(shop)
	net.Run(time.Minute)
	net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
	net.Run(time.Minute)
	net.Kill(mast)
	net.Kill(pier)
	net.Start(shop)
	acknowledge(home, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: net.Inbox(home)[0].ID}, Body: []byte("Help")})

	net.Kill(office)
	net.Wipe(office)
	net.Start(office)
	net.Run(time.Minute)
	if err := errors.Join(net.GiveUp(office, mast), net.GiveUp(office, pier)); err != nil {
		t.Fatal(err)
	}
	counter = new(tally.Counter)
	if net.Run(time.Minute); len(net.Node(office).Questions()) > 0 {
		t.Fatal("the question is not away")
	}
	acknowledge(shop, mail.Offer{To: office, Body: []byte("we have 40 beds")})
	net.Start(mast)
	net.Start(pier)
	net.Run(2 * time.Minute)
	net.Do(office, func(n *node.Node, now time.Duration) {
		if answers, err := counter.Answers(n, now, question); answers.Of(home) != "Help" {
			t.Errorf("the tally has %q, %v", answers.Of(home), err)
		}
	})
}

// Only the office's disk has the answers. A later acknowledgement frees the entry of the one whose row is damaged.
func TestAnAnswerCountsThoughTheOnlyCopyOfItsRowIsDamaged(t *testing.T) {
	net, counter := settled(t, 1, grid(2)...), new(tally.Counter)
	office := nth(0)
	question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: []identity.Name{office}, Fields: mail.Fields{Ask: []string{"Safe", "Help"}}}
	net.IgnoreInbox(office, true)
	net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
	net.Run(10 * time.Second)
	toEach(net.Kill, nth(1), nth(2))
	net.Run(time.Minute)
	acknowledge := func(text string) (from, to uint64) {
		net.Do(office, func(n *node.Node, now time.Duration) {
			id, _ := n.IDOf(now, *question.Offer(office))
			n.Send(now, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: id}, Body: []byte(text), Deadline: time.Hour}, func(mail.Accepted, error) {})
		})
		net.Run(10 * time.Second)
		_, from = net.Disk(office).Span(disk.Own)
		net.Do(office, func(n *node.Node, now time.Duration) {
			_, cursor, err := n.Inbox(now, "", 100)
			if err != nil || counter.Count(n, now, nil) != nil {
				t.Fatal("it cannot count", err)
			}
			n.Ack(now, cursor, func(error) {})
		})
		net.Run(10 * time.Second)
		_, to = net.Disk(office).Span(disk.Own)
		return from, to
	}
	acknowledge("Safe")
	from, to := acknowledge("Help")
	acknowledge("we have 40 beds")
	net.Kill(office)
	net.Damage(office, func(log string, index uint64) bool { return log == disk.Own && from <= index && index < to })
	toEach(net.Start, office, nth(1), nth(2))
	net.Run(time.Minute)
	net.Do(office, func(n *node.Node, now time.Duration) {
		if answers, err := new(tally.Counter).Answers(n, now, question); answers.Of(office) != "Help" {
			t.Errorf("the tally has %q, %v", answers.Of(office), err)
		}
	})
}
