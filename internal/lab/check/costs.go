package check

import (
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

// A summary gives the mean and the greatest of some figures, or nil if there are none.
type summary struct {
	count     int
	sum, most float64
}

func (s *summary) add(v float64) {
	if s.count == 0 || v > s.most {
		s.most = v
	}
	s.count, s.sum = s.count+1, s.sum+v
}

func (s *summary) mean() *float64 { return ratio(s.sum, float64(s.count)) }

func (s *summary) max() *float64 {
	if s.count == 0 {
		return nil
	}
	return new(s.most)
}

func ratio(a, b float64) *float64 {
	if b <= 0 {
		return nil
	}
	return new(a / b)
}

// measureLinks reports what the links carried.
func (j *judge) measureLinks() {
	var hops, stretch summary
	var bodies float64 // bytes, once for each link that they crossed
	for row := range j.messages {
		if m := &j.messages[row]; m.arrived != forever {
			hops.add(float64(m.hops))
			bodies += float64(m.hops) * float64(j.s.Traffic[row].Bytes)
		}
	}
	for _, s := range j.h.Measures.Stretch {
		if s.Least > 0 {
			stretch.add(float64(s.Path) / float64(s.Least))
		}
	}
	j.r.HopsMean, j.r.HopsMax, j.r.Stretch = hops.mean(), hops.max(), stretch.mean()

	seconds := j.h.End.Seconds()
	if len(j.h.Measures.Flows) == 0 || seconds <= 0 {
		return
	}
	var control, other, drops float64
	for _, f := range j.h.Measures.Flows {
		control, other, drops = control+float64(f.Control), other+float64(f.Other), drops+float64(f.Drops)
	}
	uses := j.h.Measures.Use(j.s, j.h.End)
	for i, l := range j.s.Links {
		for direction, from := range []int{l.A, l.B} {
			if use := uses[i][direction]; j.r.BusiestLink == nil || use > *j.r.BusiestLink {
				j.r.BusiestLink, j.r.BusiestLinkEnds = new(use), new(j.name(from)+" to "+j.name(l.Other(from)))
			}
		}
	}
	j.r.LinkDrops = new(drops)
	j.r.ControlBytesPerLinkS = ratio(control, 2*float64(len(j.s.Links))*seconds)
	j.r.OverheadBytesPerMessage = ratio(other-bodies, float64(j.r.Accepted))
	perHop := max(0, other-bodies) / max(1, hops.sum)
	j.r.CutBound = new(max(
		j.cutBound(len(j.s.Nodes), func(v int) int { return v }, perHop),
		j.cutBound(len(j.s.Towns), func(v int) int { return j.s.Nodes[v].Town }, perHop)))
}

// cutBound is the highest utilisation that any region's own links must have, even if its messages are spread over
// them perfectly. A message that arrived costs its body one way, and half of the overhead of a hop each way.
func (j *judge) cutBound(regions int, regionOf func(node int) int, overhead float64) (bound float64) {
	capacity, in, out := make([]float64, regions), make([]float64, regions), make([]float64, regions)
	shared, counted := make([]float64, regions), map[[2]int]bool{} // of half-duplex media, each once for a region
	for i, l := range j.s.Links {
		a, b, outage := regionOf(l.A), regionOf(l.B), j.timeline.Links[i].Next(0)
		if everUp := outage.From > 0 || outage.To < j.h.End; a != b && everUp {
			for _, region := range []int{a, b} {
				if l.Medium == 0 || !j.s.Media[l.Medium-1].HalfDuplex() {
					capacity[region] += bytesPerSecond(l)
				} else if key := [2]int{region, l.Medium}; !counted[key] {
					shared[region], counted[key] = shared[region]+j.s.Media[l.Medium-1].KbitPerS*1000/8, true
				}
			}
		}
	}
	for row, r := range j.s.Traffic {
		if a, b := regionOf(r.From), regionOf(r.To); a != b && j.messages[row].arrived != forever {
			there, back := float64(r.Bytes)+overhead/2, overhead/2
			out[a], in[b], out[b], in[a] = out[a]+there, in[b]+there, out[b]+back, in[a]+back
		}
	}
	for region, c := range capacity {
		if oneWay, bothWays := c+shared[region], 2*c+shared[region]; oneWay > 0 {
			bound = max(bound, max(max(in[region], out[region])/oneWay, (in[region]+out[region])/bothWays)/j.h.End.Seconds())
		}
	}
	return bound
}

// measureNodes reports what the nodes and the kernel counted.
func (j *judge) measureNodes() {
	m, r := j.h.Measures, j.r
	for name, count := range m.Counts {
		r.Counts[name] += count
	}
	perMessage := func(key string) *float64 {
		if count, counted := m.Counts[key]; counted {
			return ratio(count, float64(r.Accepted))
		}
		return nil
	}
	r.CommitsPerMessage, r.SyncsPerMessage = perMessage(history.CountCommits), perMessage(history.CountSyncs)
	if r.FalseLinkDeaths = m.FalseLinkDeaths; m.Settle != nil {
		r.SettleS = new(m.Settle.Seconds())
	}
	var private summary
	var cpu, lived time.Duration
	for _, p := range m.Processes {
		if cpu, lived = cpu+p.CPU, lived+p.Lived; p.PrivateBytes > 0 {
			private.add(float64(p.PrivateBytes) / mib)
		}
	}
	r.PrivateMiBMean, r.CPUMsPerNodeS = private.mean(), ratio(cpu.Seconds()*1000, lived.Seconds())
	if len(m.Nodes) == 0 {
		return
	}
	var fields, routing, directory, books summary
	var pieces, copies, forwarded, topShare float64
	drops, dropping := 0, 0
	for _, n := range m.Nodes {
		if n.OverloadDrops > 0 {
			drops += int(min(n.OverloadDrops, 1<<30))
			j.violation(&dropping, "overload_drops", report.Wrong, j.aboutNode(n.Node, j.h.End), "discarded %d pieces for lack of room", n.OverloadDrops)
		}
		pieces, copies = pieces+float64(n.Pieces), copies+float64(n.PieceCopies)
		forwarded, topShare = forwarded+float64(n.Forwarded), topShare+n.TopShareSum
		j.countNode(n)
		if n.Final {
			fields.add(float64(n.Fields))
			routing.add(float64(n.RoutingBytes) / 1024)
			directory.add(float64(n.DirectoryBytes) / 1024)
		}
		if n.Landmark {
			books.add(float64(n.DirectoryBytes))
		}
	}
	r.BookBytesMax = books.max()
	r.Violations.OverloadDrops = &drops
	r.CopiesPerMessage, r.TopShare = ratio(copies, pieces), ratio(topShare, forwarded)
	r.FieldsMean, r.FieldsMax, r.RoutingKiBMean, r.DirectoryKiBMean = fields.mean(), fields.max(), routing.mean(), directory.mean()
}

func (j *judge) countNode(n history.Node) {
	counts := j.r.Counts
	counts["hop_limit_drops"] += float64(n.HopLimitDrops)
	counts["stranded"] += float64(n.Stranded)
	counts["detours"] += float64(n.Detours)
	counts["bad_packets"] += float64(n.BadPackets)
	counts["adverts_sent"] += float64(n.AdvertsSent)
	if n.Final && n.Landmark {
		counts["landmarks"]++
	}
}
