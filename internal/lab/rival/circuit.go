package rival

import (
	"math/rand/v2"

	"gonum.org/v1/gonum/mat"

	"harborline.example/voltmesh/internal/wire"
)

// A circuit is textbook electric routing. Each link conducts in proportion to its rate and nothing leaks. One ampere
// enters at the source and leaves at the destination, and a packet picks each link with its share of the current.
type circuit struct {
	*graph
	// volts is the voltage at one node when an ampere enters at another and leaves by their island's first node.
	// It is the inverse of the grounded Laplacian, and each row is a node's full vector.
	volts   mat.SymDense
	ground  []int // each node's island in that solution
	updates int   // since the last whole solve
	stale   bool
	dice    *rand.Rand
}

const (
	// Rounding errors add up over updates, so the solve starts afresh after this many.
	mostUpdates = 100
	// A link that carries all but this share of the current between its ends may be a bridge.
	bridgeSlack = 1e-6
)

func newCircuit(g *graph, seed uint64) *circuit {
	return &circuit{graph: g, stale: true, dice: rand.New(rand.NewPCG(seed, 0))}
}

func (c *circuit) conductance(link int) float64 { return float64(c.s.Links[link].KbitPerS) }

func (c *circuit) solve() {
	n := len(c.s.Nodes)
	laplacian := mat.NewSymDense(n, nil)
	c.ground = c.ground[:0]
	for v := range n {
		sum := 0.0
		for _, a := range c.arcsOf(v) {
			if a.up {
				sum += c.conductance(int(a.link))
				laplacian.SetSym(v, int(a.to), -c.conductance(int(a.link)))
			}
		}
		if c.ground = append(c.ground, c.island(v)); c.ground[v] == v {
			sum += max(1, sum) // any resistor to ground will do, since no current takes it
		}
		laplacian.SetSym(v, v, sum)
	}
	var factors mat.Cholesky
	if factors.Factorize(laplacian) {
		_ = factors.InverseTo(&c.volts) // its only error is a warning of poor precision, which path survives
	} else {
		c.volts = *mat.NewSymDense(n, nil)
	}
	c.stale, c.updates = false, 0
}

// changed applies the Sherman-Morrison formula, unless the change may have split or joined islands.
func (c *circuit) changed(link int) {
	l, change := c.s.Links[link], c.conductance(link)
	if c.updates++; c.stale || c.updates > mostUpdates || c.ground[l.A] != c.ground[l.B] {
		c.stale = true
		return
	}
	if !c.arcs[c.forward[link]].up {
		change = -change
	}
	response := mat.NewVecDense(len(c.s.Nodes), nil)
	for v := range c.s.Nodes {
		response.SetVec(v, c.voltage(v, l.A, l.B))
	}
	rest := 1 + change*(response.AtVec(l.A)-response.AtVec(l.B))
	if c.stale = rest < bridgeSlack; !c.stale {
		c.volts.SymRankOne(&c.volts, -change/rest, response)
	}
}

func (c *circuit) voltage(node, from, to int) float64 {
	return c.volts.At(node, from) - c.volts.At(node, to)
}

// path walks downhill, so it has no loop. Where rounding leaves no way down it ends early, or is empty.
func (c *circuit) path(from, to int) (path []int32) {
	if c.stale {
		c.solve()
	}
	for v := from; v != to; {
		here, total, chosen := c.voltage(v, from, to), 0.0, int32(-1)
		for i, a := range c.arcsOf(v) {
			if amps := c.conductance(int(a.link)) * (here - c.voltage(int(a.to), from, to)); a.up && amps > 0 {
				if total += amps; c.dice.Float64()*total <= amps {
					chosen = c.first[v] + int32(i)
				}
			}
		}
		if chosen < 0 {
			break
		}
		path, v = append(path, chosen), int(c.arcs[chosen].to)
	}
	return path
}

// stateBytes is an ID for each node, and the node's own vector and its friends' in four bytes a value.
func (c *circuit) stateBytes(node int) int {
	return len(c.s.Nodes) * (wire.IDSize + 4*(1+len(c.arcsOf(node))))
}
