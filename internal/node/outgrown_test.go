package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/node"
)

// These are about what a small router never forgets.

func TestGuestsAreRefusedBeforeThoseWhoLeftFillTheMemory(t *testing.T) {
	t.Parallel()
	const memory = 256 << 10
	w := &towns{Network: settledWith(t, sim.Options{Seed: 1, Memory: memory}, cable("clinic", "c1", ms, 100_000)), t: t}
	call := func(f func(people mailbox.People, now time.Duration, done func(error))) error {
		return w.finish(func(n *node.Node, now time.Duration, done func(error)) { f(n.People(), now, done) })
	}
	var present []mail.Person
	leave := func() {
		if err := call(func(p mailbox.People, now time.Duration, done func(error)) { p.Remove(now, present[0], done) }); err != nil {
			t.Fatal(err)
		}
		present = present[1:]
	}
	var refusal error
	for i := 0; refusal == nil; i++ {
		guest := mail.Person{Name: fmt.Sprint("guest", i), Tray: nextBed.Tray + mail.Tray(i)}
		if refusal = call(func(p mailbox.People, now time.Duration, done func(error)) { p.Add(now, guest, done) }); refusal == nil {
			present = append(present, guest)
		}
		if len(present) > 50 {
			leave()
		}
		if i == 1000 || refusal != nil && (i < 150 || !errors.Is(refusal, mail.ErrNotAdded)) {
			t.Fatalf("guest %d got %v", i, refusal)
		}
	}
	if all, err := w.Node("clinic").People().All(w.Now()); len(all) != len(present) {
		t.Fatalf("%d of %d are listed: %v", len(all), len(present), err)
	}
	for len(present) > 0 {
		leave()
	}
	for i := range 1000 {
		if err := call(func(p mailbox.People, now time.Duration, done func(error)) {
			p.RemoveAbsent(now, fmt.Sprint("nobody", i), done)
		}); !errors.Is(err, mail.ErrNoSuchPerson) {
			t.Fatal(err)
		}
	}
	if tables, _ := w.Node("clinic").State(w.Now()); tables.Memory() > memory/2 {
		t.Errorf("the tables take %d bytes", tables.Memory())
	}
}

func TestAListOfPeopleCostsNothingForThoseWhoLeft(t *testing.T) {
	net := settled(t, 1, cable("clinic", "c1", ms, 100_000))
	net.Do("clinic", func(n *node.Node, now time.Duration) {
		for i := range 500 {
			guest := mail.Person{Name: fmt.Sprint("guest", i), Tray: nextBed.Tray + mail.Tray(i)}
			n.People().Add(now, guest, func(error) {})
			n.People().Remove(now, guest, func(error) {})
		}
		if allocations := testing.AllocsPerRun(3, func() { n.People().All(now); n.People().Authors(now) }); allocations > 100 {
			t.Errorf("it takes %.0f allocations", allocations)
		}
	})
}

func TestRevocationsStayWithinTheMemory(t *testing.T) {
	const memory = 256 << 10
	net, passes := settledWith(t, sim.Options{Seed: 1, Memory: memory}, cable("clinic", "c1", ms, 100_000)), register.New()
	net.Do("clinic", func(n *node.Node, now time.Duration) {
		tables, _ := n.State(now)
		passes.Memory = memory
		for i := 0; i < 2000 && !passes.Full(); i++ {
			passes.Revoke(access.DigestOf(fmt.Sprint(i)).Pass())
			passes.Learn(tables, now, time.Time{})
			change, _ := passes.Unlogged()
			n.Commit(now, change, func(error) {})
		}
		if tables.Memory() > memory {
			t.Errorf("the tables take %d bytes", tables.Memory())
		}
	})
}

func TestRepeatsToAbsentNamesKeepOutNoNodeThatIsOn(t *testing.T) {
	t.Parallel()
	net := settledWith(t, sim.Options{Seed: 1, Memory: 1 << 20}, cable("home", "h1", ms, 100_000), cable("h1", "far", ms, 100_000))
	warn := func(from, to int) {
		for i := from; i < to; i++ {
			net.Send("home", mail.Offer{To: nth(i), Body: []byte("boil your water"), Deadline: time.Second})
		}
	}
	for i := 0; i < 2500; i += 50 {
		warn(i, i+50)
		net.Run(2 * time.Second)
	}
	for _, name := range []struct {
		identity.Name
		tries int
	}{{"h1", 2}, {"far", 30}} {
		for range name.tries {
			warn(2500, 3300)
			answer := net.Send("home", labelled(name.Name, "need insulin", 0))
			if net.Run(2 * time.Second); answer.Err == nil {
				break
			}
		}
		if net.Run(5 * time.Second); len(net.Inbox(name.Name)) == 0 {
			t.Errorf("%s gets no mail", name.Name)
		}
	}
}

func TestNamesThatNeverAnswerAreBoundedAndKeepOutNoNodeThatIsOn(t *testing.T) {
	t.Parallel()
	net := settledWith(t, sim.Options{Seed: 1, Memory: 1 << 20}, cable("home", "h1", ms, 100_000), cable("h1", "far", ms, 100_000))
	taken := 0
	for range 100 {
		var answers []*sim.Answer
		for i := range 50 {
			answers = append(answers, net.Send("home", mail.Offer{To: nth(taken + i), Body: []byte("boil your water"), Deadline: time.Second}))
		}
		net.Run(2 * time.Second)
		for _, a := range answers {
			if _, busy := errors.AsType[*mail.Busy](a.Err); a.Err == nil {
				taken++
			} else if !busy {
				t.Fatal(a.Err)
			}
		}
	}
	if taken < 1000 || taken > 1500 {
		t.Fatalf("%d letters were accepted", taken)
	}
	net.Send("home", labelled("far", "first try", 0))
	net.Run(10 * time.Second)
	again := net.Send("home", labelled("far", "second try", 0))
	if net.Run(10 * time.Second); again.Err != nil || len(net.Inbox("far")) == 0 {
		t.Errorf("a node that is on gets no mail: %v", again.Err)
	}
}
