package conversation

import "harborline.example/voltmesh/internal/mail"

// A friend that was given up can bring notes that an erasure has not seen. So each line's note names the term in which it
// was made, and an erasure takes those of all earlier terms. Their messages had been sent or read by then.

// ofTerms stands for the run in an extent whose numbers are terms.
const ofTerms = 0

func (b *Book) currentTerm() (uint64, error) {
	term, known := b.mailbox.TermOfRun(0)
	if !known {
		return 0, mail.ErrCatchingUp
	}
	return term, nil
}

func termsBefore(term uint64, with string) []extent {
	if term == 0 {
		return nil
	}
	return []extent{{strandOf(ofTerms, with), span{0, term - 1}}}
}

// tookUnseen is false for the lines of a file or of the inbox, which may be unread.
func (e *erasures) tookUnseen(l line) bool {
	return l.fromNote && l.With != "" && e.extents.cover(extent{strandOf(ofTerms, l.With), span{l.NotedIn, l.NotedIn}})
}
