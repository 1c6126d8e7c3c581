package scenario

import "time"

// A link is thin if its rate is under ThinKbitPerS.
const ThinKbitPerS = 64

// AfterFault is how long the first period after a fault lasts.
const AfterFault = time.Minute

// IsThin reports whether a link, or the medium that it is on, is thin.
func (s *Scenario) IsThin(l *Link) bool {
	if l.Medium > 0 {
		return s.Media[l.Medium-1].KbitPerS < ThinKbitPerS
	}
	return l.KbitPerS < ThinKbitPerS
}

// A Channel is a medium with a label, or a thin link that is on none. Reports have figures for each.
type Channel struct {
	Name     string
	Medium   *Medium // or nil
	Links    []int
	KbitPerS float64
	// Marks bound its three periods: before its fault, the first minute after that, and from then until the last row. Its
	// fault is the first cut between the two towns that it joins, or else the scenario's first fault, or else time 0.
	Marks [4]time.Duration
}

// Ways is how many frames it can carry at once.
func (c *Channel) Ways() int {
	if c.Medium != nil {
		return 1
	}
	return 2
}

// Channels lists the media, and then the thin links.
func (s *Scenario) Channels() (channels []Channel) {
	for i, links := range s.LinksOnMedia() {
		if m := &s.Media[i]; len(links) > 0 {
			channels = append(channels, Channel{Name: m.Label, Medium: m, Links: links, KbitPerS: m.KbitPerS})
		}
	}
	for i, l := range s.Links {
		if l.Medium == 0 && s.IsThin(&l) {
			channels = append(channels, Channel{Name: s.Nodes[l.A].Name + " and " + s.Nodes[l.B].Name, Links: []int{i}, KbitPerS: float64(l.KbitPerS)})
		}
	}
	towns := func(link int) [2]int { return pair(s.Nodes[s.Links[link].A].Town, s.Nodes[s.Links[link].B].Town) }
	firstCut, end := map[[2]int]time.Duration{}, s.LastRow()
	for _, f := range s.Faults {
		if f.Action != Cut {
			continue
		}
		between := towns(f.Target)
		if _, earlier := firstCut[between]; !earlier && between[0] != between[1] {
			firstCut[between] = f.At
		}
	}
	for i := range channels {
		fault, own := firstCut[towns(channels[i].Links[0])]
		if !own && len(s.Faults) > 0 {
			fault = s.Faults[0].At
		}
		channels[i].Marks = [4]time.Duration{0, fault, min(fault+AfterFault, end), end}
	}
	return channels
}
