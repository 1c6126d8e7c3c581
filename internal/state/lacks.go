package state

import "harborline.example/voltmesh/internal/mail/mark"

// LackedSince returns the latest term whose catch-up may have left rows of a class missing, or 0. Any catch-up can for Local
// rows. For the others it takes one that was in doubt, as when the friends with their copies were given up.
func (s *Store) LackedSince(class Class) mark.Term {
	if class == Local && s.log.Import.CaughtUp() {
		return s.log.Term()
	}
	return s.log.Era()
}

// LackedBeforeLoss is what LackedSince gave for rows with copies before a half-open log's loss.
func (s *Store) LackedBeforeLoss() mark.Term { return s.log.Past.PublicEra() }
