package guests

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const mistyped = "anna"

// A letter is all that the programs have seen of one.
type letter struct {
	mail.Offer
	index             int
	guest             *guest // who had its name as it was offered, or nil
	offered, accepted time.Duration
	outcome           mail.Outcome // the latest
	told              time.Duration
}

func (l *letter) String() string { return fmt.Sprintf("letter %d for %q", l.index, l.Person) }

// write mostly sends to a guest. Letters that fail lie between those, and others that the shelter's own cursor passes.
func (s *Set) write(n *node.Node, now time.Duration) {
	if s.clock() > s.Scenario.LastRow()-time.Minute {
		return
	}
	offer := mail.Offer{Deadline: time.Hour}
	offer.Person = draw.OneOf(s.dice, names[0], names[0], names[0], names[1], names[1], "", "")
	if s.dice.Chance(0.05) {
		offer.Person = mistyped
	}
	if after := s.clock() - s.Flood; s.dice.Chance(0.05) || after > 0 && after < 10*time.Second && s.Seed%2 == 0 {
		offer.Deadline, offer.Couriers = s.dice.Duration(time.Second, 10*time.Second), mail.WithCouriers
	}
	s.send(n, now, offer)
}

func (s *Set) send(n *node.Node, now time.Duration, offer mail.Offer) {
	stamp, err := n.KeyStamp(now)
	if err != nil {
		return
	}
	l := &letter{Offer: offer, index: len(s.letters), offered: s.clock(), accepted: never}
	l.To, l.Body, l.IdempotencyKey = s.name(s.Shelter), []byte(l.String()), stamp+l.String()
	if g := s.holder(l.Person); g != nil && g.present() {
		l.guest = g
	}
	id, err := n.IDOf(now, l.Offer)
	if err != nil {
		return
	}
	s.letters, s.byID[id] = append(s.letters, l), l
	n.Send(now, l.Offer, func(_ mail.Accepted, err error) {
		if s.say(s.Writer, "has offered %s, with the deadline %s: %v", l, l.Deadline, err); err == nil {
			l.accepted = s.clock()
		}
	})
}
