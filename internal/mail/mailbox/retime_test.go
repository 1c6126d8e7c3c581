package mailbox

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

const day = 24 * time.Hour

// An aging is a rig that knows the true ages of its node's mail.
type aging struct {
	*rig
	written []time.Duration
}

// write leaves a letter waiting, one unread, and an alert to one name.
func (a *aging) write() {
	a.written = append(a.written, a.now)
	a.own.offer("far", 1, day)
	a.own.offer("own", 1, day)
	key := fmt.Sprint("flood", len(a.written))
	a.own.box.StartAlert(a.now, mail.Alert{ID: key, Key: key, Names: []identity.Name{"farther"}, Deadline: day}, func(mail.AlertState, error) {})
	a.run(time.Minute)
}

func (a *aging) restart(off, step time.Duration) {
	a.own.box.Stopping(a.now)
	a.own.advance()
	a.now, a.own.step = a.now+off, a.own.step+step
	a.own.boot(a.own.Clone(), disk.Origin{})
	a.run(15 * time.Second)
}

func (a *aging) link() {
	a.cut = false
	a.own.box.LinkChanged(a.now, "pal", true, time.Millisecond, 1_000_000, false)
	a.run(maillog.RereadGap + time.Minute)
	a.write()
}

func (a *aging) trim() {
	a.own.box.Purge(a.now, func(error) {})
	a.run(time.Minute)
}

// check allows what a friend's clock may have drifted.
func (a *aging) check(when string) {
	a.t.Helper()
	waiting, _, _ := a.own.box.Outbox(a.now, "", 100)
	unread, _, _ := a.own.box.Inbox(a.now, "", 100)
	if len(waiting) != 2*len(a.written) || len(unread) != len(a.written) {
		a.t.Fatalf("%s: %d wait, and %d are unread", when, len(waiting), len(unread))
	}
	for i, at := range a.written {
		alert, _ := a.own.box.Alert(a.now, fmt.Sprint("flood", i+1))
		ages := []time.Duration{waiting[2*i].Age, day - waiting[2*i].Left, waiting[2*i+1].Age, day - waiting[2*i+1].Left, unread[i].Age, day - alert.Left}
		for _, age := range ages {
			if truly := a.now - at; age > truly+time.Second || age < truly-truly/50-3*time.Second {
				a.t.Fatalf("%s: mail of %s has the ages %v", when, truly, ages)
			}
		}
	}
}

func TestAWitnessThatIsHeardLateRetimesOnlyTheMailThatItKnowsOf(t *testing.T) {
	alone := func(a *aging, off, step time.Duration) {
		a.cut = true
		a.restart(off, step)
		a.write()
	}
	lost := func(a *aging, whileOff, beforeAnyWrite time.Duration) {
		a.cut, a.now, a.own.step = true, a.now+time.Hour, whileOff
		a.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
		a.run(time.Minute)
		a.own.step += beforeAnyWrite
		if err := a.own.box.GiveUp(a.now, "pal"); err != nil {
			a.t.Fatal(err)
		}
		a.run(time.Minute)
		a.write()
		a.link()
	}
	for name, history := range map[string]func(a *aging, step time.Duration){
		"late in the boot": func(a *aging, step time.Duration) { alone(a, time.Hour, step); a.link() },
		"after a trim":     func(a *aging, step time.Duration) { alone(a, time.Hour, step); a.trim(); a.link() },
		"twice": func(a *aging, step time.Duration) {
			for range 2 {
				alone(a, time.Hour, step)
				a.link()
			}
		},
		"at the next start":                 func(a *aging, step time.Duration) { alone(a, time.Hour, step); a.cut = false; a.restart(0, 0) },
		"after a lost disk":                 func(a *aging, step time.Duration) { lost(a, step, 0) },
		"before the new disk's first write": func(a *aging, step time.Duration) { lost(a, 0, step) },
	} {
		for _, step := range []time.Duration{0, -10 * time.Minute, -time.Hour, -40 * 365 * day, 2 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", step), func(t *testing.T) {
				a := &aging{rig: newRig(t)}
				a.write()
				history(a, step)
				a.check("once it is heard")
				a.restart(0, 0)
				a.check("after a restart")
				a.pal.boot(a.pal.Clone(), disk.Origin{})
				a.restart(0, 0)
				a.check("with no witness left")
				a.trim()
				a.check("after a trim")
				a.restart(0, 0)
				a.check("after a trim and a restart")
			})
		}
	}
}

