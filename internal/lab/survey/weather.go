package survey

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

var weathers = []struct {
	name string
	blow func(*sky)
}{
	{"gale", (*sky).gale}, {"bridges", (*sky).bridgesFail}, {"split", (*sky).split}, {"front", (*sky).front},
	{"crashes", (*sky).crashes}, {"blackout", (*sky).blackout}, {"disks", (*sky).disks}, {restarts, (*sky).keepRestarting},
}

// restarts has dice of its own in a plan, and blows last. So a seed's other draws are the same with it and without.
const restarts = "restarts"

// A sky collects faults. All of them begin and end between weatherFrom and weatherUntil.
type sky struct {
	*land
	draw.Dice
	events               []scenario.Fault
	linksDown, nodesDown []scenario.Outages
}

func (l *land) faults(d draw.Dice) []scenario.Fault {
	s := &sky{land: l, Dice: d, linksDown: make([]scenario.Outages, len(l.Links)), nodesDown: make([]scenario.Outages, len(l.Nodes))}
	for _, w := range weathers {
		if slices.Contains(l.plan.Weathers, w.name) {
			w.blow(s)
		}
	}
	scenario.SortFaults(s.events)
	return s.events
}

// spell draws a span of up to that length.
func (s *sky) spell(longest time.Duration) scenario.Span {
	length := s.During(longest/10, longest)
	from := s.During(weatherFrom, weatherUntil-length)
	return scenario.Span{From: from, To: from + length}
}

// outage plays the first action at the start of the span and the others at its end, unless the target is down for some of it already.
func (s *sky) outage(target int, span scenario.Span, actions ...scenario.Action) bool {
	down := &s.nodesDown
	if actions[0].OnLink() {
		down = &s.linksDown
	}
	span.To = min(span.To, weatherUntil)
	if span.From >= span.To || !(*down)[target].UpThrough(span.From-1, span.To) {
		return false
	}
	(*down)[target] = (*down)[target].Union(scenario.Outages{span})
	s.events = append(s.events, scenario.Fault{At: span.From, Action: actions[0], Target: target})
	for _, action := range actions[1:] {
		s.events = append(s.events, scenario.Fault{At: span.To, Action: action, Target: target})
	}
	return true
}

func (s *sky) cut(link int, span scenario.Span) { s.outage(link, span, scenario.Cut, scenario.Restore) }

func (s *sky) flap(link int, span scenario.Span) {
	for at := span.From; at < span.To; at += s.During(time.Second, 10*time.Second) {
		from := at
		at += s.During(300*time.Millisecond, 5*time.Second)
		s.cut(link, scenario.Span{From: from, To: at})
	}
}

// gale cuts up to a fifth of the links at once.
func (s *sky) gale() {
	span, share := s.spell(time.Minute), s.Between(0.05, 0.2)
	for link := range s.Links {
		if s.Chance(share) {
			s.cut(link, span)
		}
	}
}

// bridgesFail leaves some towns with only their narrowest bridge, and makes others' wider ones flap.
func (s *sky) bridgesFail() {
	for _, bridges := range s.bridges {
		span, hit := s.spell(time.Minute), draw.OneOf(s, s.cut, s.cut, s.flap, nil)
		for i := 1; i < len(bridges) && hit != nil; i++ {
			hit(bridges[i], span)
		}
	}
}

// split cuts the later towns off from the earlier ones.
func (s *sky) split() {
	span, first := s.spell(time.Minute), 1+s.IntN(len(s.Towns)-1)
	for i, link := range s.Links {
		if s.Nodes[link.A].Town < first && s.Nodes[link.B].Town >= first {
			s.cut(i, span)
		}
	}
}

// front crosses the land from west to east. A sixth of the links that it passes fail, and a twelfth flap.
func (s *sky) front() {
	const depth = 20 * time.Second
	for i, link := range s.Links {
		from := weatherFrom + ((weatherUntil - weatherFrom - depth) * time.Duration(link.A) / time.Duration(len(s.Nodes))).Truncate(time.Millisecond)
		span := scenario.Span{From: from, To: from + s.During(depth/4, depth)}
		switch s.IntN(12) {
		case 0, 1:
			s.cut(i, span)
		case 2:
			s.flap(i, span)
		}
	}
}

// crashes kill or pause up to a tenth of the nodes, up to three times each.
func (s *sky) crashes() {
	for _, v := range s.Perm(len(s.Nodes))[:int(s.Between(0.03, 0.1)*float64(len(s.Nodes)))] {
		for range 1 + s.IntN(3) {
			s.outage(v, s.spell(20*time.Second), draw.OneOf(s, []scenario.Action{scenario.Kill, scenario.Start}, []scenario.Action{scenario.Pause, scenario.Resume})...)
		}
	}
}

// keepRestarting has up to a fifth of the nodes restart every few seconds, as on failing power.
func (s *sky) keepRestarting() {
	for _, v := range s.Perm(len(s.Nodes))[:int(s.Between(0.05, 0.2)*float64(len(s.Nodes)))] {
		for at := weatherFrom + s.During(0, 20*time.Second); at < weatherUntil; at += s.During(3*time.Second, 20*time.Second) {
			from := at
			at += s.During(100*time.Millisecond, 3*time.Second)
			s.outage(v, scenario.Span{From: from, To: at}, scenario.Kill, scenario.Start)
		}
	}
}

// blackout takes the power from a stretch of the land. It comes back all at once, or house by house.
func (s *sky) blackout() {
	size := int(s.Between(0.1, 0.3) * float64(len(s.Nodes)))
	first, span, spread := s.IntN(len(s.Nodes)-size), s.spell(time.Minute), draw.OneOf(s, 2*time.Second, 30*time.Second)
	for v := first; v < first+size; v++ {
		s.outage(v, scenario.Span{From: span.From + s.During(0, time.Second), To: span.To + s.During(0, spread)}, scenario.Kill, scenario.Start)
	}
}

// disks wipes or rolls back one disk in a hundred.
func (s *sky) disks() {
	for _, v := range s.Perm(len(s.Nodes))[:1+len(s.Nodes)/100] {
		loss := draw.OneOf(s, scenario.Wipe, scenario.Rollback)
		if s.outage(v, s.spell(5*time.Second), scenario.Kill, loss, scenario.Start) && loss == scenario.Rollback {
			s.events = append(s.events, scenario.Fault{At: s.During(0, weatherFrom), Action: scenario.Snapshot, Target: v})
		}
	}
}
