package mailbox

import (
	"fmt"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// BenchmarkLongestEvent gives the processor time of a box's longest call, in which its node relays nothing.
func BenchmarkLongestEvent(b *testing.B) {
	const letters = 150_000
	fill := func(to func(i int) identity.Name) func(*rig) {
		return func(r *rig) {
			for i := range letters {
				offer := mail.Offer{To: to(i), IdempotencyKey: strconv.Itoa(i), Deadline: time.Hour}
				r.own.box.Send(r.now, offer, func(_ mail.Accepted, err error) {
					if err != nil {
						b.Fatal(err)
					}
				})
				if i%1000 == 0 {
					r.run(time.Millisecond)
				}
			}
		}
	}
	outbox := fill(func(i int) identity.Name { return identity.Name(fmt.Sprint("absent-", i%100)) })
	inbox := fill(func(int) identity.Name { return "own" })
	alert := func(r *rig) {
		alert := mail.Alert{Key: "storm", Body: []byte("leave now"), Deadline: time.Hour}
		for i := range 40_000 {
			alert.Names = append(alert.Names, identity.Name(fmt.Sprint("absent-", i)))
		}
		r.own.call(func() { r.own.box.StartAlert(r.now, alert, func(mail.AlertState, error) {}) })
	}
	start := func(r *rig) { r.own.boot(r.own.Memory, disk.Origin{}) }
	catchUp := func(r *rig) { r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"}) }
	deadline := func(r *rig) { r.now += time.Hour }
	lists := func(r *rig) {
		r.own.call(func() { r.own.box.Status(r.now) })
		r.own.call(func() { r.own.box.Outbox(r.now, "", 1000) })
		r.own.call(func() { r.own.box.Alerts(r.now) })
		r.own.call(func() { r.own.box.Inbox(r.now, "", 1000) })
	}
	for _, c := range []struct {
		name    string
		set, do func(*rig)
	}{
		{"outbox/start", outbox, start}, {"outbox/catch-up", outbox, catchUp}, {"outbox/deadline", outbox, deadline}, {"outbox/lists", outbox, lists},
		{"inbox/start", inbox, start}, {"inbox/catch-up", inbox, catchUp}, {"inbox/lists", inbox, lists},
		{"alert/accept", func(*rig) {}, alert}, {"alert/start", alert, start}, {"alert/deadline", alert, deadline}, {"alert/lists", alert, lists},
	} {
		b.Run(c.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var longest time.Duration
			for b.Loop() {
				r := newRig(b)
				c.set(r)
				r.run(time.Second)
				r.own.around = func(call func()) {
					began := threadTime()
					call()
					longest = max(longest, threadTime()-began)
				}
				c.do(r)
				if r.run(3 * time.Second); r.own.box.inbox == nil {
					b.Fatal("the box is closed")
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

func threadTime() time.Duration {
	var spent unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent)
	return time.Duration(spent.Nano())
}
