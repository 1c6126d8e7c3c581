package check

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/lab/report"
)

const linksShown = 10

// measureKinds reports what the links' bytes were for, if the driver could tell.
func (j *judge) measureKinds() {
	var sum report.LinkBytes
	flows := make([]report.LinkFlow, 2*len(j.s.Links))
	for _, f := range j.h.Measures.Flows {
		flow, l := &flows[2*f.Link], j.s.Links[f.Link]
		if f.Back {
			flow = &flows[2*f.Link+1]
		}
		flow.Bytes, sum.All = flow.Plus(f.Kinds), sum.All.Plus(f.Kinds)
		if j.s.Nodes[l.A].Town != j.s.Nodes[l.B].Town {
			sum.Bridges = sum.Bridges.Plus(f.Kinds)
		}
	}
	if sum.All.Total() == 0 {
		return
	}
	for i, uses := range j.h.Measures.Use(j.s, j.h.End) {
		l := j.s.Links[i]
		for side, from := range []int{l.A, l.B} {
			flow := &flows[2*i+side]
			flow.From, flow.To, flow.KbitPerS, flow.Use = j.name(from), j.name(l.Other(from)), l.KbitPerS, uses[side]
		}
	}
	slices.SortStableFunc(flows, func(a, b report.LinkFlow) int { return cmp.Compare(b.Use, a.Use) })
	sum.Busiest = slices.Clone(flows[:min(len(flows), linksShown)])
	slices.SortStableFunc(flows, func(a, b report.LinkFlow) int { return cmp.Compare(a.KbitPerS, b.KbitPerS) })
	sum.Thinnest = slices.Clone(flows[:min(len(flows), linksShown)])
	var most uint64
	for _, f := range flows {
		most = max(most, f.LookUps+f.Registrations)
	}
	sum.DirectoryMostPerS = ratio(float64(most), j.h.End.Seconds())
	sum.DirectoryPerLinkS = ratio(float64(sum.All.LookUps+sum.All.Registrations), float64(len(flows))*j.h.End.Seconds())
	b := sum.Bridges
	sum.BridgeRoutingShare = ratio(float64(b.Adverts+b.LookUps+b.Registrations), float64(b.Total()))
	j.r.LinkBytes = &sum
}
