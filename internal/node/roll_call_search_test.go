package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var (
	drawnFrom  = flag.Uint64("drawn.from", 1, "the first seed of the tests that draw their steps")
	drawnSeeds = flag.Uint64("drawn.seeds", 8, "how many they try")
)

func drawSeeds(t *testing.T, test func(t *testing.T, seed uint64, dice *rand.Rand)) {
	t.Parallel()
	for seed := *drawnFrom; seed < *drawnFrom+*drawnSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed, rand.New(rand.NewPCG(seed, 54)))
		})
	}
}

// A drill is an office that alerts and asks some homes, and all that it was promised.
type drill struct {
	*sim.Network
	t       *testing.T
	dice    *rand.Rand
	homes   []identity.Name
	counter *tally.Counter
	sent    []*drillAlert
	owed    map[identity.Name][]string // ids, in order
	latest  string                     // the key of the latest roll call
	gaveUp  bool                       // so an alert may have lost its place
}

type drillAlert struct {
	mail.Alert
	offer  mail.Offer
	first  *drillAlert // of its roll call
	latest map[identity.Name]string
}

func (d *drill) start(offer mail.Offer, names []identity.Name) (a mail.Alert, accepted bool) {
	a, answered := lists.New(offer, names), false
	d.Do("office", func(n *node.Node, now time.Duration) {
		n.StartAlert(now, a, func(_ mail.AlertState, err error) { answered, accepted = true, err == nil })
	})
	if !d.RunUntil(5*time.Minute, func() bool { return answered }) {
		d.t.Fatal("an alert gets no answer")
	}
	d.t.Log(d.Now(), "alert", a.ID, "with key", a.Key, "to", len(names), "names, ending", names[max(0, len(names)-4):], accepted)
	for _, home := range d.homes {
		if id := d.idOf(&a, home); accepted && slices.Contains(names, home) && !slices.Contains(d.owed[home], id) {
			d.owed[home] = append(d.owed[home], id)
		}
	}
	return a, accepted
}

func (d *drill) idOf(a *mail.Alert, home identity.Name) (id string) {
	d.Do("office", func(n *node.Node, now time.Duration) { id, _ = n.IDOf(now, *a.Offer(home)) })
	return id
}

// send asks again if it is given the first alert of a roll call.
func (d *drill) send(asks bool, first *drillAlert, absent int) {
	text := fmt.Sprint("alert ", len(d.sent), " ", d.Now())
	a := &drillAlert{offer: mail.Offer{Body: []byte(text), IdempotencyKey: text, Deadline: 24 * time.Hour}, first: first}
	if asks && first == nil {
		a.first, a.latest = a, map[identity.Name]string{}
	}
	if asks {
		a.offer.Ask = []string{"Safe", "Need help"}
	}
	if first != nil {
		a.offer.ReplyTo, a.offer.Body = first.ID, first.Body
	}
	accepted := false
	if a.Alert, accepted = d.start(a.offer, append(absentNames(absent), d.homes[:1+d.dice.IntN(len(d.homes))]...)); accepted {
		if d.sent = append(d.sent, a); a.first == a {
			d.latest = a.Key
		}
	}
}

func absentNames(count int) (names []identity.Name) {
	for i := range count {
		names = append(names, identity.Name(fmt.Sprint("absent-", i)))
	}
	return names
}

func (d *drill) cancel(id string) {
	d.Do("office", func(n *node.Node, now time.Duration) { n.CancelAlert(now, id, func(mail.AlertState, error) {}) })
}

// correct does as the guide says.
func (d *drill) correct(a *drillAlert) {
	names := append(slices.Clone(a.Names), identity.Name(fmt.Sprint("added-", len(a.Names))))
	if home := d.home(); !slices.Contains(names, home) {
		names = append(names, home)
	}
	if corrected, accepted := d.start(a.offer, names); accepted {
		d.cancel(a.ID)
		a.Alert = corrected
	}
}

func (d *drill) home() identity.Name { return d.homes[d.dice.IntN(len(d.homes))] }

func (d *drill) answer(a *drillAlert, home identity.Name) {
	for _, m := range d.Inbox(home) {
		if a.first == nil || !d.Running(home) || m.ID != d.idOf(&a.Alert, home) {
			continue
		}
		choice := a.Ask[d.dice.IntN(len(a.Ask))]
		sent := d.Send(home, mail.Offer{To: "office", Fields: mail.Fields{ReplyTo: m.ID}, Body: []byte(choice)})
		if d.Run(30 * time.Second); sent.Err == nil {
			a.first.latest[home] = choice
		}
	}
}

// lose has the office lose its power or its disk, and perhaps give up a friend that then returns.
func (d *drill) lose() {
	kind := d.dice.IntN(6)
	d.t.Log(d.Now(), "loss of kind", kind)
	if kind < 3 { // so that all has a copy
		d.Run(time.Minute)
	}
	if d.CutPower("office"); kind < 3 {
		d.Wipe("office")
	}
	if kind == 0 {
		d.Kill("mast")
	}
	d.counter = new(tally.Counter)
	d.Start("office")
	if d.Run(time.Minute); kind == 0 {
		d.gaveUp = d.GiveUp("office", "mast") == nil || d.gaveUp
		d.Run(time.Minute)
		d.answer(d.sent[d.dice.IntN(len(d.sent))], d.home())
		d.acknowledge()
		d.Start("mast")
		d.Run(2 * time.Minute)
	}
}

