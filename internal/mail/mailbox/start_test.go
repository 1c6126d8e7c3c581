package mailbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestAnOfferWaitsForAnOrdinaryStartAndNotForACatchUp(t *testing.T) {
	for suspect, want := range map[string]error{"": nil, "wiped": mail.ErrCatchingUp} {
		r, got := newRig(t), errors.New("no answer")
		r.cut = true
		r.own.boot(r.own.Memory, disk.Origin{Suspect: suspect})
		r.own.box.Send(r.now, mail.Offer{To: "own"}, func(_ mail.Accepted, err error) { got = err })
		if r.run(15 * time.Second); !errors.Is(got, want) {
			t.Errorf("%q: %v", suspect, got)
		}
	}
}

func TestALetterWhoseDeadlinePassesDuringAStartIsNotTaken(t *testing.T) {
	for left, want := range map[time.Duration]int{time.Second: 0, 9 * time.Second: 1, 0: 1} {
		r := newRig(t)
		r.own.boot(r.own.Memory, disk.Origin{})
		r.own.box.Receive(r.now, post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{{Number: number(1), Left: left}}})})
		r.now += 2 * time.Second
		if r.run(time.Second); r.unread() != want {
			t.Errorf("with %s left, %d were taken", left, r.unread())
		}
	}
}

func (r *rig) wantAge(least, most time.Duration) {
	r.t.Helper()
	if list, _, err := r.own.box.Inbox(r.now, "", 1); err != nil || len(list) != 1 || list[0].Age < least || list[0].Age > most {
		r.t.Errorf("%+v, %v; want an age from %s to %s", list, err, least, most)
	}
}

func TestAnAgeCountsTheWaitForANodeToOpen(t *testing.T) {
	r := newRig(t)
	r.own.boot(r.own.Memory, disk.Origin{})
	r.own.box.Receive(r.now, post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{{Number: number(1), Age: time.Second}}})})
	r.now += 45 * time.Second
	r.run(time.Second)
	r.wantAge(47*time.Second, 47*time.Second)
}

// That is a pause of either end or of a relay, or a long queue.
func TestAnAgeCountsTheTimeOnTheWay(t *testing.T) {
	r := newRig(t)
	r.holdsBodies = true
	r.pal.offer("own", 1, time.Hour)
	r.run(20 * time.Second)
	r.own.give(r.held[0])
	r.run(time.Second)
	r.wantAge(21*time.Second-2*time.Millisecond, 21*time.Second)
}

func TestAStepOfTheClockIsWrittenBeforeAStop(t *testing.T) {
	r := newRig(t)
	r.own.offer("far", 1, time.Hour)
	r.run(time.Minute)
	r.own.step = 2 * time.Hour
	r.own.box.Stopping(r.now)
	r.own.advance()
	r.own.boot(r.own.Clone(), disk.Origin{})
	if r.run(time.Second); r.own.box.Status(r.now).Pending != 1 {
		t.Errorf("%+v", r.own.box.Status(r.now))
	}
}

// A letter that left without asking goes by that age.
func TestAFriendTimesAnEraWhileItsNodeIsOff(t *testing.T) {
	r := newRig(t)
	r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	r.pal.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	r.run(20 * time.Second)
	r.now += 2 * time.Minute
	r.own.boot(r.own.Clone(), disk.Origin{})
	if r.run(time.Second); letter.PublishedEra(r.own.box.Era()) == 0 || r.own.box.clocks.EraAge(r.now) < time.Minute {
		t.Errorf("it publishes %d, and gives the age %s", r.own.box.Era(), r.own.box.clocks.EraAge(r.now))
	}
}

// pendingAfter has a letter with a deadline of an hour wait through a kill, and counts it if it has not failed.
func (r *rig) pendingAfter(off func()) int {
	r.own.offer("far", 1, time.Hour)
	r.run(time.Minute)
	off()
	r.own.boot(r.own.Clone(), disk.Origin{})
	r.run(time.Second)
	return r.own.box.Status(r.now).Pending
}

func TestAFriendShowsThatAClockWasSetForwardWhileItsNodeWasOff(t *testing.T) {
	for _, up := range []time.Duration{0, 20 * 24 * time.Hour} {
		r := newRig(t)
		r.now += up
		r.run(time.Minute)
		if r.pendingAfter(func() { r.now, r.own.step = r.now+20*time.Minute, 2*time.Hour }) != 1 {
			t.Fatalf("after %s of running, the letter failed at once", up)
		}
		r.pal.boot(r.pal.Clone(), disk.Origin{}) // so only the disk knows of the jump
		r.own.boot(r.own.Clone(), disk.Origin{})
		r.run(38 * time.Minute)
		early := r.own.box.Status(r.now).Pending
		if r.run(2 * time.Minute); early != 1 || r.own.box.Status(r.now).Pending != 0 {
			t.Errorf("after %s of running, %d were pending just before the deadline, and then %+v", up, early, r.own.box.Status(r.now))
		}
	}
}

