package conversation

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestAnOfferThatComesAfterItsCancelIsRefused(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	if _, err := b.Unsay(mail.Offer{To: "b", Body: []byte("x"), IdempotencyKey: "x"}, ""); !errors.Is(err, mail.ErrNoSuchID) {
		t.Fatal(err)
	}
	if err := say(b, "x"); !errors.Is(err, mail.ErrKeyReused) || len(f.outcomes) != 0 {
		t.Errorf("got %v, and the node has %v", err, f.outcomes)
	}
	check(t, say(b, "y"))
}

// holding is a mailbox that takes an offer only some time after it has found nothing to cancel.
type holding struct {
	*fake
	offered, cancelled chan struct{}
}

func (h holding) Send(o mail.Offer) (mail.Accepted, error) {
	close(h.offered)
	<-h.cancelled
	time.Sleep(10 * time.Millisecond)
	return h.fake.Send(o)
}

func (h holding) Cancel(id string) (mail.Outcome, error) {
	defer func() { h.cancelled <- struct{}{} }()
	return h.fake.Cancel(id)
}

func TestACancelWaitsForAnOfferThatIsHeld(t *testing.T) {
	b, f := newBook(t)
	h := holding{f, make(chan struct{}), make(chan struct{}, 2)}
	b.mailbox = h
	check(t, b.Begin())
	said := make(chan error)
	go func() { said <- say(b, "x") }()
	<-h.offered
	outcome, err := b.Unsay(mail.Offer{To: "b", Body: []byte("x"), IdempotencyKey: "x"}, "")
	if check(t, <-said); err != nil || outcome.Reason != mail.Expired {
		t.Errorf("a message that was taken gave %+v, %v", outcome, err)
	}
}

func TestAMessageThatRanOutOfTimeIsNotEnteredAsCancelled(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.outcomes["x"] = mail.Outcome{State: mail.Failed, Reason: mail.Expired}
	_, err := b.Unsay(mail.Offer{To: "b", Body: []byte("x"), IdempotencyKey: "x"}, "")
	check(t, errors.Join(err, b.copyOutcomes()))
	expect(t, b, "sent x", "outcome failed expired")
}

// unsure is a mailbox that may have lost what it has no record of.
type unsure struct {
	*fake
	cause error
}

func (u unsure) Sent(string) (mail.Outcome, error)   { return mail.Outcome{}, u.cause }
func (u unsure) Cancel(string) (mail.Outcome, error) { return mail.Outcome{}, u.cause }

func TestWhatMayBeLostIsNotCalledNeverTaken(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "waits")))
	offer := mail.Offer{To: "b", Body: []byte("x"), IdempotencyKey: "x"}
	b.mailbox = unsure{f, mail.ErrNoSuchIDYet}
	if _, err := b.Unsay(offer, ""); !errors.Is(err, mail.ErrCatchingUp) || b.copyOutcomes() == nil {
		t.Errorf("before a friend has answered: %v", err)
	}
	expect(t, b, "sent waits")
	b.mailbox = unsure{f, mail.ErrMayBeLost}
	if outcome, err := b.Unsay(offer, ""); err != nil || outcome.Reason != mail.Unknown {
		t.Errorf("got %+v, %v", outcome, err)
	}
}

// slowCancel is a mailbox in which something happens during each cancel.
type slowCancel struct {
	*fake
	meanwhile func()
}

func (s slowCancel) Cancel(id string) (mail.Outcome, error) {
	s.meanwhile()
	return s.fake.Cancel(id)
}

func TestRemoveLeavesAMessageThatIsSentMeanwhile(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "old")))
	b.mailbox = slowCancel{f, func() { check(t, say(b, "new")) }}
	check(t, b.Remove("b"))
	expect(t, b, "sent new")
}
