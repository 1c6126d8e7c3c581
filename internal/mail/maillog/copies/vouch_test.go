package copies

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/stream"
)

// noted writes the note of a letter, and returns it after its first sync.
func (s *copyScript) noted(way Way) *batch.Batch {
	b := s.write(smallBatch)
	s.Written, s.Places[batch.Durable] = b.Last, b.Last-1
	s.Expedite(batch.Span{First: b.Mark, Last: b.End()}, way)
	return b
}

func TestANoteIsVouchedForOnceItIsDurableAndAFriendHasTheQuestion(t *testing.T) {
	s := newCopyScript(t)
	s.Copier.friends = &Friends{stance: &stance{phase: open}}
	a, b := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000)
	a.terse = true
	note := s.noted(OnceVouched)
	s.step(0, "a:1")
	r := a.requests[0]
	r.end = a.stream.Write([]byte("note"))
	a.askToVouch(r)
	hears := func(upTo uint64, durable bool, want bool) {
		t.Helper()
		if s.Places[batch.Durable] = 0; durable {
			s.Places[batch.Durable] = note.Last
		}
		if a.stream.Receive(s.now, stream.Segment{Ack: upTo}); s.Vouched(note.Mark) != want {
			t.Errorf("with %d bytes at the friend, and the second sync done: %t, it is vouched for: %t", upTo, durable, !want)
		}
	}
	a.stream.Next()
	hears(r.end, true, false)
	hears(a.pledge.askedBy, false, false)
	hears(a.pledge.askedBy, true, true)

	// The friend may restart, and forget that it has vouched. It must then go on admitting that.
	b.unsteady = true
	if s.steadyFriends(s.now); !b.unsteady {
		t.Error("a friend was called steady while the note had no copy")
	}
	s.stored(r)
	a.requests = nil
	s.step(0, "")
	if s.steadyFriends(s.now); b.unsteady {
		t.Error("a friend is still not steady")
	}
	s.step(secondRest, "b:1")
}

func TestANoteForAnEscortIsNotCopiedBeforeItIsDurable(t *testing.T) {
	s := newCopyScript(t)
	s.befriend("a", ms, 1000)
	note := s.noted(ByEscort)
	s.step(0, "")
	s.Places[batch.Durable] = note.Last
	s.step(0, "a:1")
}

func TestANoteGoesToASecondFriendSoonIfTheFirstIsSilent(t *testing.T) {
	s := newCopyScript(t)
	s.befriend("a", 10*ms, 100_000).terse = true
	s.befriend("b", 20*ms, 100_000)
	s.noted(OnceVouched)
	s.step(0, "a:1")
	s.step(15*ms, "")
	s.step(15*ms, "b:1")
}
