package endurance

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

const smallMemory = 8 << 20

func newSmallLife(t *testing.T) *life {
	l := newLife(t, 2)
	l.own.memory = smallMemory
	l.own.restart()
	return l
}

// fillMemory offers letters to names that never answer, until one is refused.
func (l *life) fillMemory(lettersToEach int) (accepted int) {
	for ; ; accepted++ {
		l.letters++
		_, err := l.own.offer(mail.Offer{To: identity.Name(fmt.Sprint("absent-", l.letters/lettersToEach)), Deadline: time.Second})
		if _, busy := errors.AsType[*mail.Busy](err); busy {
			return accepted
		} else if err != nil {
			l.t.Fatal(err)
		}
	}
}

func (l *life) expectWithin(bytes int) {
	l.t.Helper()
	running, starting := l.own.restart()
	if l.t.Logf("the node has %d bytes of heap while it runs, and %d as it starts", running, starting); max(running, starting) > bytes {
		l.t.Fail()
	}
}

func TestAnOutboxRefusesWhatItsMemoryCannotHold(t *testing.T) {
	for _, lettersToEach := range []int{1, 30} {
		l := newSmallLife(t)
		for round := range 4 { // the letters of earlier rounds have failed
			l.run(2 * time.Second)
			if accepted := l.fillMemory(lettersToEach); accepted < 500 {
				t.Fatalf("in round %d only %d letters are accepted", round, accepted)
			}
		}
		if _, err := l.own.offer(mail.Offer{To: l.others[0].name, Urgent: true}); err != nil {
			t.Error("urgent mail is refused:", err)
		}
		l.expectWithin(smallMemory / 2)
	}
}

func TestSendersWaitForTheMemoryOfAnInbox(t *testing.T) {
	l := newSmallLife(t)
	from, read := l.others[0], 0
	for ; l.until(5*time.Second, func() bool { return from.status().Pending == 0 }); l.letters++ {
		if _, err := from.offer(keyed(l.own, l.letters)); err != nil || l.letters > smallMemory/200 {
			t.Fatal(l.letters, err)
		}
	}
	if s := l.own.status(); s.InboxUsed != 1 || s.Unread < 5000 {
		t.Errorf("with %d unread, %v of the inbox is used", s.Unread, s.InboxUsed)
	}
	l.expectWithin(smallMemory / 2)
	if !l.until(time.Minute, func() bool { read += len(l.own.handle(1000)); return read == l.letters }) {
		t.Errorf("%d of %d letters arrive", read, l.letters)
	}
}

func TestHandledMailTakesLittleMemoryWhileANodeIsCutOff(t *testing.T) {
	long.Test(t)
	const letters = 40_000
	l := newLife(t, 2)
	l.setDark(true, l.own)
	l.run(time.Minute)
	for n := range letters {
		if _, err := l.own.offer(keyed(l.own, n)); err != nil || len(l.own.handle(1)) != 1 {
			t.Fatal(n, err)
		}
	}
	l.expectWithin(10 << 20)
	l.setDark(false, l.own)
	if !l.until(time.Minute, func() bool { return l.own.status().Covered }) {
		t.Fatal("its friends get no copies")
	}
	l.own.drive = memoryDrive{&disk.Memory{}}
	l.own.boot()
	l.run(time.Minute)
	for n := 0; n < letters; n += 97 {
		id, _ := l.own.box.IDOf(l.now, keyed(l.own, n))
		if outcome, err := l.own.box.Sent(l.now, id); outcome.State != mail.Delivered {
			t.Fatalf("after a lost disk, letter %d is %+v: %v", n, outcome, err)
		}
	}
}

func TestNamesThatAreOffLeaveMemoryForOthers(t *testing.T) {
	l := newSmallLife(t)
	off := []*home{l.add("farm", nil, "mill"), l.add("mill", nil, "farm")}
	l.setDark(true, off...)
	var accepted []string
	for n := range 8000 {
		if ids, err := l.own.offer(mail.Offer{To: off[n%2].name, Deadline: 3 * time.Second}); err == nil {
			accepted = append(accepted, ids...)
		}
		if l.run(time.Millisecond); n%2900 == 0 {
			l.exchange(l.others[0], 100)
		}
	}
	if l.exchange(l.others[0], 100); l.own.status().Refused == 0 {
		t.Fatal("all was accepted")
	}
	l.setDark(false, off...)
	l.run(2 * time.Minute)
	for _, id := range accepted {
		if outcome, err := l.own.box.Sent(l.now, id); outcome.State != mail.Delivered && outcome.Reason != mail.Expired {
			t.Fatalf("%+v has not settled: %v", outcome, err)
		}
	}
}
