package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
)

// copying returns the copier that is at work.
func (g *Guard) copying() *Copier {
	if g.catchUp != nil && (g.catchUp.stage != asking || g.catchUp.lodging) {
		return &g.catchUp.copier
	}
	return g.copier
}

func (g *Guard) added(now time.Duration, f *friend) {
	f.givenUp = slices.Contains(g.state.GivenUp, f.name)
	g.chooseAgain(now)
}

func (g *Guard) renewed(now time.Duration, f *friend) {
	if g.catchUp != nil && g.catchUp.lose(f) {
		g.chooseAgain(now)
	}
}

func (g *Guard) hear(now time.Duration, f *friend, m keeper.Message) {
	switch {
	case f.claimedIn != nil:
		if m.Verb == keeper.Batch {
			g.hearProof(now, f, &m)
		}
	case m.Verb == keeper.Fetch:
		f.sendWhole(m.Run)
	case m.Verb == keeper.Answer && !f.answered:
		g.hearAnswer(now, f, &m)
	case m.Verb == keeper.Batch && g.catchUp != nil && g.catchUp.wants(f, m.Run):
		g.hearBatch(now, f, &m)
	case m.Verb == keeper.Batch && g.catchUp == nil && f.peeks(m.Run):
		f.hearParcel(&m)
	}
}

// chooseAgain is for a change that a catch-up must take into account.
func (g *Guard) chooseAgain(now time.Duration) {
	if g.friends.dirty = true; g.catchUp != nil && g.catchUp.again() {
		g.friends.renewAll(now)
	}
}

// hearAnswer goes by the answer, and not by what the friend said before.
func (g *Guard) hearAnswer(now time.Duration, f *friend, m *keeper.Message) {
	if f.givenUp && !g.reprieve(f) {
		return
	}
	held, err := g.secrets.openTerm(m.Term, m.Sealed)
	var signed mark.Mark
	m.Friends, signed = g.secrets.signedMark(m.Friends)
	list, gist := g.secrets.cutGist(m.Friends)
	g.hearGist(gist)
	m.Friends, m.Highest = list, mark.Max(m.Highest, m.Safe)
	contradicts := !g.CatchingUp() && (m.Term > g.row.Head.Term || g.lacks(m.Highest))
	switch {
	case g.contradictsHalf(&held, m.Highest, signed):
		g.believe(now, f, m.Life, true)
		return
	case contradicts && max(m.Term, m.Highest.Term) > g.row.Head.Term && g.state.Term.Overrules(f.name, &held):
		if held.ID > g.row.Head.Term && !f.knownIn(m.Life) { // its term is void, but its mail is not
			g.believe(now, f, m.Life, false)
		} else {
			f.stream.Write((&keeper.Message{Verb: keeper.Erase}).Encode()) // that ends the session
		}
		return
	case contradicts && (held.ID > g.row.Head.Term || g.lacks(signed)):
		g.believe(now, f, m.Life, true)
		return
	case g.CatchingUp() && held.ID > max(g.friends.topTerm, g.state.Term.ID) && f.knownIn(m.Life): // the other copy has caught up too
		g.stopAsClone(now, f)
		return
	case !g.CatchingUp() && g.askForProof(now, f, m):
		return
	case !g.CatchingUp() && g.secrets.departed(m.Friends):
		g.closeForDepartures(now, f)
		return
	case contradicts:
		g.disbelieve(f, m)
	case f.dropped && g.catchUp != nil && g.catchUp.stage != agreed:
		f.dropped = false
		g.chooseAgain(now)
		g.friends.renew(now, f)
		return
	}
	vague := !f.met && m.Steady && f.readVaguely(now)
	f.undecided = len(m.Unsynced) > 0 && !f.knownIn(m.Life)
	g.friends.noteAnswer(now, f, m)
	if c := g.catchUp; c != nil {
		if g.ranSince(m) && g.doubtCopy(now) {
			return
		}
		if g.barUnlessCarried(f, m, c.heldBy(f, m, held), err == nil); g.HalfOpen() {
			g.hearHalf(f, m)
		}
		g.noteSighting(now, f, m)
		if !g.hearForCatchUp(f, m, held, err == nil) {
			g.chooseAgain(now)
		} else if c.stage == asking && (!f.caller || g.state.Began(local.Restored)) { // else its list may name friends that are long gone
			g.friends.askListed(now, c, m.Friends, m.Highest)
		}
		if vague && c.stage == asking { // it is not asked through the mesh once the log is open
			g.friends.renew(now, f)
		}
		return
	}
	g.copier.hear(f, m)
}

// hearForCatchUp reports whether any choice still stands.
func (g *Guard) hearForCatchUp(f *friend, m *keeper.Message, held past.Term, genuine bool) bool {
	c := g.catchUp
	g.noteParting(f, m)
	g.passTrimmed(m)
	c.Blind = c.Blind || g.secrets.departed(m.Friends)
	g.unproven = g.unproven && !c.Found.KnownBy(m, &held, &c.own.Term)
	stands := c.hear(f, m, held, genuine)
	g.copyIsLatest = g.copyIsLatest || c.copied && c.reminded
	return stands
}

func (g *Guard) hearBatch(now time.Duration, f *friend, m *keeper.Message) {
	b := &batch.Batch{Run: m.Run, Came: true}
	body, err := g.secrets.OpenBatch(m)
	if err != nil {
		g.catchUp.damaged(f)
		return
	}
	if f.sent(m.Run); g.ownsHalf() && g.state.Term.Own(b.Term) && !g.catchUp.Found.Marks.Has(b.Mark) {
		g.close(now, string(f.name)+" holds mail that this node's disk lacks")
		return
	}
	if c := g.catchUp; c.onlyReads(f, b) {
		b.Body = body
		c.read.Add(b.Run)
		c.unheard = append(c.unheard, b)
		return
	}
	body = b.WithLocal(body, func(m mark.Mark) []byte { return g.catchUp.Found.Local(m, g.bodyOfFound) })
	if g.catchUp.Found.Add(b, body, true) {
		b.Body = body
		g.disk.Add(b)
	}
}
