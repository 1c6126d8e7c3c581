package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// The field of a stub's landmark ends just beyond the outer gate's anchors (see package field), so no far book has its page.
// It tells one of those, its warden, which nodes it has. The warden lists them as its wards, whatever their groups, and
// forwards their mail. No record crosses for that: the books have had them since before the cut, and only the others are fetched.
const (
	// Wards leave half of a roll to the members who have shown their records.
	mostWards = mostOnRoll / 2

	// A change waits this long for others, and a first list for the hellos of the whole stub.
	wardsGap = 800 * time.Millisecond
	// A warden may have lost its book with no word that came through.
	wardsAgainAfter = 2 * time.Minute
	// A stub whose landmark has gone so long with no warden's answer is heard everywhere, which needs none.
	wardlessFor = 20 * time.Second

	// A gate that restarts with its town hears a hamlet's landmark before the world's. It expects those for this long.
	expectedFor = 10 * time.Second
)

// A node's post is what its anchors need to know of its part in a stub. Hellos carry it.
type post uint8

const (
	outerGate post = 1 << iota // it asks whether the anchor takes wards
	insideStub
	oneRadio // times the very thin links by which it gets exits
)

func (v *view) post() post {
	if !v.inStub() {
		return post(wire.Bit(v.relay.Fields.IsOuterGate(), byte(outerGate)))
	}
	return insideStub | oneRadio*post(min(v.relay.Fields.Radios(), 2))
}

func (m message) withPost(p post) message {
	if p != 0 {
		m.later = []byte{laterPost: byte(p)}
	}
	return m
}

// reviewPost says hello again when the post has changed.
func (a *anchoring) reviewPost(now time.Duration) {
	if post := a.post(); post != a.posted {
		if a.posted = post; post != 0 {
			a.reconfirmAt, a.helloAt = now, min(a.helloAt, now)
		}
	}
}

// reviewWardship returns when to look again.
func (d *Directory) reviewWardship(now time.Duration) time.Duration {
	e := &d.election
	if filledAt := e.bootAt + expectedFor; now < filledAt && e.size > smallNetwork && len(d.landmarks) < int(e.size*highestRank(e.size)/2) && !d.inStub() {
		d.anchoring.nameWarden(int(e.size * highestRank(e.size)))
		return filledAt
	}
	d.anchoring.nameWarden(0)
	return wire.Never
}

// nameWarden keeps to the anchor that it has named, and else takes the nearest.
func (a *anchoring) nameWarden(expected int) {
	w := field.Wardship{Level: field.Floor + a.reach, Landmarks: expected}
	for _, c := range a.chosen {
		switch {
		case !a.inReach(c.id) || c.short:
		case c.wards == takesNoWards:
			w.Refused = true
		case c.wards == takesWards && (w.Warden == 0 || c.id == a.warden || w.Warden != a.warden && a.byDistance(c.id, w.Warden) < 0):
			w.Warden = c.id
		}
	}
	w.Refused = w.Refused && w.Warden == 0
	a.warden = w.Warden
	a.relay.Fields.SetWardship(w)
}

// wardTaking is what an anchor has answered to an outer gate.
type wardTaking uint8

const (
	notAsked wardTaking = iota
	asked
	takesWards
	takesNoWards
)

// hear takes an anchor's yes, which gives the hello's post back unless the anchor is too old to.
func (w wardTaking) hear(yes message) wardTaking {
	switch {
	case yes.field(laterPost) != 0:
		return takesWards
	case w == asked:
		return takesNoWards
	}
	return w
}

// A guardian is a stub's landmark, as far as it keeps its warden up to date. One message is under way at a time. Its number
// counts from 1, which replaces all that went before, and its body has the lines that have changed. The answer has the
// number, or 0 if the warden lacks the ones before.
type guardian struct {
	*book
	warden  wire.ID
	told    map[wire.ID]listing // as of the last answer
	telling []line              // the message that is under way
	number  uint64              // of that, or of the last
	tries   int

	dueAt, answeredAt time.Duration
	changedAt         time.Duration // or 0
	waitingSince      time.Duration // for a warden, or for its answer; or 0
	far               bool
}

// noteChange is for any that may concern the wards.
func (g *guardian) noteChange(now time.Duration) {
	if g.inStub() && g.changedAt == 0 {
		g.changedAt, g.book.dueAt = now, min(g.book.dueAt, now+wardsGap)
	}
}

