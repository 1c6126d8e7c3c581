package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Anyone can record a dial and send it again, and a router with no clock cannot date it. So each dial names its
// sender's run (a random number, new at each boot) and counts itself within that run, and is heeded once. Each run has its
// own handshake, so the dials of an earlier one displace nothing, even at an end that has forgotten them.
//
// A stamp under a key that only the two friends have covers each dial and answer. So a forgery or a replay costs one
// hash and gets no reply, and only the friend can cause a public-key step.
const (
	stampSize = 8
	mostRuns  = 1024 // years of daily power cuts
)

// A caller is one run of the friend, as far as it has dialled.
type caller struct {
	overlap overlap
	run     uint32
	counts  window
	skipped bool     // one of its dials has been lost since a session last opened
	message []byte   // the latest Noise message that passed its check
	answer  []byte   // to that message, until a session opens
	offered *session // likewise
}

// A stamper makes and checks the stamps between this node and one key of a friend.
type stamper struct {
	own    *identity.Keys
	theirs identity.ExchangeKey
	shared []byte // the secret of the two keys
	key    []byte
}

func (s *Set) stamperFor(theirs identity.ExchangeKey) stamper {
	return stamper{own: &s.self.Keys, theirs: theirs}
}

// stamp returns the stamp of those bytes, or nil if the friend's key is no usable point.
func (s *stamper) stamp(parts ...[]byte) []byte {
	if s.key == nil {
		shared, err := s.own.Shared(s.theirs)
		if err != nil {
			return nil
		}
		s.shared, s.key = shared, mac(shared, []byte("voltmesh link stamps"))
	}
	return mac(s.key, parts...)[:stampSize]
}

func mac(key []byte, parts ...[]byte) []byte {
	h := hmac.New(sha256.New, key)
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}

// stamped reports whether a packet ends in the stamp of all before that, and of the context.
func (s *stamper) stamped(packet, context []byte) bool {
	end := len(packet) - stampSize
	return hmac.Equal(packet[end:], s.stamp(packet[:end], context))
}

// callers count the dials of each run. They outlive sessions.
type callers struct{ runs []*caller }

// hear counts a genuine dial. It returns its run and its count, and whether it is new.
func (c *callers) hear(dial []byte, random *rand.Rand) (from *caller, count uint32, isNew bool) {
	r := wire.NewReader(dial[1+wire.IDSize:])
	from, count = c.find(r.Uint32(), random), r.Uint32()
	from.skipped = from.skipped || count > from.counts.newest+1
	return from, count, from.counts.add(count)
}

// find returns a run, or makes room for it. No order of replays can aim at the one that is forgotten.
func (c *callers) find(run uint32, random *rand.Rand) *caller {
	if i := slices.IndexFunc(c.runs, func(known *caller) bool { return known.run == run }); i >= 0 {
		return c.runs[i]
	}
	fresh := &caller{run: run}
	if len(c.runs) < mostRuns {
		c.runs = append(c.runs, fresh)
	} else {
		c.runs[random.IntN(mostRuns)] = fresh
	}
	return fresh
}

// offered is the session with that index that an answer has offered, or nil.
func (c *callers) offered(index uint16) *session {
	for _, known := range c.runs {
		if known.offered != nil && known.offered.index == index {
			return known.offered
		}
	}
	return nil
}

// opened ends all offers. The session may be that of a dead run, whose packet came late. A run whose offer was not
// taken goes on dialling with the same message, so that must be checked and answered anew.
func (c *callers) opened(taken *session) {
	for _, known := range c.runs {
		if known.offered != nil && known.offered != taken {
			known.message = nil
		}
		known.answer, known.offered, known.skipped = nil, nil, false
	}
}
