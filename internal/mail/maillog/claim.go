package maillog

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend's word alone does not close the log. It must show something that only this node's keys can have made: a sealed
// term, a sealed batch, or a signed mark. So each mark that a friend is given with no batch is signed. The signature
// follows the list of friends, which keepers of every release store and return as it is.

// proofPatience is how long a start waits for a batch that a friend claims to hold, besides the time on the link.
const proofPatience = 10 * time.Second

// signMark returns a list with a signed mark behind it. That ends in its length.
func (s *secrets) signMark(list string, m mark.Mark) string {
	b := m.Append(nil, mark.Mark{})
	b = binary.BigEndian.AppendUint64(b, s.MAC('m', b))
	return list + string(append(b, byte(len(b))))
}

// signedMark undoes signMark. If no genuine mark is there, it returns all as the list.
func (s *secrets) signedMark(signed string) (list string, m mark.Mark) {
	if end := len(signed) - 1; end >= 0 && int(signed[end]) <= end {
		list = signed[:end-int(signed[end])]
		if m = mark.Read(wire.NewReader([]byte(signed[len(list):])), mark.Mark{}); s.signMark(list, m) == signed {
			return list, m
		}
	}
	return signed, mark.Mark{}
}

// withSignature returns the messages for a request. They leave the friend able to prove its highest mark.
func (l *Log) withSignature(r *request, m *keeper.Message) []*keeper.Message {
	f := r.to
	dropsProof := m.Verb == keeper.Drop && r.highest.Less(m.Floor)
	if l.phase != open || !dropsProof && m.Verb != keeper.Mark && m.Verb != keeper.Refill && m.Verb != keeper.Friends {
		return []*keeper.Message{m}
	}
	signed := &keeper.Message{Verb: keeper.Friends, State: m.State}
	if signed.Friends = l.signMark(f.Friends, r.highest); m.Verb == keeper.Mark || m.Verb == keeper.Friends {
		return []*keeper.Message{signed}
	}
	return []*keeper.Message{signed, m}
}

// news reports whether a mark that a friend holds shows the log to be old.
func (l *Log) news(m mark.Mark) bool {
	t := &l.state.term
	return !keeper.IsParcel(m) && (l.lacks(m) || t.unseen(m))
}

// askForProof reports whether an answer lists a batch that is news. The answer then counts for nothing until that has come.
func (l *Log) askForProof(now time.Duration, f *friend, m *keeper.Message) bool {
	t := &l.state.term
	i := slices.IndexFunc(m.Held, func(h keeper.Holding) bool {
		return (l.news(h.End()) || t.hasUnseen(h.Run)) && !l.putsOff(f.name, h.Mark)
	})
	if i < 0 {
		f.putOff = slices.ContainsFunc(m.Held, func(h keeper.Holding) bool { return t.hasUnseen(h.Run) })
		return false
	}
	// The first that is news should do. It may not begin a batch, so all are asked for behind it.
	all, first := m.Held[i].Run, m.Held[i].Run
	first.Place += uint64(sort.Search(int(min(all.Last-all.Place, holdingPlaces)), func(n int) bool {
		return l.news(mark.Mark{Term: all.Term, Place: all.Place + uint64(n), Boot: all.Boot})
	}))
	first.Last = first.Place
	for _, run := range []mark.Run{first, all} {
		l.post(now, []*request{f.book(now, &request{Message: keeper.Message{Verb: keeper.Fetch, Run: run}})})
	}
	if f.claimedIn = &m.Life; !f.doubted {
		f.doubted, l.proofAt = true, max(l.proofAt, now+proofPatience+f.transit(largestBatch))
	}
	return true
}

// holdingPlaces is more than a true holding has.
const holdingPlaces = 1 << 30

// hearProof takes a batch that askForProof has asked for.
func (l *Log) hearProof(now time.Duration, f *friend, m *keeper.Message) {
	if _, err := l.openBatch(m); err == nil && l.news(m.Run.End()) {
		l.believe(now, f, *f.claimedIn, l.lacks(m.Run.End()))
		if l.phase == behind && !l.eraLacks(m.Run.End()) {
			l.sign, l.state.circumstances = sign{soundLacks: l.eraLacks}, l.state.circumstances|sound
		}
	}
}

// eraLacks reports whether a mark shows that the present era has lost something. The end of an earlier one says nothing
// against the node's disk.
func (l *Log) eraLacks(m mark.Mark) bool {
	return l.lacks(m) || m.Term >= l.Era() && l.state.term.unseen(m)
}

// knownIn reports whether the friend has already answered this boot, in that life. Only another process with the same key
// can then have given it a later mark or term.
func (f *friend) knownIn(life uint32) bool { return f.met && f.metIn == life }

// believe is for a friend that has proved, in that life, that it holds what the log lacks.
func (l *Log) believe(now time.Duration, f *friend, life uint32, later bool) {
	if later && f.knownIn(life) {
		l.stopAsClone(now, f)
	} else {
		l.close(now, string(f.name)+" holds mail that this node's disk lacks")
	}
}

// disbelieve strikes from an answer what nothing bears out.
func (l *Log) disbelieve(f *friend, m *keeper.Message) {
	if !f.doubted {
		l.host.Say(string(f.name) + " claims to know of mail that this node's disk lacks, and has no proof")
	}
	f.doubted, m.Term, m.Highest, m.Safe = true, 0, mark.Mark{}, mark.Mark{}
}
