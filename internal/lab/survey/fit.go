package survey

import (
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// A cut is sized for its busiest window. A body costs what the checker charges it, and its answer crosses the other way.
	fitWindow   = 10 * time.Second
	pieceBytes  = 1000
	headerBytes = 200
	answerBytes = 100

	fullestCut = 0.6
)

// A demand is the bytes that must cross one cut in each window, outward and inward.
type demand [2][lastOffer / fitWindow]float64

const (
	outward = iota
	inward
)

func (d *demand) add(r scenario.Row, way int) {
	pieces := (r.Bytes + pieceBytes - 1) / pieceBytes
	d[way][r.At/fitWindow] += float64(r.Bytes + headerBytes*pieces)
	d[1-way][r.At/fitWindow] += answerBytes
}

// rate is what a link needs to carry the demand alone, and be that full at its busiest.
func (d *demand) rate(link scenario.Link, use float64) int {
	kbitPerS := max(slices.Max(d[outward][:]), slices.Max(d[inward][:])) * 8 / 1000 / fitWindow.Seconds()
	return max(thinnest, int(math.Ceil(kbitPerS/use/(1-link.Loss))))
}

// fit makes the ordinary load feasible. Any one bridge of a town can carry all that crosses there, and each further one is twice as wide.
// Each node has a link that can carry all of its own mail.
func (l *land) fit() {
	towns, nodes := make([]demand, len(l.Towns)), make([]demand, len(l.Nodes))
	for _, r := range l.Traffic {
		nodes[r.From].add(r, outward)
		nodes[r.To].add(r, inward)
		// A parent has a lower number than its child, so the higher of the two is below their common ancestor.
		for from, to := l.Nodes[r.From].Town, l.Nodes[r.To].Town; from != to && l.parent != nil; {
			if from > to {
				towns[from].add(r, outward)
				from = l.parent[from]
			} else {
				towns[to].add(r, inward)
				to = l.parent[to]
			}
		}
	}
	for town, bridges := range l.bridges {
		for i, bridge := range bridges {
			l.Links[bridge].KbitPerS = towns[town].rate(l.Links[bridge], l.plan.Use) << i
		}
	}
	for v, edges := range l.Edges() {
		widest := slices.MaxFunc(edges, func(a, b scenario.Edge) int { return l.Links[a.Link].KbitPerS - l.Links[b.Link].KbitPerS })
		link := &l.Links[widest.Link]
		// The node's copies for its friends cross its own links too.
		link.KbitPerS = max(link.KbitPerS, nodes[v].rate(*link, fullestCut/2))
	}
}
