package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A store of an early release does not say whose it is. Boots and terms have random bits, so a friend that holds a mark
// of one of the store's shows that it is this node's. Until then a catch-up neither adds to the store nor copies from it.

// unprovenCause is why a node stays closed on a store that no friend knows.
const unprovenCause = "no friend knows the mail in data/, which may be another node's, or very old. Move data/ away, or, if it is this node's after all, " +
	"make an empty file data-is-mine beside it. Then restart the node"

// Unproven reports whether the disk may still be another node's.
func (l *Log) Unproven() bool { return l.unproven }

// knownBy reports whether a friend's answer, or the term that it holds, names any of the disk's boots, or its term if that
// is not one that many nodes have.
func (s *findings) knownBy(answer *keeper.Message, held *term) bool {
	boots := map[uint32]bool{}
	for _, run := range slices.Concat(s.marks, s.state.term.kept) {
		boots[run.Boot] = !keeper.IsParcel(run.Mark)
	}
	for _, birth := range s.boots {
		boots[birth.parent] = birth.parent != 0
	}
	theirs := slices.Concat(held.kept, held.replaced, mark.Set{{Mark: answer.Highest}, {Mark: answer.Safe}})
	for _, h := range answer.Held {
		theirs = append(theirs, h.Run)
	}
	own := s.state.term
	return slices.ContainsFunc(theirs, func(run mark.Run) bool { return boots[run.Boot] }) ||
		own.id > doubtful && own.id != mark.FirstTerm(own.id.Generation()) && (own.id == held.id || own.id == held.era)
}
