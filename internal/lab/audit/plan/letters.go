package plan

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
	"harborline.example/voltmesh/internal/lab/draw"
)

const (
	busyShare  = 0.16
	floodTimes = 3 // what the flooded name's links carry
	week       = 7 * 24 * 3600
)

// letter adds a letter with a body of about 200 bytes, or now and then of up to 64 KiB. The pointer is good until
// the next one.
func (p *planner) letter(at float64, from, to string) *record.Letter {
	size := record.MinSize + int(min(1500, 180*p.LogNormal(0, 0.7)))
	switch p.IntN(200) {
	case 0:
		size = 64 << 10
	case 1, 2:
		size = 2000 + p.IntN(14_000)
	}
	p.Letters = append(p.Letters, record.Letter{
		At: seconds(max(0, at)), From: from, To: to, Size: size, Keyed: p.IntN(5) > 0,
		Deadline: seconds(draw.OneOf(p, 1.0, 3, 10, 20, 45, 45, 120, 120, 3600, week)),
	})
	return &p.Letters[len(p.Letters)-1]
}

// inBatches has every offer go through /v1/batch, and gives each letter up to three more on its terms, mostly to its name.
func (p *planner) inBatches() {
	p.Batched = true
	for _, first := range p.Letters {
		for more := p.IntN(4); more > 0 && !first.Flood; more-- {
			l := p.letter(0, first.From, draw.OneOf(p, first.To, first.To, draw.OneOf(p, p.nodes...)))
			l.At, l.Deadline = first.At, first.Deadline
		}
	}
}

// markUrgent makes one short letter in eight urgent, which keeps each sender well under the limit for those.
func (p *planner) markUrgent() {
	for i := range p.Letters {
		p.Letters[i].Urgent = p.Letters[i].Size <= 800 && p.IntN(8) == 0
	}
}

// markCancels cancels one letter in 20 of those that are not repeated or of the flood, from at once to much later.
func (p *planner) markCancels() {
	for i, l := range p.Letters {
		if len(l.Repeats) == 0 && !l.Flood && p.IntN(20) == 0 {
			p.Letters[i].CancelAfter = seconds(draw.OneOf(p, 0.001, 0.03, 2, 15))
		}
	}
}

// load is letters to the busy name, to each sender's two contacts, and to strangers. One in ten is repeated later.
func (p *planner) load(rate float64) {
	contacts := map[string][]string{}
	for _, node := range p.nodes {
		contacts[node] = []string{draw.OneOf(p, p.nodes...), draw.OneOf(p, p.nodes...)}
	}
	for at := 0.0; at < lastLetter; at += p.ExpFloat64() / rate {
		from, to := draw.OneOf(p, p.nodes...), p.Busy
		if p.Float64() > busyShare {
			to = draw.OneOf(p, contacts[from][0], contacts[from][0], contacts[from][1], draw.OneOf(p, p.nodes...))
		}
		if l := p.letter(at, from, to); l.Keyed && p.IntN(8) == 0 {
			l.Repeats = []time.Duration{seconds(min(lastLetter, at+p.Between(0, 40)))}
		}
	}
}

// lettersAround has letters to and from a node under way as its outage begins, and more while it lasts. Those that
// it sent are repeated when it is back: at once, after it must have given up waiting for friends, and in the calm.
func (p *planner) lettersAround(node string, off span) {
	other := draw.OneOf(p, p.nodes...)
	for _, before := range []float64{6, 3, 0.3, 0.1, 0.03, 0, -0.02} {
		p.letter(off.from-before, other, node)
		l := p.letter(off.from-before, node, other)
		l.Keyed, l.Repeats = true, []time.Duration{seconds(off.to + 1), seconds(off.to + 23), seconds(lastLetter)}
	}
	for range 4 {
		p.letter(p.Between(off.from, off.to+2), draw.OneOf(p, other, draw.OneOf(p, p.nodes...)), node)
	}
}

// flood has four nodes offer one of the worse linked more than it can take. None of the five is ever stopped.
func (p *planner) flood() {
	const from, until, size = 10, 60, 16_000
	free := p.free()
	p.Shuffle(len(free), func(a, b int) { free[a], free[b] = free[b], free[a] })
	to := slices.MinFunc(free[4:8], func(a, b string) int { return int(p.BytesPerSecond(a) - p.BytesPerSecond(b)) })
	p.Flood = record.Flood{From: free[:4:4], To: to, Until: seconds(until)}
	for _, node := range append(p.Flood.From, to) {
		p.outages[node] = []span{{0, end}}
	}
	rate := floodTimes * p.BytesPerSecond(to) / size
	for at := float64(from); at < until; at += 1 / rate {
		p.Letters = append(p.Letters, record.Letter{
			At: seconds(at), From: draw.OneOf(p, p.Flood.From...), To: to, Size: size, Deadline: 10 * time.Minute, Flood: true,
		})
	}
}