func TestTimeThatAFriendHasSeenPassCounts(t *testing.T) {
	if r := newRig(t); r.pendingAfter(func() { r.now += 59 * time.Minute }) != 0 {
		t.Error("the letter is pending past its deadline")
	}
}

func TestAFriendShowsThatAClockStoodStillWhileItsNodeWasOff(t *testing.T) {
	for off, pending := range map[time.Duration]int{50 * time.Minute: 1, 70 * time.Minute: 0} {
		if r := newRig(t); r.pendingAfter(func() { r.now, r.own.step = r.now+off, -off }) != pending {
			t.Errorf("after %s there are not %d pending", off, pending)
		}
	}
}

func TestLimitUnmeasuredTimeAJumpThatNoFriendSawCountsAsTimeSwitchedOff(t *testing.T) {
	for off, pending := range map[time.Duration]int{50 * time.Minute: 1, 2 * time.Hour: 0} {
		for _, jump := range []time.Duration{0, off} {
			r := newRig(t)
			got := r.pendingAfter(func() {
				r.now, r.own.step = r.now+off-jump, jump
				r.pal.boot(r.pal.Clone(), disk.Origin{})
			})
			if got != pending {
				t.Errorf("%d are pending after %s, of which %s were a jump", got, off, jump)
			}
		}
	}
}

// bootsAlone has the node run with no friend in reach, for long enough to write its clock down.
func (r *rig) bootsAlone() {
	r.cut = true
	r.own.boot(r.own.Clone(), disk.Origin{})
	r.run(6 * time.Minute)
	r.cut = false
}

func TestAFriendShowsAJumpAfterABootThatHeardNobody(t *testing.T) {
	if r := newRig(t); r.pendingAfter(func() { r.bootsAlone(); r.own.step = 2 * time.Hour }) != 1 {
		t.Error("the letter failed at once")
	}
}

func TestAJumpBeforeABootThatHeardNobodyHidesNoLaterTimeOff(t *testing.T) {
	r := newRig(t)
	if r.pendingAfter(func() {
		r.own.step = 2 * time.Hour
		r.bootsAlone()
		r.own.offer("far", 1, 10*time.Minute)
		r.run(time.Second)
		r.now += 20 * time.Minute
	}) != 0 {
		t.Error("a letter is pending past its deadline")
	}
}

func TestOnlyAnOrdinaryStartIsWorthAReadersWait(t *testing.T) {
	for suspect, want := range map[string]bool{"": true, "wiped": false} {
		r := newRig(t)
		r.cut = true
		r.own.boot(r.own.Memory, disk.Origin{Suspect: suspect})
		_, _, err := r.own.box.Inbox(r.now, "", 1)
		if closed, is := errors.AsType[*mail.Closed](err); !is || closed.Starting() != want {
			t.Errorf("%q: %+v", suspect, closed)
		}
	}
}

func TestAFirstStartThatWaitsForAFriendRefusesOffersUntilThatIsGivenUp(t *testing.T) {
	r := newRig(t)
	r.cut = true
	r.own.boot(&disk.Memory{}, disk.Origin{New: true, MayHaveRun: true})
	offer := func() error {
		answer := errors.New("no answer")
		r.own.box.Send(r.now, mail.Offer{To: "far", Deadline: time.Hour}, func(_ mail.Accepted, err error) { answer = err })
		r.run(20 * time.Second)
		return answer
	}
	err := offer()
	closed, is := errors.AsType[*mail.Closed](err)
	if !is || closed.Starting() {
		t.Fatalf("alone, an offer gets: %v", err)
	}
	for _, friend := range closed.WaitingFor {
		if err := r.own.box.GiveUp(r.now, friend.Name); err != nil {
			t.Fatal(err)
		}
	}
	if err := offer(); err != nil {
		t.Errorf("with its friends given up, an offer gets: %v", err)
	}
}

func TestAFirstStartThatMayBeAnImagesWaitsWithNoFriendToo(t *testing.T) {
	r := newRig(t)
	r.cut = true
	r.own.boot(&disk.Memory{}, disk.Origin{New: true, MayHaveRun: true})
	box := r.own.box
	box.SetFriends(r.now, nil)
	r.run(time.Minute)
	if _, _, err := box.Inbox(r.now, "", 1); err == nil || box.GiveUp(r.now, "far") == nil {
		t.Fatal("it opens without its owner's word")
	}
	if err := box.GiveUp(r.now, r.own.name); err != nil {
		t.Fatal(err)
	}
	r.run(time.Second)
	if _, _, err := box.Inbox(r.now, "", 1); err != nil {
		t.Error(err)
	}
}