func (g *guardian) beginAfresh(now time.Duration) {
	g.told, g.telling, g.number, g.tries, g.dueAt = map[wire.ID]listing{}, nil, 0, 0, now
}

// advance returns when to look again.
func (g *guardian) advance(now time.Duration) time.Duration {
	if !g.inStub() {
		*g = guardian{book: g.book}
	} else if g.answeredAt == 0 || !g.world.Regional {
		g.answeredAt, g.warden, g.waitingSince = now, 0, 0
		g.noteChange(now)
	}
	giveUpAt := g.reviewFar(now)
	if !g.world.Regional || g.world.Warden == 0 {
		return giveUpAt
	}
	if g.warden != g.world.Warden {
		g.warden = g.world.Warden
		g.beginAfresh(now)
	}
	if g.tries == 0 && g.changedAt != 0 {
		g.dueAt = min(g.dueAt, g.changedAt+wardsGap)
		if g.number == 0 {
			g.dueAt = g.changedAt + wardsGap
		}
	}
	if now >= g.dueAt {
		g.tell(now)
	}
	return min(g.dueAt, giveUpAt)
}

// reviewFar asks to be heard everywhere if no warden answers, or if the stub has several radios: current divides between
// those only where a field comes by both. It returns when to look again.
func (g *guardian) reviewFar(now time.Duration) (giveUpAt time.Duration) {
	if giveUpAt = wire.Never; g.world.Regional && !g.far {
		if g.tries > 0 || g.world.Warden == 0 {
			g.waitingSince = cmp.Or(g.waitingSince, now)
			giveUpAt = g.waitingSince + g.slowness(now) + wardlessFor
		} else {
			g.waitingSince = 0
		}
		radios := 0
		for id, m := range g.roll.members {
			if m.post >= oneRadio && g.serves(id) {
				radios += int(m.post / oneRadio)
			}
		}
		g.far = now >= giveUpAt || radios > 1
	}
	if g.relay.Fields.NeedFar(now, g.far); g.far {
		return wire.Never
	}
	return giveUpAt
}

func (g *guardian) tell(now time.Duration) {
	if g.tries == 0 {
		g.telling, g.changedAt = g.changes(), 0
		if again := g.answeredAt + wardsAgainAfter; len(g.telling) == 0 && (g.number == 0 || now < again) {
			g.dueAt = max(again, now+rollGap)
			return
		}
		g.number++
	}
	m := message{verb: verbWards, subject: g.relay.Landmark, number: g.number}
	if g.tries > 0 { // the first may well outrun the field
		m.later = []byte{laterShort: 1}
	}
	for _, l := range g.telling {
		m.body = l.append(m.body)
	}
	g.send(now, relay.Address{ID: g.warden}, m)
	g.dueAt, g.tries = now+g.slowness(now)+gatePatience<<min(g.tries, 2)+g.airtime(g.warden, 2*len(m.body)), g.tries+1
}

// changes are as many as fit a message. The page of before the cut lists many who are outside, so only those count who have said that they are not.
func (g *guardian) changes() (lines []line) {
	wanted := map[wire.ID]listing{}
	for id := range g.told {
		wanted[id] = 0
	}
	for id, m := range g.roll.members {
		if m.listed.present() && (m.post&insideStub != 0 || m.ward) {
			wanted[id] = m.listed
		}
	}
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		if wanted[id] != g.told[id] && len(lines) < mostBody/mostLineSize {
			lines = append(lines, lineOf(id, wanted[id]))
		}
	}
	return lines
}

func (g *guardian) hearWarded(now time.Duration, m message) {
	switch {
	case m.subject != g.warden || g.warden == 0:
		return
	case m.field(laterShort) != 0:
		g.far = g.far || g.tries > 0
	case m.number == 0 && (g.number > 1 || g.tries == 0):
		g.beginAfresh(now)
	case m.number == g.number && g.tries > 0:
		for _, l := range g.telling {
			if g.told[l.id()] = l.listing(); l.listing() == 0 {
				delete(g.told, l.id())
			}
		}
		g.tries, g.dueAt, g.answeredAt, g.waitingSince = 0, now+wardsGap, now, 0
	}
	g.book.dueAt = now
}