func TestAFriendShowsAJumpThoughTrimsHaveDroppedItsBoot(t *testing.T) {
	for runs := 1; runs <= 3; runs++ {
		a := &aging{rig: newRig(t)}
		a.write()
		a.cut = true
		for range runs {
			a.restart(0, time.Hour)
			for range 100 {
				a.own.offer("own", 60_000, day)
				a.run(time.Second)
				_, cursor, _ := a.own.box.Inbox(a.now, "", 100)
				a.own.box.Ack(a.now, cursor, func(error) {})
			}
		}
		a.cut = false
		a.restart(0, 0)
		waiting, _, _ := a.own.box.Outbox(a.now, "", 1)
		if truly := a.now - a.written[0]; (waiting[0].Age - truly).Abs() > truly/50+3*time.Second {
			t.Errorf("after %d runs alone, a letter of %s is %s old", runs, truly, waiting[0].Age)
		}
	}
}

func TestAFriendShowsAJumpAfterASmallerOneThatNobodySaw(t *testing.T) {
	r := newRig(t)
	if r.pendingAfter(func() {
		r.own.step = time.Minute
		r.bootsAlone()
		r.own.offer("far", 1, time.Hour)
		r.run(time.Second)
		r.own.step = 2 * time.Hour
	}) != 2 {
		t.Error("a letter failed at once")
	}
}

func TestALetterFailsOnceALateWitnessShowsThatItIsOverdue(t *testing.T) {
	a := &aging{rig: newRig(t)}
	a.write()
	a.cut = true
	a.restart(2*day, -2*day)
	a.write()
	if a.link(); a.own.box.Status(a.now).Unconfirmed != 2 {
		t.Errorf("%+v", a.own.box.Status(a.now))
	}
}

// The clock stands still for an hour, before a run that hears no friend or after it. The friend counts the same.
func TestLimitUnmeasuredTimeNoFriendTimesTheMailOfARunThatHeardNone(t *testing.T) {
	var ages [2]time.Duration
	for i, before := range []time.Duration{time.Hour, 0} {
		a := &aging{rig: newRig(t)}
		a.write()
		a.cut = true
		a.restart(before, -before)
		a.write()
		a.cut = false
		if a.restart(time.Hour-before, before-time.Hour); before > 0 {
			a.check("if it stood before")
		}
		unread, _, _ := a.own.box.Inbox(a.now, "", 2)
		ages[i] = unread[1].Age
	}
	if (ages[0] - ages[1]).Abs() > time.Second {
		t.Error(ages)
	}
}

func TestASteadyDateGoesByFriendsAndOutlastsATrim(t *testing.T) {
	for _, step := range []time.Duration{0, 30 * day, -time.Hour, noDate} {
		a := &aging{rig: newRig(t)}
		a.own.box.KeepSteadyDate(a.now, true)
		a.run(time.Minute)
		from, began := a.own.box.SteadyDate(a.now), a.now
		a.cut = true
		a.restart(2*time.Hour, step)
		a.link()
		for _, next := range []func(){func() {}, a.trim, func() { a.restart(0, 0) }} {
			next()
			if passed, truly := a.own.box.SteadyDate(a.now).Sub(from), a.now-began; (passed - truly).Abs() > truly/50 {
				t.Errorf("after a step of %s, it has counted %s of %s", step, passed, truly)
			}
		}
	}
}

func TestADateThatWentBackAtARestartIsBehindUntilItIsSet(t *testing.T) {
	a := &aging{rig: newRig(t)}
	a.write()
	for _, c := range []struct {
		what   func()
		behind bool
	}{
		{func() { a.restart(time.Hour, 0) }, false},
		{func() { a.restart(0, -time.Hour) }, true},
		{func() { a.run(2 * time.Hour); a.write(); a.restart(0, 0) }, true},
		{func() { a.own.step = 0; a.write() }, false},
		{func() { a.own.step = -day; a.write() }, false},
	} {
		if c.what(); a.own.box.DateIsBehind(a.now) != c.behind {
			t.Errorf("at %s, with a step of %s, it is behind: %t", a.now, a.own.step, !c.behind)
		}
	}
}
