package copies

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend's word alone does not close the log. It must show something that only this node's keys can have made: a sealed
// term, a sealed batch, or a signed mark. So each mark that a friend is given with no batch is signed. The signature
// follows the list of friends, which keepers of every release store and return as it is.

// proofPatience is how long a start waits for a batch that a friend claims to hold, besides the time on the link.
const proofPatience = 10 * time.Second

// signMark returns a list with a signed mark behind it. That ends in its length.
func (s *Secrets) signMark(list string, m mark.Mark) string {
	b := m.Append(nil, mark.Mark{})
	b = binary.BigEndian.AppendUint64(b, s.MAC('m', b))
	return list + string(append(b, byte(len(b))))
}

// signedMark undoes signMark. If no genuine mark is there, it returns all as the list.
func (s *Secrets) signedMark(signed string) (list string, m mark.Mark) {
	if end := len(signed) - 1; end >= 0 && int(signed[end]) <= end {
		list = signed[:end-int(signed[end])]
		if m = mark.Read(wire.NewReader([]byte(signed[len(list):])), mark.Mark{}); s.signMark(list, m) == signed {
			return list, m
		}
	}
	return signed, mark.Mark{}
}

// withSignature returns the messages for a request. They leave the friend able to prove its highest mark.
func (fs *Friends) withSignature(r *request, m *keeper.Message) []*keeper.Message {
	f := r.to
	dropsProof := (m.Verb == keeper.Drop || m.Verb == keeper.DropIn) && r.highest.Less(m.Floor)
	unreadable := len(m.Patches) > 0 && !f.signed // to v0.4, which an image from before this boot may have
	if !fs.stance.Working() && m.Verb == keeper.Friends {
		listed := *m
		listed.Friends = fs.secrets.withGist(m.Friends, fs.gist(m.Safe))
		return []*keeper.Message{&listed}
	}
	if !fs.stance.Working() || !dropsProof && !unreadable && m.Verb != keeper.Mark && m.Verb != keeper.Refill && m.Verb != keeper.Friends {
		return []*keeper.Message{m}
	}
	f.signed = f.signed || r.highest.Boot == fs.boot
	signed := &keeper.Message{Verb: keeper.Friends, State: m.State}
	list := fs.secrets.withGist(f.Friends, fs.gist(mark.Max(f.Safe, m.Safe)))
	if signed.Friends = fs.secrets.signMark(list, r.highest); m.Verb == keeper.Mark || m.Verb == keeper.Friends {
		return []*keeper.Message{signed}
	}
	return []*keeper.Message{signed, m}
}

// news reports whether a mark that a friend holds shows the log to be old.
func (g *Guard) news(m mark.Mark) bool {
	t := &g.state.Term
	return !keeper.IsParcel(m) && (g.lacks(m) || t.Unseen(m))
}

// askForProof reports whether an answer lists a batch that is news. The answer then counts for nothing until that has come.
func (g *Guard) askForProof(now time.Duration, f *friend, m *keeper.Message) bool {
	t := &g.state.Term
	i := slices.IndexFunc(m.Held, func(h keeper.Holding) bool {
		return (g.news(h.End()) || t.HasUnseen(h.Run)) && !g.putsOff(f.name, h.Mark)
	})
	if i < 0 {
		g.notePutOff(f, slices.ContainsFunc(m.Held, func(h keeper.Holding) bool { return t.HasUnseen(h.Run) }))
		return false
	}
	// The first that is news should do. It may not begin a batch, so all are asked for behind it.
	all, first := m.Held[i].Run, m.Held[i].Run
	first.Place += uint64(sort.Search(int(min(all.Last-all.Place, holdingPlaces)), func(n int) bool {
		return g.news(mark.Mark{Term: all.Term, Place: all.Place + uint64(n), Boot: all.Boot})
	}))
	first.Last = first.Place
	for _, run := range []mark.Run{first, all} {
		g.friends.post(now, []*request{f.book(now, &request{Message: keeper.Message{Verb: keeper.Fetch, Run: run}})})
	}
	if f.claimedIn = &m.Life; !f.doubted {
		f.doubted, g.proofAt = true, max(g.proofAt, now+proofPatience+f.transit(batch.Largest))
	}
	return true
}

// holdingPlaces is more than a true holding has.
const holdingPlaces = 1 << 30

// hearProof takes a batch that askForProof has asked for.
func (g *Guard) hearProof(now time.Duration, f *friend, m *keeper.Message) {
	if _, err := g.secrets.OpenBatch(m); err == nil && g.news(m.Run.End()) {
		g.believe(now, f, *f.claimedIn, g.lacks(m.Run.End()))
		if g.phase == behind && !g.eraLacks(m.Run.End()) {
			g.sign, g.state.Circumstances = sign{soundLacks: g.eraLacks}, g.state.Circumstances|local.Sound
		}
	}
}

// eraLacks reports whether a mark shows that the present era has lost something. The end of an earlier one says nothing
// against the node's disk.
func (g *Guard) eraLacks(m mark.Mark) bool {
	return g.lacks(m) || m.Term >= g.state.Term.Era && g.state.Term.Unseen(m)
}

// knownIn reports whether the friend has already answered this boot, in that life. Only another process with the same key
// can then have given it a later mark or term. An answer does not count while a write that it lists may yet reach the disk.
func (f *friend) knownIn(life uint32) bool { return f.met && f.metIn == life && !f.undecided }

// believe is for a friend that has proved, in that life, that it holds what the log lacks.
func (g *Guard) believe(now time.Duration, f *friend, life uint32, later bool) {
	if later && f.knownIn(life) {
		g.stopAsClone(now, f)
	} else {
		g.close(now, string(f.name)+" holds mail that this node's disk lacks")
	}
}

// disbelieve strikes from an answer what nothing bears out.
func (g *Guard) disbelieve(f *friend, m *keeper.Message) {
	if !f.doubted {
		g.host.Say(string(f.name) + " claims to know of mail that this node's disk lacks, and has no proof")
	}
	f.doubted, m.Term, m.Highest, m.Safe = true, 0, mark.Mark{}, mark.Mark{}
}
