package floodmodel

import "testing"

// No rules let two half-open nodes write to each other. In one history an earlier letter was delivered and is unread, and
// only dark friends know of it. In the other there was none. Whatever takes the new letter in the second takes it in the first.
func TestLimitTwoHalfOpenNodes(t *testing.T) {
	m := (&run{letters: 2, friends: 2, readers: oneSteady, faults: bothEnds, without: halfOpenClaimsNothing}).model()
	flood := []string{"S loses its disk, and opens half in term 1", "D loses its disk", "D's friend F answers", "D opens half, in term 1"}
	written, _ := m.play(m.start(), "S accepts letter 0", "S sends letter 0 for era 0", "D, with a copy at G, takes letter 0", "S hears that letter 0 is delivered")
	written, _ = m.play(written, flood...)
	quiet, _ := m.play(m.start(), flood...)

	type view struct {
		letters set
		sender  sender
		terms   lineage
		disk    records
		friend  friend
		readers [maxReaders]reader
	}
	inReach := func(s *state) view { return view{s.inLog(0), s.senders[0], s.lineage, s.disk, s.friends[0], s.readers} }
	if a, b := inReach(&written), inReach(&quiet); a != b {
		t.Fatalf("the histories can be told apart:\n%+v\n%+v", a, b)
	}

	read, _ := m.play(written, "S accepts letter 1", "S sends letter 1 for era 1", "D, with a copy at F, takes letter 1", "reader A gets letter 1", "D's friend G answers")
	if _, broken := m.play(read, "D becomes whole, in term 2", "reader A gets letter 0"); broken != outOfOrder {
		t.Errorf("showing the earlier letter gives %q", broken)
	}
	read.disk.closed = only(0)
	if _, broken := m.play(read, "D becomes whole, in term 2"); broken != deliveredGone {
		t.Errorf("hiding it gives %q", broken)
	}
}
