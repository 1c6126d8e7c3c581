package guests

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const never = scenario.Forever

// An owner repeats each call until it is confirmed, also while an earlier try has no answer.
type owner struct {
	quietFrom time.Duration // from then on, nobody leaves
	turnover  float64
	renews    bool // each guest's link, if the node is half open
}

func newOwner(d draw.Dice, flood, end time.Duration) owner {
	return owner{draw.OneOf(d, flood-d.Within(5*time.Second), flood-d.Within(flood/2), d.Within(end)), draw.OneOf(d, 0, 0.03, 0.1, 0.1), d.Chance(0.7)}
}

// A guest is one holder of a name.
type guest struct {
	mail.Person
	came, added, leaves, left time.Duration // the first try and the confirmation of each call, or never
	readsFrom                 time.Duration
	renewed                   bool // her link follows her name

	cursors map[mail.Tray]string
	reads   []read
	opened  map[mail.Tray]time.Duration // by her link at a whole node, and when first
}

type read struct {
	mail.Message
	tray mail.Tray
	at   time.Duration
}

func (g *guest) String() string { return fmt.Sprintf("%s %x", g.Name, g.Tray) }

func (g *guest) present() bool { return g.added != never && g.leaves == never }

// holder is the latest guest of a name, or nil.
func (s *Set) holder(name string) *guest {
	for _, g := range slices.Backward(s.guests) {
		if g.Name == name {
			return g
		}
	}
	return nil
}

func (s *Set) tend(n *node.Node, now time.Duration) {
	for _, name := range names {
		switch g := s.holder(name); {
		case g == nil || g.left != never:
			s.guests = append(s.guests, &guest{
				Person: mail.Person{Name: name, Tray: mail.Tray(0x100 + len(s.guests)), Successor: g != nil},
				came:   s.clock(), added: never, leaves: never, left: never, readsFrom: draw.OneOf(s.dice, 0, s.Flood, never),
				cursors: map[mail.Tray]string{}, opened: map[mail.Tray]time.Duration{},
			})
		case g.added == never:
			s.add(n, now, g)
		case g.leaves != never || s.clock() < s.owner.quietFrom && s.dice.Chance(s.owner.turnover):
			s.remove(n, now, g)
		default:
			s.renew(n, now, g)
			s.look(n, now, g, s.clock() >= g.readsFrom)
		}
	}
}

// confirms returns the done of a call, which notes when it was first confirmed.
func (s *Set) confirms(call string, g *guest, at *time.Duration) func(error) {
	return func(err error) {
		if s.say(s.Shelter, "has asked to %s %s: %v", call, g, err); err == nil {
			*at = min(*at, s.clock())
		}
	}
}

func (s *Set) add(n *node.Node, now time.Duration, g *guest) {
	done := s.confirms("add", g, &g.added)
	before, _ := n.People().Find(now, g.Name)
	n.People().Add(now, g.Person, func(err error) {
		if before.Tray == g.Tray && errors.Is(err, mail.ErrNotAdded) { // it says that an earlier try has worked
			err = nil
		}
		done(err)
	})
}

func (s *Set) remove(n *node.Node, now time.Duration, g *guest) {
	g.leaves = min(g.leaves, s.clock())
	done := s.confirms("remove", g, &g.left)
	if person, err := n.People().Find(now, g.Name); err == nil {
		n.People().Remove(now, person, done)
	} else if errors.Is(err, mail.ErrNoSuchPerson) || n.HalfOpen() {
		n.People().RemoveAbsent(now, g.Name, func(err error) {
			if errors.Is(err, mail.ErrNoSuchPerson) {
				err = nil
			}
			done(err)
		})
	}
}

// renew does as `person list` says.
func (s *Set) renew(n *node.Node, now time.Duration, g *guest) {
	if s.owner.renews && slices.ContainsFunc(n.People().Dormant(), func(p mail.Person) bool { return p.Name == g.Name }) {
		g.renewed = true
		n.People().Renew(now, g.Name, func(err error) { s.say(s.Shelter, "has asked to renew %s: %v", g, err) })
	}
}

// look has a guest open her link, and perhaps read on. She acknowledges nothing. It reports whether she has read to the end.
func (s *Set) look(n *node.Node, now time.Duration, g *guest, reads bool) bool {
	person, err := n.People().Find(now, g.Name)
	if err != nil || person.Tray != g.Tray && !g.renewed {
		return false
	}
	tray := person.Tray
	if _, known := g.opened[tray]; !known && !n.HalfOpen() {
		g.opened[tray] = s.clock()
	}
	for reads {
		messages, next, err := n.Tray(tray).InboxOnce(now, g.cursors[tray], 100)
		if err != nil {
			return false
		}
		for _, m := range messages {
			g.reads = append(g.reads, read{m, tray, s.clock()})
			s.say(s.Shelter, "shows %s to %s, in tray %x", s.byID[m.ID], g, tray)
		}
		if g.cursors[tray] = next; len(messages) == 0 {
			break
		}
	}
	return reads
}
