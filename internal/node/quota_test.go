package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// star joins senders to a clinic through two relays. The link between those is the one to cut.
func star(t *testing.T, senders int, senderKbitPerS, clinicKbitPerS float64) *sim.Network {
	links := []sim.Link{cable("near", "far", 5*ms, 20000), cable("far", "clinic", 5*ms, clinicKbitPerS)}
	for i := range senders {
		links = append(links, cable(nth(i), "near", 5*ms, senderKbitPerS))
	}
	return settled(t, 1, links...)
}

func lasting(size int) mail.Offer {
	o := offer("clinic", size)
	o.Deadline = 24 * time.Hour
	return o
}

// pour has each sender offer about 100 KB a second, and returns the answers.
func pour(net *sim.Network, senders, size int, d time.Duration) (answers []*sim.Answer) {
	gap := time.Duration(size) * time.Second / 100_000
	for range d / gap {
		for i := range senders {
			answers = append(answers, net.Send(nth(i), lasting(size)))
		}
		net.Run(gap)
	}
	return answers
}

func taken(answers []*sim.Answer) (n int) {
	for _, a := range answers {
		if a.Err == nil {
			n++
		}
	}
	return n
}

func TestAFloodDuringACutDrainsWithin30Seconds(t *testing.T) {
	long.Test(t)
	for _, size := range []int{600, 16_000, mail.MaxBody} {
		for name, c := range map[string]struct {
			senders        int
			senderKbitPerS float64
			before         time.Duration
		}{
			"begun during the cut":          {3, 1000, 0},
			"begun before, from fast links": {6, 20000, 20 * time.Second},
		} {
			t.Run(fmt.Sprint(size, " bytes, ", name), func(t *testing.T) {
				t.Parallel()
				net := star(t, c.senders, c.senderKbitPerS, 1000)
				answers := pour(net, c.senders, size, c.before)
				net.Cut("near", "far")
				answers = append(answers, pour(net, c.senders, size, time.Minute)...)
				net.Restore("near", "far")
				if net.Run(30 * time.Second); len(net.Inbox("clinic")) != taken(answers) || taken(answers) < 4*c.senders {
					t.Errorf("%d of %d have arrived", len(net.Inbox("clinic")), taken(answers))
				}
			})
		}
	}
}

func TestASilentNameTakesABurstAndThenATrickle(t *testing.T) {
	long.Test(t)
	for size, burst := range map[int]int{100: 3000, mail.MaxBody: 6} {
		net := star(t, 1, 250, 250)
		net.Cut("near", "far")
		net.Run(10 * time.Second)
		var answers []*sim.Answer
		for range burst {
			answers = append(answers, net.Send("n0", lasting(size)))
			net.Run(time.Duration(size+200) * time.Second / 20_000) // as fast as its keeper takes them
		}
		for second := range 2 * 3600 {
			if answers = append(answers, net.Send("n0", lasting(300))); second%60 == 59 {
				answers = append(answers, net.Send("n0", lasting(mail.MaxBody)))
			}
			net.Run(time.Second)
		}
		if taken(answers) != len(answers) {
			t.Errorf("after a burst of %d bytes each, %d of %d were accepted", size, taken(answers), len(answers))
		}
	}
}

func TestASpentQuotaLastsThroughARestartAndSparesSmallMail(t *testing.T) {
	net := star(t, 1, 1000, 1000)
	net.Cut("near", "far")
	pour(net, 1, 16_000, 20*time.Second)
	net.Kill("n0")
	net.Start("n0")
	net.Run(3 * time.Second)
	refused, ok := errors.AsType[*mail.Busy](net.Send("n0", lasting(mail.MaxBody)).Err)
	if !ok {
		t.Fatal("the restart freed the quota")
	}
	net.Run(refused.RetryAfter + time.Second)
	if err := net.Send("n0", lasting(mail.MaxBody)).Err; err != nil {
		t.Fatalf("after %v: %v", refused.RetryAfter, err)
	}
	pour(net, 1, 1000, time.Second)
	small, urgent := net.Send("n0", lasting(800)), net.Send("n0", urgently(lasting(16_000)))
	if small.Err != nil || urgent.Err != nil {
		t.Errorf("small mail got %v, and urgent mail %v", small.Err, urgent.Err)
	}
}

func TestFastLinksLeaveSmallMailUnlimited(t *testing.T) {
	net := star(t, 1, 100_000, 100_000)
	net.Kill("clinic")
	var answers []*sim.Answer
	for range 1000 {
		for range 100 {
			answers = append(answers, net.Send("n0", lasting(200)))
		}
		net.Run(20 * ms)
	}
	if taken(answers) != len(answers) {
		t.Errorf("%d of %d were accepted", taken(answers), len(answers))
	}
}

func TestOffersDoNotWaitLongForSlowCopies(t *testing.T) {
	net := star(t, 1, 100, 100)
	var answers []*sim.Answer
	for range 200 {
		answers = append(answers, net.Send("n0", offer("n0", 8000)))
	}
	net.Run(30 * time.Second)
	for i, a := range answers {
		if !a.Done {
			t.Fatalf("offer %d has no answer", i)
		}
	}
}
