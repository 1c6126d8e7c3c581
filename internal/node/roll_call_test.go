package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var (
	calledHomes = flag.Int("rollcall.homes", 200, "the size of BenchmarkRollCall's coast")
	calledSeed  = flag.Uint64("rollcall.seed", 1, "its seed")
	calledFor   = flag.Duration("rollcall.for", 5*time.Minute, "how long it waits for the answers")
)

// bestOnFibre returns the node whose fibres are fastest together.
func bestOnFibre(s *scenario.Scenario) identity.Name {
	rates := make([]int, len(s.Nodes))
	for _, l := range s.Links {
		if l.Kind == scenario.Fiber {
			rates[l.A], rates[l.B] = rates[l.A]+l.KbitPerS, rates[l.B]+l.KbitPerS
		}
	}
	return identity.Name(s.Nodes[slices.Index(rates, slices.Max(rates))].Name)
}

// BenchmarkRollCall has an office ask a calm coast. Each home answers within 0.1 s, and again if its node refuses that.
func BenchmarkRollCall(b *testing.B) {
	const step = 100 * time.Millisecond
	for b.Loop() {
		s, err := gen.Coast(gen.Options{Nodes: *calledHomes + 1, Weather: "calm", Load: 0.01, Seconds: 10, Seed: *calledSeed})
		if err != nil {
			b.Fatal(err)
		}
		net, err := sim.FromScenario(s, sim.Options{Seed: *calledSeed})
		if err != nil {
			b.Fatal(err)
		}
		net.ColdStart()
		office := bestOnFibre(s)
		homes := slices.DeleteFunc(net.Names(), func(name identity.Name) bool { return name == office })
		question := mail.Alert{ID: "safe", Key: "safe", NewKey: true, Body: []byte("are you safe?"), Urgent: true, Deadline: time.Hour, Names: homes}
		question.Ask = []string{"Safe", "Need help"}
		net.IgnoreInbox(office, true)
		net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
		var counter tally.Counter
		offers, counted, asked, at := make([]*sim.Answer, len(homes)), 0, 0, time.Duration(0)
		for counted*100 < len(homes)*99 && at < *calledFor {
			net.Run(step)
			for i, home := range homes {
				if got := net.Inbox(home); len(got) > 0 && (offers[i] == nil || offers[i].Err != nil && net.Now() >= offers[i].At+time.Second) {
					if offers[i] == nil {
						asked++
					}
					offers[i] = net.Send(home, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: got[0].ID}, Body: []byte(question.Ask[i%2])})
				}
			}
			if at += step; at%time.Second != 0 {
				continue
			}
			net.Do(office, func(n *node.Node, now time.Duration) {
				answers, _ := counter.Answers(n, now, question)
				counted = 0
				for i, home := range homes {
					if answers.Of(home) == question.Ask[i%2] {
						counted++
					}
				}
			})
			if at%(10*time.Second) == 0 {
				fmt.Printf("after %s, %d homes have the question, and the office has %d answers\n", at, asked, counted)
			}
		}
		b.ReportMetric(at.Seconds(), "s")
		b.ReportMetric(100*float64(counted)/float64(len(homes)), "%-counted")
	}
}

func TestNoLaterWordHidesBehindAnAnswerThroughPowerCutsAndLostDisks(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net, random := settled(t, seed, grid(2)...), rand.New(rand.NewPCG(seed, 2))
		office, homes := nth(0), []identity.Name{nth(1), nth(2), nth(3)}
		question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: homes, Fields: mail.Fields{Ask: []string{"Safe", "Help"}}}
		net.IgnoreInbox(office, true)
		for _, home := range homes {
			net.Send(home, mail.Offer{To: office, Body: []byte("from before the question")})
		}
		net.Run(5 * time.Second)
		net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
		expectLetters(t, net, homes, 1, time.Minute)
		counter, want := new(tally.Counter), map[identity.Name]tally.Standing{}
		for step := range 30 {
			home := homes[random.IntN(len(homes))]
			offer, before := mail.Offer{To: office, Fields: mail.Fields{ReplyTo: net.Inbox(home)[0].ID}}, want[home]
			switch kind := random.IntN(5); kind {
			case 0, 1:
				offer.Body, want[home] = []byte(question.Ask[kind]+"!"), tally.Standing{Choice: question.Ask[kind]}
			case 2:
				offer.Body, want[home] = []byte("not safe"), tally.Standing{Choice: before.Choice, WroteSince: true}
			default:
				offer.Body, offer.ReplyTo = []byte("Safe"), ""
				want[home] = tally.Standing{Choice: before.Choice, WroteSince: true}
			}
			net.Send(home, offer)
			net.Run(time.Duration(random.IntN(600)) * ms)
			net.Do(office, func(n *node.Node, now time.Duration) {
				if _, cursor, err := n.Inbox(now, "", 1+random.IntN(3)); err == nil && counter.Count(n, now, nil) == nil {
					n.Ack(now, cursor, func(error) {})
				}
			})
			net.Run(time.Duration(random.IntN(30)) * ms)
			if net.CutPower(office); random.IntN(3) == 0 {
				net.Wipe(office)
			}
			counter = new(tally.Counter)
			net.Start(office)
			net.Run(30 * time.Second)
			net.Do(office, func(n *node.Node, now time.Duration) {
				answers, err := counter.Answers(n, now, question)
				for _, home := range homes {
					if got := answers.Standing(home); got != want[home] {
						t.Fatalf("step %d: %s has %+v, not %+v: %v", step, home, got, want[home], err)
					}
				}
			})
		}
	})
}

func TestATallyHasEachHomesLatestAnswerThroughPowerCutsAndLostDisks(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net, random := settled(t, seed, grid(2)...), rand.New(rand.NewPCG(seed, 1))
		office, homes := nth(0), []identity.Name{nth(1), nth(2), nth(3)}
		question := mail.Alert{ID: "safe", Key: "safe", Deadline: time.Hour, Names: homes, Fields: mail.Fields{Ask: []string{"a", "b", "c"}}}
		net.IgnoreInbox(office, true)
		net.Do(office, func(n *node.Node, now time.Duration) { n.StartAlert(now, question, func(mail.AlertState, error) {}) })
		expectLetters(t, net, homes, 1, time.Minute)
		counter, latest := new(tally.Counter), map[identity.Name]string{}
		for step := range 20 {
			home := homes[random.IntN(len(homes))]
			latest[home] = question.Ask[random.IntN(len(question.Ask))]
			net.Send(home, mail.Offer{To: office, Fields: mail.Fields{ReplyTo: net.Inbox(home)[0].ID}, Body: []byte(latest[home])})
			net.Run(time.Duration(random.IntN(600)) * ms)
			net.Do(office, func(n *node.Node, now time.Duration) {
				if _, cursor, err := n.Inbox(now, "", 1+random.IntN(3)); err == nil && counter.Count(n, now, nil) == nil {
					n.Ack(now, cursor, func(error) {})
				}
			})
			net.Run(time.Duration(random.IntN(30)) * ms)
			if net.CutPower(office); random.IntN(3) == 0 {
				net.Wipe(office)
			}
			counter = new(tally.Counter)
			net.Start(office)
			net.Run(30 * time.Second)
			net.Do(office, func(n *node.Node, now time.Duration) {
				answers, err := counter.Answers(n, now, question)
				if i := slices.IndexFunc(homes, func(home identity.Name) bool { return answers.Of(home) != latest[home] }); i >= 0 {
					t.Fatalf("step %d: %s has %q, not %q: %v", step, homes[i], answers.Of(homes[i]), latest[homes[i]], err)
				}
			})
		}
	})
}
