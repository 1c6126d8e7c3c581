package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// limits refuse the offers that the node, their name or their way has no room for.
type limits struct {
	component
	urgent  relay.Bucket
	writers map[mail.Tray]*writer
}

// mostSpent is how many spent keys fit in a sixteenth of the disk, and in a quarter as much memory as letters may take.
func (l *limits) mostSpent() int {
	const onDisk, inMemory, least, most = 10, 16, 1000, 10_000_000
	room := l.log.DiskSize() / 16 / onDisk
	if l.o.Memory != 0 {
		room = min(room, l.o.Memory/4/inMemory)
	}
	return int(min(max(room, least), most))
}

// roomForKey counts the keys in the ledger too, as mail with no key can push those out. Urgent mail may go a quarter further.
func (l *limits) roomForKey(now time.Duration, offer *mail.Offer) bool {
	if offer.IdempotencyKey == "" {
		return true
	}
	room := l.log.Memory() + l.mostSpent()
	if offer.Urgent {
		room += room / 4
	}
	return l.o.ledger.keys+l.o.forgotten.expire(l.log.Clock(now)) < room
}

// roomFor refuses a letter that the node has no place for.
func (l *limits) roomFor(offer *mail.Offer) error { return l.roomPast(offer, needOf(offer.Urgent), 0) }

// roomPast is roomFor with memory for so many more letters.
func (l *limits) roomPast(offer *mail.Offer, need maillog.Need, letters int) error {
	o := l.o
	switch size := offer.Size(); {
	case !l.log.Room(need, size):
		return l.noRoom()
	case offer.To == o.name && l.log.HalfOpen():
		return errOwnMailWaits
	case offer.To == o.name && !o.Inbox.Room():
		return &mail.Busy{Cause: "this node's inbox is full", RetryAfter: retryWhenFull}
	case max(o.pending, len(o.settlement.settling)+len(o.settlement.noted)) >= maxLetters || o.pendingBytes+size > maxBytes || !o.budget.memoryFor(offer.Urgent, letters):
		return errOutboxFull
	}
	return nil
}

// noRoom is the refusal for a disk that has none.
func (l *limits) noRoom() error {
	if l.log.MakingRoom() {
		return errMakingRoom
	}
	return mail.ErrDiskFull
}

// backlogged reports whether the disk and the friends are too far behind for a further letter.
func (l *limits) backlogged(now time.Duration, urgent bool) bool {
	o := l.o
	bytes, wait := l.log.Copier.Backlog(now)
	if bytes+o.staging.bytes() >= maxBacklog {
		return true
	}
	if !urgent && l.log.Copier.SharedWait(bytes) >= flow.Patience { // their copies would keep earlier letters off the channel
		return o.calls.Len() >= fewCalls/2 || o.calls.Len() > 1 && wait >= flow.Patience/2
	}
	return !urgent && o.calls.Len() >= fewCalls && (bytes >= busyBacklog && wait >= flow.Patience || wait >= jammedWait && l.log.Copier.Jammed(now))
}

func (l *limits) admit(now time.Duration, offer *mail.Offer) error {
	switch {
	case offer.Batch[offer.To] != nil:
		return offer.Batch[offer.To]
	case l.backlogged(now, offer.Urgent):
		return errBacklog
	case !l.roomForKey(now, offer):
		return errKeysFull
	}
	if err := l.roomFor(offer); err != nil {
		return err
	}
	lookedUp := !l.o.roles.isRole(offer.To) // no offer to a role is held for its way
	if first, _ := l.o.roles.route(now, offer); first.to != offer.To {
		offer = new(*offer)
		offer.To = first.to
	}
	if q := l.o.queueOf(offer.To); q != nil {
		if err := l.admitTo(q, offer); err != nil {
			return err
		}
	} else if err := l.o.strangers.admit(now, offer); err != nil {
		return err
	}
	if !offer.Urgent {
		return cmp.Or(l.admitToWay(now, offer, lookedUp), l.admitToStage(now, offer))
	}
	if wait := l.urgent.Take(now, letter.Count(offer.Size()), urgentBurst, urgentGap); wait > 0 {
		return &mail.Busy{Cause: "this node has used up its allowance of urgent mail", RetryAfter: (wait + time.Second - 1).Truncate(time.Second)}
	}
	return nil
}

func (l *limits) admitTo(q *queue, offer *mail.Offer) error {
	to := string(offer.To)
	letters, bytes := q.inLine()
	lettersAside, bytesAside := q.letters-letters, q.bytes-bytes // the name has its part of what those leave
	switch {
	case letters+lettersAside/2 >= maxLettersToOne || bytes+bytesAside/4*3+offer.Size() > maxBytesToOne || !offer.Urgent && l.o.budget.hogs(q):
		return &mail.Busy{Cause: "too much mail is waiting for " + to, RetryAfter: retryWhenFull}
	case q.full && letters >= maxLettersToFull:
		return &mail.Busy{Cause: "the inbox of " + to + " is full", RetryAfter: retryWhenFull / 2}
	}
	return nil
}

// admitToPerson refuses an offer to one who has no room, or whom this very node lacks. In a batch, no room keeps out only later offers to her.
func (l *limits) admitToPerson(now time.Duration, offer *mail.Offer) error {
	if offer.Person == "" {
		return nil
	}
	address, q := identity.Name(offer.Person+"@")+offer.To, l.o.queueOf(offer.To)
	exists, full := true, false
	if offer.To == l.o.name {
		exists, full = l.o.Inbox.PlaceFor(now, offer.Fields)
	}
	if !exists {
		return mail.ErrNoSuchAddressee
	}
	if q != nil {
		s := q.yard.of(offer.Person)
		full = s != nil && s.letters >= mostAside
	}
	if !full && offer.Batch[address] == nil {
		return nil
	}
	busy := &mail.Busy{Cause: "the inbox of " + string(address) + " is full", RetryAfter: retryWhenFull}
	if offer.Batch != nil {
		offer.Batch[address] = busy
	}
	return personFull{busy}
}

// admitToStage refuses a body that would wait too long for the others to reach the node's friends.
func (l *limits) admitToStage(now time.Duration, offer *mail.Offer) error {
	f := l.log.Copier.Forecast(now, len(offer.Body))
	if !f.Sure || f.Wait < flow.Patience || offer.To == l.o.name {
		return nil
	}
	return &mail.Busy{Cause: errBacklog.Cause, RetryAfter: min(time.Minute, (f.Wait - flow.Patience + time.Second).Truncate(time.Second))}
}

// admitToWay takes a name with no known way for absent, if that has been looked up.
func (l *limits) admitToWay(now time.Duration, offer *mail.Offer, lookedUp bool) error {
	o := l.o
	q := o.queueOf(offer.To)
	limit, known := o.way(now, offer.To, q)
	if lookedUp && !known && o.strands(offer, q) {
		return &mail.Busy{Cause: "as much mail is waiting for names out of reach as a slow link could carry by this deadline", RetryAfter: retryWhenFull}
	}
	if !flow.Fits(&o.loaded, now, q.pathIfAny(), limit, offer.Size()) {
		flow.Refused(&o.loaded, now, q.pathIfAny())
		return errLoaded
	}
	if q == nil {
		return nil
	}
	if wait := q.path.Refuse(now, offer.Size(), o.SlowestLink); wait > 0 {
		return &mail.Busy{Cause: "as much mail is waiting for " + string(offer.To) + " as its path can soon carry", RetryAfter: wait}
	}
	return nil
}
