package gen

import (
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

var weathers = map[string]func(*sky){
	"calm":      func(*sky) {},
	"churn":     (*sky).churn,
	"storm":     (*sky).storm,
	"hurricane": (*sky).hurricane,
}

// A sky collects the faults of one weather. Its times are shares of the run, and it hits nothing twice.
type sky struct {
	*land
	draw.Dice
	span   time.Duration
	whole  []int // links that have not been hit, in random order
	events []scenario.Fault
}

func (l *land) faults(weather func(*sky), span time.Duration, d draw.Dice) []scenario.Fault {
	s := &sky{land: l, Dice: d, span: span, whole: d.Perm(len(l.Links))}
	weather(s)
	scenario.SortFaults(s.events)
	return s.events
}

func (s *sky) add(share float64, action scenario.Action, target int) {
	at := time.Duration(math.Round(share * float64(s.span))).Truncate(time.Millisecond)
	s.events = append(s.events, scenario.Fault{At: at, Action: action, Target: target})
}

func (s *sky) seconds(n float64) (share float64) { return n / s.span.Seconds() }

func (s *sky) outage(link int, from, to float64) {
	if s.add(from, scenario.Cut, link); to < 1 {
		s.add(to, scenario.Restore, link)
	}
}

// take picks up to so many links that are still whole.
func (s *sky) take(count int) (links []int) {
	count = min(count, len(s.whole))
	links, s.whole = s.whole[:count], s.whole[count:]
	return links
}

// sever cuts some towns off from the others.
func (s *sky) sever(side func(town int) bool, from, to float64) {
	s.whole = slices.DeleteFunc(s.whole, func(link int) bool {
		crosses := side(s.Nodes[s.Links[link].A].Town) != side(s.Nodes[s.Links[link].B].Town)
		if crosses {
			s.outage(link, from, to)
		}
		return crosses
	})
}

// churn cuts 5% of the links an hour, each for two minutes on average.
func (s *sky) churn() {
	for _, link := range s.take(int(math.Ceil(0.05 * float64(len(s.Links)) * s.span.Hours()))) {
		from := s.Float64()
		s.outage(link, from, from+s.seconds(120*s.ExpFloat64()))
	}
}

// storm adds to churn: a town is cut off, a tenth of the links fail at once, and one node in a hundred stops.
func (s *sky) storm() {
	island := slices.Index(s.outlying, true)
	s.sever(func(town int) bool { return town == island }, 0.45, 0.65)
	s.churn()
	for _, link := range s.take(len(s.Links) / 10) {
		s.outage(link, 0.25, s.Between(0.7, 0.8))
	}
	for i, v := range s.Perm(len(s.Nodes))[:max(2, len(s.Nodes)/100)] {
		stop, restart := scenario.Pause, scenario.Resume
		if i%2 == 1 {
			stop, restart = scenario.Kill, scenario.Start
		}
		from := s.Between(0.1, 0.7)
		s.add(from, stop, v)
		s.add(from+s.Between(0.02, 0.15), restart, v)
	}
}

// hurricane takes the power from a fifth of the land and gives it back all at once, splits the land in two, cuts
// one link in twenty, and wipes or rolls back one disk in two hundred.
func (s *sky) hurricane() {
	order := slices.Concat(s.people...)
	dark, spared := order[len(order)/10:len(order)*3/10], order[len(order)*3/10:]
	for _, v := range dark {
		s.add(0.2+min(0.25, s.seconds(s.Between(0, 2))), scenario.Kill, v)
		s.add(0.5+s.seconds(s.Between(0, 2)), scenario.Start, v)
	}
	middle := max(1, s.Nodes[order[len(order)*6/10]].Town)
	s.sever(func(town int) bool { return town < middle }, 0.35, 0.7)
	for _, link := range s.take(len(s.whole) / 20) {
		from := s.Between(0.1, 0.6)
		s.outage(link, from, from+0.2)
	}
	for i, v := range s.Shuffled(spared)[:min(len(spared), max(4, len(order)/200))] {
		at, loss := s.Between(0.3, 0.7), scenario.Wipe
		if i%2 == 1 {
			loss = scenario.Rollback
			s.add(at-0.2, scenario.Snapshot, v)
		}
		s.add(at, scenario.Kill, v)
		s.add(at+s.seconds(1), loss, v)
		s.add(at+s.seconds(3), scenario.Start, v)
	}
}
