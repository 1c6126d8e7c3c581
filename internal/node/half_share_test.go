package node_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const (
	beforeFlood = time.Hour
	afterFlood  = 15 * time.Minute
)

var floodSeeds = flag.Uint64("flood.seeds", 0, "play each habit of the flood's benchmark with so many seeds, at two minutes each; without it, only the first habit, once")

// A habit is how a clinic's mail is read.
type habit struct {
	name   string
	every  time.Duration
	reader func() routine
}

// A routine is called each second, and is told whether it is time to read.
type routine func(n *node.Node, now time.Duration, due bool)

// BenchmarkShareThatFlowsAfterAFlood drowns the lowest seventh of each town after an hour of mail, and replaces its clinics and
// shelters. It gives the share of the letters to those that are delivered within 30 s, while some friend stays dead.
func BenchmarkShareThatFlowsAfterAFlood(b *testing.B) {
	for _, h := range []habit{
		{"cursor-1s", time.Second, program(true)}, {"no-cursor-1s", time.Second, program(false)},
		{"cursor-10m", 10 * time.Minute, program(true)}, {"no-cursor-10m", 10 * time.Minute, program(false)},
		{"page-1m", time.Minute, pageAlone}, {"page-10m", 10 * time.Minute, pageAlone},
	} {
		for seed := range max(1, *floodSeeds) {
			b.Run(fmt.Sprint(h.name, "/seed-", seed+1), func(b *testing.B) {
				for b.Loop() {
					measureFlood(b, seed+1, h)
				}
			})
		}
		if *floodSeeds == 0 {
			return
		}
	}
}

// program reads all that there is, and acknowledges it.
func program(keepsCursor bool) func() routine {
	return func() routine {
		var cursor string
		return func(n *node.Node, now time.Duration, due bool) {
			if !keepsCursor {
				cursor = ""
			}
			for read := false; due; read = true {
				messages, next, err := n.Inbox(now, cursor, 1000)
				if err != nil {
					return
				}
				if cursor = next; len(messages) == 0 {
					if read {
						n.Ack(now, cursor, func(error) {})
					}
					return
				}
			}
		}
	}
}

// pageAlone opens every message, and frees none.
func pageAlone() routine {
	var boot *node.Node
	var shelf *conversation.Shelf
	var cursor string
	return func(n *node.Node, now time.Duration, due bool) {
		if boot != n {
			boot, cursor = n, ""
			shelf = conversation.New(n, conversation.Config{
				Readers: func(tray mail.Tray) readers.Readers { return readers.Of(n).With(readers.Needs{Page: shelf.Page(tray)}) },
				Date:    time.Now, Changed: func(mail.Tray) {},
			})
		}
		shelf.Advance(now)
		for due {
			book, err := shelf.Book(now, mail.OwnTray)
			if err != nil {
				return
			}
			got, err := book.Read(now, cursor)
			if err == nil && !got.Kept {
				book.Begin(now, func(error) {})
			}
			for _, e := range got.Entries {
				if e.Unread {
					book.MarkRead(now, e.With, []string{e.ID}, func(error) {})
				}
			}
			cursor, due = cmp.Or(got.Cursor, cursor), got.More || err == conversation.ErrLoading
		}
	}
}

// flooded returns a coast with only the mail that goes to its replaced nodes, and when each of those starts again.
func flooded(b *testing.B, seed uint64) (s *scenario.Scenario, back map[int]time.Duration) {
	s, err := gen.Coast(gen.Options{Nodes: 300, Weather: "calm", Load: 1, Seconds: int((beforeFlood + afterFlood).Seconds()), Seed: seed})
	if err != nil {
		b.Fatal(err)
	}
	dice, towns, back := rand.New(rand.NewPCG(seed, 0)), make([][]int, len(s.Towns)), map[int]time.Duration{}
	for v, n := range s.Nodes {
		towns[n.Town] = append(towns[n.Town], v)
	}
	for _, town := range towns {
		low := slices.SortedFunc(slices.Values(town), func(a, b int) int { return cmp.Compare(s.Nodes[a].Y, s.Nodes[b].Y) })[:len(town)/7]
		for _, v := range town {
			at, service := beforeFlood+time.Duration(dice.Int64N(int64(5*time.Second))), !strings.HasPrefix(s.Nodes[v].Name, "home")
			if service || slices.Contains(low, v) { // all services drown, so that one run has many
				s.Faults = append(s.Faults, scenario.Fault{At: at, Action: scenario.Kill, Target: v}, scenario.Fault{At: at, Action: scenario.Wipe, Target: v})
			}
			if service {
				back[v] = at + 20*time.Second + time.Duration(dice.Int64N(int64(20*time.Second)))
				s.Faults = append(s.Faults, scenario.Fault{At: back[v], Action: scenario.Start, Target: v})
			}
		}
	}
	scenario.SortFaults(s.Faults)
	s.Traffic = slices.DeleteFunc(s.Traffic, func(r scenario.Row) bool { return back[r.To] == 0 })
	return s, back
}

func measureFlood(b *testing.B, seed uint64, h habit) {
	s, back := flooded(b, seed)
	net, err := sim.FromScenario(s, sim.Options{Seed: seed, Workers: 1, Repeats: true})
	if err != nil {
		b.Fatal(err)
	}
	net.ColdStart()
	net.Play()
	name, clinics := func(v int) identity.Name { return identity.Name(s.Nodes[v].Name) }, map[int]routine{}
	for v := range back {
		net.IgnoreInbox(name(v), true)
		clinics[v] = h.reader()
	}
	for at := time.Duration(0); at < beforeFlood+afterFlood; at += time.Second {
		for v := range s.Nodes {
			if due := (at+time.Duration(v)*137*time.Second)%h.every == 0; clinics[v] != nil && net.Running(name(v)) {
				net.Do(name(v), func(n *node.Node, now time.Duration) { clinics[v](n, now, due) })
			}
		}
		net.Run(time.Second)
	}
	record, delivered := net.SoFar(), map[history.ID]time.Duration{}
	for _, o := range record.Outcomes {
		if o.State == history.Delivered {
			delivered[o.ID] = o.At
		}
	}
	// A reader that is away cannot let anything in, so the letters after its first visit count apart.
	var letters, flowed [2]float64
	for _, o := range record.Offers {
		r := s.Traffic[o.Row]
		if since := r.At - back[r.To]; o.Answer == history.Accepted && since > resumption && r.At < beforeFlood+afterFlood-resumption && net.Node(name(r.To)).HalfOpen() {
			for i, counts := range []bool{true, since > resumption+h.every} {
				if at, done := delivered[o.ID]; counts {
					if letters[i]++; done && at <= r.At+resumption {
						flowed[i]++
					}
				}
			}
		}
	}
	b.ReportMetric(letters[0], "letters")
	b.ReportMetric(100*flowed[0]/letters[0], "%-flow")
	b.ReportMetric(100*flowed[1]/letters[1], "%-after-a-visit")
}
