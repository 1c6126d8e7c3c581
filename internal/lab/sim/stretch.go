package sim

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/node"
)

// A hop is a sampled piece's arrival at a station.
type hop struct {
	hopKey
	at    time.Duration
	port  *port // that it came by
	final bool
}

type hopKey struct {
	tag     uint64
	station *station
	hops    int
}

// sampledPaths is about how many paths are traced. Each costs a search of the graph.
const sampledPaths = 4096

// tagMask picks the sample: a piece is traced if its tag has none of the mask's bits.
func tagMask(rows int) uint64 { return 1<<bits.Len(uint(rows/sampledPaths)) - 1 }

func (s *station) tap(h node.Hop) {
	if p := s.net.play; p != nil && h.Tag&p.tagMask == 0 {
		s.shard.hops = append(s.shard.hops, hop{hopKey{h.Tag, s, h.Hops}, s.shard.now, s.portTo(h.From), h.Final})
	}
}

// stretch compares each traced path with the least delay that was possible when it began.
func (n *Network) stretch() []history.Stretch {
	// A detour can bring a second copy the same way. The first arrival counts; one station's are in order.
	arrivals := map[hopKey]hop{}
	var finals []hop
	for _, s := range n.shards {
		for _, h := range s.hops {
			if _, seen := arrivals[h.hopKey]; !seen {
				arrivals[h.hopKey] = h
				if h.final {
					finals = append(finals, h)
				}
			}
		}
	}
	slices.SortStableFunc(finals, func(a, b hop) int { return a.station.index - b.station.index })

	samples := make([]history.Stretch, len(finals))
	searchers := sync.Pool{New: func() any { return n.scenario.Paths() }}
	inParallel(n.options.Workers, len(finals), func(i int) {
		first, delay, whole := backtrack(finals[i], arrivals)
		if !whole {
			return
		}
		paths := searchers.Get().(*scenario.Paths)
		defer searchers.Put(paths)
		if least, ok := paths.LeastDelay(first.port.peer.index, finals[i].station.index, first.at-n.play.origin); ok {
			samples[i] = history.Stretch{Path: delay, Least: least}
		}
	})
	// A path that beats the least delay used a link that came up while it was under way.
	return slices.DeleteFunc(samples, func(s history.Stretch) bool { return s.Least == 0 || s.Path < s.Least })
}

// backtrack follows a path from its last hop to its first, and adds up its links' delays.
func backtrack(h hop, arrivals map[hopKey]hop) (first hop, delay time.Duration, whole bool) {
	for whole = true; whole; h, whole = arrivals[hopKey{h.tag, h.port.peer, h.hops - 1}] {
		if delay += h.port.link.Delay; h.hops == 1 {
			break
		}
	}
	return h, delay, whole
}