func (d *drill) acknowledge() {
	d.Do("office", func(n *node.Node, now time.Duration) {
		if _, cursor, err := n.Inbox(now, "", 100); err == nil && d.counter.Count(n, now, nil) == nil {
			n.Ack(now, cursor, func(error) {})
		}
	})
}

func (d *drill) step() {
	asking := slices.DeleteFunc(slices.Clone(d.sent), func(a *drillAlert) bool { return a.first == nil })
	question, absent := asking[d.dice.IntN(len(asking))], [...]int{0, 0, 20, 1100}[d.dice.IntN(4)]
	switch home := d.home(); d.dice.IntN(11) {
	case 0, 1:
		d.send(d.dice.IntN(2) == 0, nil, absent)
	case 2:
		d.send(true, question.first, 0)
	case 3:
		d.correct(question)
	case 4:
		d.correct(d.sent[d.dice.IntN(min(4, len(d.sent)))])
	case 5:
		for range d.dice.IntN(20) {
			d.send(false, nil, 0)
		}
	case 6:
		if d.Running(home) {
			d.CutPower(home)
		} else {
			d.Start(home)
		}
	case 7:
		d.lose()
	case 8:
		d.acknowledge()
	default:
		d.answer(question, home)
	}
	d.Run(time.Duration(d.dice.IntN(5000)) * ms)
}

func (d *drill) judge(home identity.Name) {
	var got []string
	for _, m := range d.Inbox(home) {
		got = append(got, m.ID)
		d.t.Logf("%s has %.11s: %s", home, m.ID, m.Body)
	}
	if want := slices.DeleteFunc(d.owed[home], func(id string) bool { return d.gaveUp && !slices.Contains(got, id) }); !slices.Equal(got, want) {
		d.t.Errorf("%s has %.11q, not %.11q", home, got, want)
	}
	d.Do("office", func(n *node.Node, now time.Duration) {
		for _, a := range d.sent {
			if a.first == nil {
				continue
			}
			if answers, err := d.counter.Answers(n, now, a.Alert); err != nil || answers.Of(home) != a.first.latest[home] {
				d.t.Errorf("the tally of %q has %q for %s, not %q: %v", a.Body, answers.Of(home), home, a.first.latest[home], err)
			}
		}
	})
}

// judgeLatest fails if an earlier roll call would pass for the latest.
func (d *drill) judgeLatest() {
	d.Do("office", func(n *node.Node, _ time.Duration) {
		if all := n.Questions(); len(all) > 0 && !d.gaveUp && !slices.ContainsFunc(all, func(q mail.Alert) bool { return q.Key == d.latest }) {
			d.t.Errorf("the roll call %s is forgotten before %s", d.latest, all[len(all)-1].ID)
		}
	})
}

// strain adds a full disk, or a roll call that soon ends, to a step.
func (d *drill) strain() {
	switch kind := d.dice.IntN(5); kind {
	case 0:
		d.SetDiskFull("office", true)
		if home := d.home(); !d.Running(home) {
			d.Start(home)
		}
		d.Run(time.Minute)
		d.SetDiskFull("office", false)
	case 1, 2:
		text := fmt.Sprint("brief ", d.Now())
		offer := mail.Offer{Body: []byte(text), IdempotencyKey: text, Deadline: [...]time.Duration{1: 10 * time.Second, 2: 24 * time.Hour}[kind]}
		offer.Ask = []string{"Safe", "Need help"}
		if a, accepted := d.start(offer, absentNames([...]int{1, 20, 30_000}[d.dice.IntN(3)])); accepted {
			if d.latest = a.Key; kind == 2 {
				d.cancel(a.ID)
			}
		}
		d.Run(time.Minute)
	}
	d.step()
}

func playDrill(t *testing.T, options sim.Options, dice *rand.Rand, step func(*drill)) {
	d := &drill{t: t, dice: dice, homes: []identity.Name{"ana", "ben", "cai"}, counter: new(tally.Counter), owed: map[identity.Name][]string{}}
	var links []sim.Link
	for _, name := range append([]identity.Name{"office"}, d.homes...) {
		links = append(links, cable(name, "mast", 5*ms, 10_000), cable(name, "shop", 5*ms, 10_000))
	}
	d.Network = settledWith(t, options, links...)
	d.IgnoreInbox("office", true)
	d.Run(time.Minute)
	d.CutPower(d.home())
	d.send(true, nil, 1100*dice.IntN(2))
	for range 20 {
		step(d)
		d.judgeLatest()
	}
	for _, home := range d.homes {
		if !d.Running(home) {
			d.Start(home)
		}
	}
	d.Run(3 * time.Minute)
	for _, home := range d.homes {
		d.judge(home)
	}
}

func TestDrawnRollCallsReachAllInOrderAndCountEachLatestAnswer(t *testing.T) {
	drawSeeds(t, func(t *testing.T, seed uint64, dice *rand.Rand) {
		playDrill(t, sim.Options{Seed: seed}, dice, (*drill).step)
	})
}

func TestDrawnRollCallsHoldOnSmallBudgets(t *testing.T) {
	drawSeeds(t, func(t *testing.T, seed uint64, dice *rand.Rand) {
		playDrill(t, sim.Options{Seed: seed, Memory: 2 << 20 << dice.IntN(4)}, dice, (*drill).strain)
	})
}
