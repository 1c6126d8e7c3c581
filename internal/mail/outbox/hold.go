package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// held are the offers that wait for a look-up, for word of a load, or for the Author.
type held struct {
	component
	byName map[identity.Name][]heldOffer
	names  []identity.Name // in the order of their first offers; some may have been released
	offers int
}

type heldOffer struct {
	offer     mail.Offer
	offeredAt time.Duration
	done      func(mail.Accepted, error)

	until    time.Duration
	burst    bool // a look-up ends its wait only if the way is not thin
	unproven bool // it waits only while its path is that
	behind   bool // it waits for as long as the Author is Storing
}

func (hs *held) take(name identity.Name) []heldOffer {
	waiting := hs.byName[name]
	delete(hs.byName, name)
	hs.offers -= len(waiting)
	return waiting
}

// hold takes an offer whose answer depends on a way that is not yet known, and those that follow it to the same name.
func (hs *held) hold(now time.Duration, h heldOffer) bool {
	o := hs.o
	hs.answerRival(now, &h.offer)
	to, waiting := h.offer.To, hs.byName[h.offer.To]
	if o.roles.isRole(to) { // its letter may take any of several ways
		hs.answer(now, to)
		return false
	}
	if h.behind = o.author.Storing(to); h.behind {
		h.burst, h.unproven = false, false
	} else if len(waiting) == 0 {
		if h.burst = h.until != 0 || !hs.dependsOnWay(now, &h.offer); h.burst && !hs.outruns(now, &h.offer) {
			if h.unproven = hs.unproven(now, &h.offer); !h.unproven {
				return false
			}
		}
	}
	if h.until = now + longestHold; o.catalog.withKey(o.tagger.Tag(&h.offer).Key()) != nil {
		return false
	}
	if h.offer.Urgent && !h.behind || hs.offers >= mostHeld || h.behind && hs.offers >= mostBehind {
		hs.answer(now, to)
		return false
	}
	if len(waiting) == 0 {
		if hs.names = append(hs.names, to); !h.behind {
			o.Office.Hurry(now, to)
		}
	}
	if hs.byName == nil {
		hs.byName = map[identity.Name][]heldOffer{}
	}
	hs.byName[to], hs.offers = append(waiting, h), hs.offers+1
	return true
}

// answerRival ends the hold on an offer to another name that has the same key, since the first to come gets the key.
func (hs *held) answerRival(now time.Duration, offer *mail.Offer) {
	rival := func(h heldOffer) bool { return h.offer.IdempotencyKey == offer.IdempotencyKey }
	for _, name := range hs.names {
		if offer.IdempotencyKey != "" && name != offer.To && slices.ContainsFunc(hs.byName[name], rival) {
			hs.answer(now, name)
		}
	}
}

// behindAuthor returns the name of the offer with that id if it waits for the Author, and else "".
func (hs *held) behindAuthor(id string) identity.Name {
	asked := func(h heldOffer) bool { return h.behind && h.offer.IdempotencyKey != "" && hs.o.IDOf(&h.offer) == id }
	for _, name := range hs.names {
		if slices.ContainsFunc(hs.byName[name], asked) {
			return name
		}
	}
	return ""
}

// answerAsked ends a long hold on the offer with that id, which would else seem never to have been made.
func (hs *held) answerAsked(now time.Duration, id string) {
	o := hs.o
	hs.answer(now, hs.behindAuthor(id))
	if i := slices.IndexFunc(o.staging.offers, func(s *stagedOffer) bool { return s.tag.Keyed() && o.id(&message{tag: s.tag}) == id }); i >= 0 {
		o.staging.writeTo(now, o.staging.offers[i].offer.To)
		o.Wake()
	}
}

// dependsOnWay reports whether the offer would be refused if its way turned out to be the tightest. It starts the look-up.
func (hs *held) dependsOnWay(now time.Duration, offer *mail.Offer) bool {
	o := hs.o
	tightest := o.Office.Tightest()
	q, size := o.queueOf(offer.To), offer.Size()
	strands := o.strands(offer, q)
	if offer.Urgent || tightest == (field.Limit{}) && !strands {
		return false
	}
	limit, known := o.way(now, offer.To, q)
	if known || q != nil && q.misses >= missingAfter || !strands && (limit == (field.Limit{}) ||
		flow.Fits(&o.loaded, now, q.pathIfAny(), tightest, size) && (q == nil || q.path.Refuse(now, size, o.SlowestLink) == 0)) {
		return false
	}
	_, found := o.Office.Locate(now, offer.To)
	return !found
}

func (hs *held) outruns(now time.Duration, offer *mail.Offer) bool {
	q := hs.o.queueOf(offer.To)
	if q == nil || offer.Urgent || hs.o.Office.Tightest().Thin == 0 {
		return false
	}
	hs.o.way(now, offer.To, q)
	return q.path.Outruns(now, offer.Size())
}

// unproven reports whether an offer's path, or the node's own links, have yet to show that they can carry what is waiting.
func (hs *held) unproven(now time.Duration, offer *mail.Offer) bool {
	q, copying := hs.o.queueOf(offer.To), hs.log.Copier.Forecast(now, len(offer.Body))
	return !copying.Sure && copying.Wait >= longestHold/2 || q != nil && q.path.Unproven(now, offer.Size(), hs.o.SlowestLink)
}

// found ends the wait for a name's look-up.
func (hs *held) found(now time.Duration, name identity.Name) {
	waiting := hs.byName[name]
	if len(waiting) == 0 {
		return
	}
	if limit, _ := hs.o.way(now, name, hs.o.queueOf(name)); waiting[0].burst && limit.Thin > 0 {
		return
	}
	hs.names = slices.DeleteFunc(hs.names, func(other identity.Name) bool { return other == name })
	for _, h := range hs.take(name) {
		if !hs.hold(now, h) {
			hs.o.intake.send(now, &h)
		}
	}
}

func (hs *held) answer(now time.Duration, name identity.Name) {
	for _, h := range hs.take(name) {
		hs.o.intake.send(now, &h)
	}
}

// over reports whether what an offer waits for has come, where nothing calls found.
func (hs *held) over(now time.Duration, h *heldOffer) bool {
	switch {
	case h.behind:
		return now >= h.until || !hs.o.author.Storing(h.offer.To)
	case h.unproven:
		return !hs.unproven(now, &h.offer)
	}
	return !h.burst && hs.o.Office.Absent(h.offer.To)
}

// advance answers the offers that have waited long enough, and returns when more will have.
func (hs *held) advance(now time.Duration) (next time.Duration) {
	for _, name := range slices.Clone(hs.names) {
		if waiting := hs.byName[name]; len(waiting) > 0 && hs.over(now, &waiting[0]) {
			hs.found(now, name)
		}
	}
	for ; len(hs.names) > 0; hs.names = hs.names[1:] {
		name := hs.names[0]
		if waiting := hs.byName[name]; len(waiting) > 0 && now < waiting[0].until {
			return waiting[0].until
		}
		hs.answer(now, name)
	}
	return wire.Never
}

// refuseAll is for an Outbox that is closing.
func (hs *held) refuseAll() {
	for _, name := range hs.names {
		for _, h := range hs.byName[name] {
			h.done(mail.Accepted{}, errLoaded)
		}
		delete(hs.byName, name)
	}
}
