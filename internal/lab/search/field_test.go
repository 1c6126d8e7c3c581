package search

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// These are faults that users of other meshes have met, put to whole nodes.

// network settles the links that pairs of names give, each of 250 kbit/s.
func network(t *testing.T, seed uint64, ends ...identity.Name) *sim.Network {
	t.Helper()
	var links []sim.Link
	for pair := range slices.Chunk(ends, 2) {
		links = append(links, sim.Link{A: pair[0], B: pair[1], Conditions: radio.Conditions{Delay: 5 * ms, KbitPerS: 250}})
	}
	net, err := sim.New(links, sim.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := net.Settle(sim.SettleLimit); !ok {
		t.Fatal("the network did not settle")
	}
	return net
}

func abc(t *testing.T, seed uint64) *sim.Network {
	t.Helper()
	return network(t, seed, "a", "b", "b", "c")
}

func send(net *sim.Network, from, to identity.Name, body string, deadline time.Duration) *sim.Answer {
	return net.Send(from, mail.Offer{To: to, Body: []byte(body), Deadline: deadline})
}

func wantInbox(t *testing.T, net *sim.Network, name identity.Name, want ...string) {
	t.Helper()
	var got []string
	for _, m := range net.Inbox(name) {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s has read %q, not %q", name, got, want)
	}
}

// wantFates checks every change of state that a's client has seen for one message.
func wantFates(t *testing.T, net *sim.Network, answer *sim.Answer, want ...string) {
	t.Helper()
	var got []string
	for _, o := range net.Outcomes("a") {
		if o.ID == answer.ID && o.State == mail.Failed {
			got = append(got, string(o.Reason))
		} else if o.ID == answer.ID {
			got = append(got, string(o.State))
		}
	}
	if !answer.Done || answer.Err != nil || !slices.Equal(got, want) {
		t.Fatalf("the offer was answered %+v and went through %q, not %q", *answer, got, want)
	}
}

func TestMailToANodeThatIsOff(t *testing.T) {
	net := abc(t, 1)
	net.Kill("c")
	answer := send(net, "a", "c", "anyone there", 20*time.Second)
	net.Run(5 * time.Minute)
	wantFates(t, net, answer, "unconfirmed")
	net.Start("c")
	net.Run(30 * time.Second)
	wantFates(t, net, answer, "unconfirmed", "expired")
	wantInbox(t, net, "c")
}

func TestNothingComesBackUntilPastTheDeadline(t *testing.T) {
	net := network(t, 1, "a", "b", "b", "c", "c", "d")
	answer := send(net, "a", "d", "hello", 5*time.Second)
	for len(net.Inbox("d")) == 0 && net.Now() < 2*sim.SettleLimit {
		net.Run(ms)
	}
	net.CutOneWay("c", "b")
	net.Run(time.Minute)
	wantFates(t, net, answer, "unconfirmed")
	net.Run(time.Minute)
	before := net.Counters("a", "b").OtherBytes
	net.Run(time.Minute)
	if spent := net.Counters("a", "b").OtherBytes - before; spent > 6000 {
		t.Errorf("the third minute of waiting cost %d bytes", spent)
	}
	net.Restore("b", "c")
	net.Run(30 * time.Second)
	wantFates(t, net, answer, "unconfirmed", "delivered")
	wantInbox(t, net, "d", "hello")
}

func TestSenderRestartsWhileAThousandExpire(t *testing.T) {
	net := abc(t, 1)
	net.Kill("c")
	net.Run(15 * time.Second)
	var answers []*sim.Answer
	for range 1000 {
		answers = append(answers, send(net, "a", "c", "x", 30*time.Second))
		net.Run(10 * ms)
	}
	net.Run(22 * time.Second)
	for range 3 {
		net.CutPower("a")
		net.Start("a")
		net.Run(2 * time.Second)
	}
	net.Run(time.Minute)
	for _, answer := range answers {
		wantFates(t, net, answer, "unconfirmed")
	}
}

func TestPowerIsCutAtEachStepOfADelivery(t *testing.T) {
	for _, victims := range [][]identity.Name{{"a"}, {"b"}, {"c"}, {"a", "b", "c"}} {
		for after := time.Duration(0); after < 120*ms; after += 4 * ms {
			net := abc(t, uint64(after))
			answer := send(net, "a", "c", "once", time.Hour)
			if !net.RunUntil(time.Second, func() bool { return answer.Done }) {
				t.Fatal("no answer")
			}
			net.Run(after)
			for _, name := range victims {
				net.CutPower(name)
				net.Start(name)
			}
			net.Run(30 * time.Second)
			wantInbox(t, net, "c", "once")
			wantFates(t, net, answer, "delivered")
		}
	}
}

func TestTheSecondOfThreeExpires(t *testing.T) {
	net := abc(t, 1)
	send(net, "a", "c", "1", time.Hour)
	net.Run(time.Second)
	net.Pause("b") // it will let its copy go late
	second := send(net, "a", "c", "2", time.Second)
	send(net, "a", "c", "3", time.Hour)
	net.Run(20 * time.Second)
	net.Resume("b")
	net.Run(time.Minute)
	wantInbox(t, net, "c", "1", "3")
	wantFates(t, net, second, "unconfirmed", "expired")
}

func TestTenThousandEqualBodiesUnderAFrozenClock(t *testing.T) {
	net := abc(t, 1)
	net.SetClock("a", time.Unix(1_900_000_000, 0), true)
	var answers []*sim.Answer
	for range 10_000 {
		answers = append(answers, send(net, "a", "c", "same", time.Hour))
	}
	net.Run(5 * time.Minute)
	unread := map[string]bool{}
	for _, answer := range answers {
		if _, busy := errors.AsType[*mail.Busy](answer.Err); !busy && (answer.Err != nil || unread[answer.ID]) {
			t.Fatalf("answered %+v", *answer)
		} else if !busy {
			unread[answer.ID] = true
		}
	}
	accepted := len(unread)
	for _, m := range net.Inbox("c") {
		delete(unread, m.ID)
	}
	if accepted < 1000 || len(unread) > 0 || len(net.Inbox("c")) != accepted {
		t.Fatalf("%d accepted, %d read, %d missing", accepted, len(net.Inbox("c")), len(unread))
	}
}

func TestClocksGoWrongWithMailQueued(t *testing.T) {
	for name, fault := range map[string]func(*sim.Network, identity.Name){
		"a day on":   func(net *sim.Network, name identity.Name) { net.StepClock(name, day) },
		"a day back": func(net *sim.Network, name identity.Name) { net.StepClock(name, -day) },
		"1970": func(net *sim.Network, name identity.Name) {
			net.Kill(name)
			net.SetClock(name, time.Unix(0, 0), false)
			net.Start(name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			net := abc(t, 1)
			net.Cut("b", "c")
			net.Run(15 * time.Second)
			short, long := send(net, "a", "c", "short", 20*time.Second), send(net, "a", "c", "long", time.Hour)
			net.Run(5 * time.Second)
			for _, name := range net.Names() {
				fault(net, name)
			}
			net.Run(14 * time.Second)
			wantFates(t, net, short)
			net.Run(6 * time.Second)
			wantFates(t, net, short, "unconfirmed")
			net.Restore("b", "c")
			net.Run(30 * time.Second)
			wantInbox(t, net, "c", "long")
			wantFates(t, net, long, "delivered")
		})
	}
}

func TestRestartsWithOldPacketsInFlight(t *testing.T) {
	net := abc(t, 1)
	for _, friend := range []identity.Name{"a", "c"} {
		net.Change("b", friend, func(c *radio.Conditions) { c.Duplicate, c.Reorder, c.Hold = 0.5, 0.1, 3*time.Second })
	}
	var want []string
	var spent []uint64
	var thirds [3]uint64
	for i := range 144 {
		before := net.TotalCounters().ControlBytes
		want = append(want, fmt.Sprint(i))
		send(net, "a", "c", want[i], time.Hour)
		net.Run(60 * ms)
		net.Kill("b")
		net.Start("b")
		net.Run(20 * time.Second)
		spent = append(spent, net.TotalCounters().ControlBytes-before)
		thirds[i/48] += spent[i]
	}
	net.Run(30 * time.Second)
	wantInbox(t, net, "c", want...)
	// The first restarts cost less, until the links' hold-down has reached its limit.
	if late := slices.Min(spent[18:24]); late > slices.Max(spent[12:18]) || late > slices.Max(spent[:6])*5/4 {
		t.Errorf("control bytes grew with each restart: %d", spent)
	}
	if thirds[2] > thirds[1]*106/100 {
		t.Errorf("control bytes did not level off: %d for each third of the restarts", thirds)
	}
}

// The ends have another friend each, since they need one with room. The only path between them is through b.
func TestARelayWithAFullDisk(t *testing.T) {
	net := network(t, 1, "a", "b", "b", "c", "a", "a2", "c", "c2")
	net.IgnoreInbox("b", true)
	send(net, "a", "b", "before", time.Hour)
	net.Run(time.Second)
	net.SetDiskFull("b", true)
	net.Kill("b")
	net.Start("b")
	net.Run(15 * time.Second)
	refused := send(net, "b", "c", "refused", time.Hour)
	send(net, "a", "c", "relayed", time.Hour)
	send(net, "a", "b", "meanwhile", time.Hour)
	net.Run(30 * time.Second)
	if !errors.Is(refused.Err, mail.ErrDiskFull) {
		t.Errorf("answered %+v", *refused)
	}
	wantInbox(t, net, "c", "relayed")
	net.SetDiskFull("b", false)
	net.IgnoreInbox("b", false)
	net.Run(30 * time.Second)
	send(net, "b", "c", "after", time.Hour)
	net.Run(time.Second)
	wantInbox(t, net, "b", "before", "meanwhile")
	wantInbox(t, net, "c", "relayed", "after")
}

func TestAHundredTimesWhatALinkCarries(t *testing.T) {
	net := network(t, 1, "flood", "west", "light", "west", "west", "east", "east", "sink", "east", "other")
	const seconds, size = 40, 800
	body := string(make([]byte, size))
	var floods, lights []*sim.Answer
	mostQueued := 0
	for tick := range 10 * seconds {
		for range 100 * 250_000 / 8 / size / 10 {
			floods = append(floods, send(net, "flood", "sink", body, time.Hour))
		}
		if tick%5 == 0 {
			lights = append(lights, send(net, "light", "other", "light", time.Hour))
		}
		net.Run(100 * ms)
		for _, name := range net.Names() {
			status := net.Node(name).Status()
			if mostQueued = max(mostQueued, status.QueuedPackets); status.OverloadDrops > 0 {
				t.Fatalf("%s dropped a body", name)
			}
		}
	}
	net.Run(2 * time.Second)
	refused := 0
	for _, answer := range floods {
		if busy, ok := errors.AsType[*mail.Busy](answer.Err); ok && busy.RetryAfter > 0 {
			refused++
		}
	}
	if waiting := net.Node("flood").Status().Mail.Pending; refused < len(floods)*9/10 || waiting > 2000 || mostQueued > 300 {
		t.Errorf("%d of %d refused, %d in the outbox, and up to %d packets in one node", refused, len(floods), waiting, mostQueued)
	}
	if got, carried := len(net.Inbox("other")), len(net.Inbox("sink")); got != len(lights) || carried*size < seconds*250_000/8/5 {
		t.Errorf("%d of %d light messages arrived, and %d of the flood", got, len(lights), carried)
	}
}

func TestAnIdleHourWritesNothing(t *testing.T) {
	net := abc(t, 1)
	send(net, "a", "c", "hello", time.Hour)
	net.Run(2 * time.Minute)
	before := map[identity.Name]int{}
	for _, name := range net.Names() {
		before[name] = net.Writes(name)
	}
	net.Run(time.Hour)
	for name, writes := range before {
		if now := net.Writes(name); writes == 0 || now != writes {
			t.Errorf("%s had written %d times, and then %d", name, writes, now)
		}
	}
}
