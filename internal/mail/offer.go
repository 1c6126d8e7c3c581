package mail

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// Send offers a message. It calls done exactly once, perhaps before it returns.
// While the node is catching up, a few offers wait a moment for that to end.
func (b *Box) Send(now time.Duration, offer Offer, done func(Accepted, error)) {
	if len(b.lobby) < maxLobby && errors.Is(b.checkOffer(&offer), ErrCatchingUp) {
		b.lobby = append(b.lobby, earlyOffer{offer, now, done})
		return
	}
	b.accept(now, now, offer, done)
}

type earlyOffer struct {
	offer Offer
	at    time.Duration
	done  func(Accepted, error)
}

// runLobby answers the offers that need wait no longer, and returns when the next runs out of patience.
func (b *Box) runLobby(now time.Duration) (next time.Duration) {
	for ; len(b.lobby) > 0; b.lobby = b.lobby[1:] {
		o := b.lobby[0]
		if b.phase != open && now < o.at+lobbyPatience {
			return o.at + lobbyPatience
		}
		b.accept(now, o.at, o.offer, o.done)
	}
	b.lobby = nil
	return wire.Never
}

func (b *Box) accept(now, offeredAt time.Duration, offer Offer, done func(Accepted, error)) {
	var rep tag
	answer := func(id position, err error) {
		if err != nil {
			b.status.Refused++
			done(Accepted{}, err)
		} else {
			done(Accepted{messageID(b.name, id, rep), b.store.Copies()}, nil)
		}
	}
	if err := b.checkOffer(&offer); err != nil {
		answer(position{}, err)
		return
	}
	rep = b.newTag(&offer)
	if id, same, found := b.findRepeat(rep); found {
		if l := b.letters[id]; !same {
			answer(id, ErrKeyReused)
		} else if l != nil && l.ready && !l.decided && !b.atKeepers(l) { // which the answer counts
			b.store.Put(id.key(letterKeys), b.store.Get(id.key(letterKeys)))
			b.await(now, &b.requests, func(_ time.Duration, err error) {
				if err != nil { // it was accepted all the same
					done(Accepted{messageID(b.name, id, rep), 1}, nil)
				} else {
					answer(id, nil)
				}
			})
		} else if l == nil || l.ready {
			answer(id, nil)
		} else {
			b.awaitLetter(l, func(_ time.Duration, err error) { answer(id, err) })
		}
		return
	}
	if err := b.checkRoom(now, &offer); err != nil {
		answer(position{}, err)
		return
	}
	b.serial++
	l := &letter{
		id: position{b.self.boot, b.serial}, note: note{to: offer.To, tag: rep}, size: rep.size() + len(offer.Body),
		doubtful: rep.keyed() && (!b.history.Final || !b.history.Complete || offer.To == b.name && b.shownToSelf(rep)),
		due:      offeredAt + offer.Deadline, lifetime: offer.Deadline, urgent: offer.Urgent, clock: b.clock(now, b.self.boot),
	}
	l.unvouched = l.doubtful && !b.clientsAgree()
	p := b.peer(offer.To)
	if l.urgent {
		b.hurry(now, p)
	}
	p.number++
	l.number = p.number
	p.chargeRecovered()
	b.enqueue(now, l).charge(l)
	l.wall = uint64(b.host.Wall().UnixMilli() + 1)
	b.store.Put(l.id.key(letterKeys), l.encode(offer.Body))
	b.indexRepeat(l.id, rep)
	if told, _ := b.toldFate(l); l.to == b.name && told != expired {
		b.takeAtOnce(now, l, offer.Body)
	}
	l.ticket = b.store.Ticket()
	b.awaitLetter(l, func(now time.Duration, err error) {
		if err != nil {
			b.withdraw(l)
		} else {
			b.status.Accepted++
			l.ready = true
			b.expectTold(l)
			b.deadlines.set(l, min(now+linger, l.due))
			b.dispatch(p)
		}
		answer(l.id, err)
	})
	if b.talksTo(p.name) && !p.armed() && b.takeTurn(now, p) {
		b.locate(now, p) // the look-up runs while the disks sync
	}
}

// atKeepers reports whether the present keepers surely have a letter. Its first offer may have died before any had it,
// or been accepted with none in reach, and old facts reach a new keeper last.
func (b *Box) atKeepers(l *letter) bool {
	return b.store.Covered() || !l.recovered && (b.store.Copies() == 1 || b.store.CopiesWhole() && l.ticket <= b.store.Kept())
}

func (b *Box) awaitLetter(l *letter, run func(time.Duration, error)) {
	i, _ := slices.BinarySearchFunc(b.requests, l.ticket+1, func(w waiter, t keeper.Ticket) int { return cmp.Compare(w.ticket, t) })
	b.requests = slices.Insert(b.requests, i, waiter{ticket: l.ticket, run: run})
}

func (b *Box) checkOffer(o *Offer) error {
	o.Deadline = cmp.Or(o.Deadline, DefaultDeadline)
	name, err := identity.ParseName(string(o.To))
	switch o.To = name; {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrBadOffer, err)
	case len(o.Body) > MaxBody:
		return ErrTooLarge
	case o.Deadline < MinDeadline || o.Deadline > MaxDeadline:
		return fmt.Errorf("%w: the deadline is %s, and must be from 1 s to 7 days", ErrBadOffer, o.Deadline)
	case len(o.IdempotencyKey) > MaxIdempotencyKey:
		return fmt.Errorf("%w: the idempotency key is longer than %d bytes", ErrBadOffer, MaxIdempotencyKey)
	case b.phase == open:
		return nil
	case b.store.Failing():
		return ErrDiskFull
	}
	return ErrCatchingUp
}

func (o *Offer) weight() int { return len(o.Body) + messageOverhead }

func (b *Box) checkRoom(now time.Duration, o *Offer) error {
	p, backlog := b.peers[o.To], offerBacklog
	if p == nil || p.letters < shortQueue || o.To == b.name { // a letter to oneself is written twice at once
		backlog = quietBacklog
	}
	switch {
	case b.store.Failing():
		return ErrDiskFull
	// A flood of incoming mail fills the backlog too, and must not keep its victim from sending.
	case b.store.Backlog() >= backlog && len(b.requests) >= fewRequests && !o.Urgent, b.store.Backlog() >= fewOffersBacklog:
		return &Busy{"the disk and the keepers are behind", time.Second}
	case len(b.letters) >= maxLetters || b.letterBytes+o.weight() > maxOutboxBytes:
		return &Busy{"the outbox is full", slowProbe}
	}
	if p != nil {
		if err := b.checkPeer(now, p, o); err != nil {
			return err
		}
	}
	if o.Urgent {
		return b.allowUrgent(now, o)
	}
	return b.checkCrowd(now, o.To)
}
