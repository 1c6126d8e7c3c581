package floodmodel

import "harborline.example/voltmesh/internal/lab/explore"

// This smaller model has one name, of a token, a forward or a person. The owner issues it and revokes it, by name.
// A grant is one issue, with its own secret and its own tray.

const (
	revokedWorks   = "a grant works after it was revoked"
	freshIsOff     = "a grant that was issued since the last loss, and not revoked, does not work"
	keptIsOff      = "a whole node has turned off a grant that nobody revoked, though its terms are in order"
	wronglyRefused = "a letter is refused for a person whom the node has"
)

const maxChanges = 4

// A change is a record that issues the name or revokes it. Changes are named in the order in which they were made.
type change struct {
	revokes bool
	term    uint8
	follows set // the changes that its node knew of
}

type grantDisk struct{ changes, terms set }

type grantState struct {
	lineage
	changes [maxChanges]change
	made    uint8
	disk    grantDisk
	friends [2]grantDisk
	dark    set
	phase   phase
	losses  uint8
	fresh   set // the changes since the last loss
}

type grantRun struct {
	name            string
	changes, losses uint8
	without         rule
	failure         string
}

var grantRuns = []grantRun{
	{name: "ok/flood-grants", changes: 4, losses: 3},
	{"without/flood-grants-off", 2, 1, grantsOffWhileHalfOpen, revokedWorks},
	{"without/flood-revoke-unseen", 2, 1, revokeUnseen, revokedWorks},
	{"without/flood-revocation-wins", 2, 2, revocationWins, revokedWorks},
	{"without/flood-revocation-has-an-end", 2, 0, revocationHasAnEnd, freshIsOff},
	{"without/flood-persons-mail-waits", 1, 1, personsMailWaits, wronglyRefused},
}

type grantModel struct {
	grantRun
	stepper[grantState]
}

func (r grantRun) system(without rule) explore.System {
	r.without = without
	return explore.Space[grantState]{NewExpander: func() explore.Expander[grantState] {
		m := &grantModel{grantRun: r}
		m.after = m.judge
		return m.expand
	}}
}

func (m *grantModel) expand(s *grantState, visit func(explore.Step, *grantState, string)) (stuck string) {
	m.begin(s, visit)
	for f := range uint8(len(s.friends)) {
		if s.dark.has(f) {
			m.step(friendNames[f], "answers", noNumber, perhaps, func(s *grantState) {
				s.disk, s.dark = grantDisk{s.disk.changes | s.friends[f].changes, s.disk.terms | s.friends[f].terms}, s.dark&^only(f)
			})
		} else if s.phase != closed && s.made < m.changes {
			m.step(writers[f], "issues the name, in change", s.made, perhaps, func(s *grantState) { s.write(f, false) })
			m.step(writers[f], "revokes the name, in change", s.made, perhaps, func(s *grantState) { s.write(f, true) })
		}
	}
	switch {
	case s.phase != whole && s.dark == 0:
		m.step("D", "becomes whole, in term", s.now+1, due, func(s *grantState) { s.open(whole, right) })
	case s.phase == closed && s.dark != 0b11:
		for _, c := range s.clocks(s.disk.terms) {
			m.step("D", "opens half, in term %d"+c.String(), s.now+1, due, func(s *grantState) { s.open(halfOpen, c) })
		}
	}
	if s.phase != closed && s.losses < m.losses {
		m.step("D", "loses its disk", noNumber, perhaps, func(s *grantState) {
			s.disk, s.dark, s.phase, s.own, s.fresh = grantDisk{}, 0b11, closed, 0, 0
			s.losses++
		})
	}
	return ""
}

func (s *grantState) write(friend uint8, revokes bool) {
	s.changes[s.made] = change{revokes, s.now, s.disk.changes}
	s.disk.changes |= only(s.made)
	s.friends[friend].changes |= only(s.made)
	s.friends[friend].terms |= only(s.now)
	s.fresh |= only(s.made)
	s.made++
}

func (s *grantState) open(p phase, c clock) {
	s.begin(s.disk.terms, c, p == halfOpen)
	s.phase, s.disk.terms = p, s.disk.terms|only(s.now)
	for f := range (^s.dark & 0b11).each() {
		s.friends[f].terms |= s.disk.terms
	}
}

// hides reports whether a revocation ends a grant. It does unless the grant is provably later.
func (m *grantModel) hides(s *grantState, revocation, grant uint8) bool {
	r, g := &s.changes[revocation], &s.changes[grant]
	switch {
	case m.without == revocationHasAnEnd:
		return true
	case m.without == revokeUnseen:
		return r.follows.has(grant)
	case r.term == g.term:
		return grant < revocation
	case m.without == revocationWins:
		return s.terms[g.term].rank < s.terms[r.term].rank
	}
	return !s.terms[g.term].follows.has(r.term)
}

// working returns the grants that the node honours. One from before the loss may have been revoked at a dark friend.
func (m *grantModel) working(s *grantState) set {
	return s.disk.changes.where(func(g uint8) bool {
		hidden := s.disk.changes.where(func(r uint8) bool { return s.changes[r].revokes && m.hides(s, r, g) }) != 0
		trusted := s.phase == whole || s.own.has(s.changes[g].term) || s.phase == halfOpen && m.without == grantsOffWhileHalfOpen
		return !s.changes[g].revokes && !hidden && trusted
	})
}

func (m *grantModel) judge(s *grantState) {
	var standing set
	ordered := true
	for c := range s.made {
		if standing |= only(c); s.changes[c].revokes {
			standing = 0
		}
		for earlier := range c {
			ordered = ordered && !s.unordered(s.changes[c].term, s.changes[earlier].term)
		}
	}
	working := m.working(s)
	m.breaks(revokedWorks, !standing.covers(working))
	m.breaks(freshIsOff, ordered && !working.covers(standing&s.fresh))
	m.breaks(keptIsOff, ordered && s.phase == whole && !working.covers(standing))
	// A letter for the name is taken for a grant that works. With none, only a whole node can say that there is no such person.
	refuses := working == 0 && (s.phase == whole || s.phase == halfOpen && m.without == personsMailWaits)
	m.breaks(wronglyRefused, refuses && ordered && standing != 0)
}
