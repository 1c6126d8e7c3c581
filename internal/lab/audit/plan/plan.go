// Package plan draws the audit's networks from a seed: their links, their faults and the letters that clients offer.
package plan

import (
	"cmp"
	"fmt"
	"hash/crc64"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
	"harborline.example/voltmesh/internal/lab/draw"
)

// The course of a storm, in seconds. All is repaired by calm, and letters go on for more than 30 s after that.
const (
	calm       = 66
	lastLetter = 100
	wake       = 131
	end        = 140
)

// Names lists the networks of a round.
var Names = []string{"ring", "grid", "hubs", "coast", "batches", "restart", "hub", "wiped", "rolled", "image", "forked", "alone", "given-up", "drowned", "flood", "turns", "carried"}

var networks = map[string]func(*planner){
	"ring":     func(p *planner) { p.ring(); p.storm(70, false) },
	"grid":     func(p *planner) { p.grid(7); p.storm(70, true) },
	"hubs":     func(p *planner) { p.hubs(); p.storm(70, true) },
	"coast":    func(p *planner) { p.coast(); p.storm(200, true) },
	"batches":  func(p *planner) { p.grid(6); p.storm(25, true); p.inBatches() },
	"restart":  func(p *planner) { p.eachClient(p.restartCase) },
	"hub":      (*planner).hubCase,
	"wiped":    func(p *planner) { p.eachClient(p.wipedCase) },
	"rolled":   func(p *planner) { p.eachClient(p.rolledCase("rollback")) },
	"image":    func(p *planner) { p.eachClient(p.rolledCase(record.Image)) },
	"forked":   func(p *planner) { p.eachClient(p.forkedCase) },
	"alone":    func(p *planner) { p.eachClient(p.aloneCase) },
	"given-up": func(p *planner) { p.eachClient(p.givenUpCase) },
	"drowned":  func(p *planner) { p.eachClient(p.drownedCase) },
	"flood":    (*planner).floodCase,
	"turns":    func(p *planner) { p.eachClient(p.turnsCase); p.askCouriers(1) },
	"carried":  func(p *planner) { p.grid(6); p.storm(25, false); p.askCouriers(0.7) },
}

var clients = []record.Client{record.Cursor, record.Bare, record.Two, record.Absent}

type planner struct {
	*record.Network
	draw.Dice
	nodes   []string
	friends map[string][]string
	cuts    map[int][]span    // by link
	outages map[string][]span // by node
}

// A span is in seconds.
type span struct{ from, to float64 }

// New draws one of the networks.
func New(name string, seed uint64) (*record.Network, error) {
	plan, known := networks[name]
	if !known {
		return nil, fmt.Errorf("no network is called %q; there are %v", name, Names)
	}
	p := &planner{
		Network: &record.Network{Name: name, Clients: map[string]record.Client{}, Wake: seconds(wake), End: seconds(end)},
		Dice:    draw.New(seed, crc64.Checksum([]byte(name), crc64.MakeTable(crc64.ISO))),
		friends: map[string][]string{}, cuts: map[int][]span{}, outages: map[string][]span{},
	}
	plan(p)
	p.listCuts()
	slices.SortStableFunc(p.Faults, func(a, b record.Fault) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(p.Letters, func(a, b record.Letter) int { return cmp.Compare(a.At, b.At) })
	p.markUrgent()
	p.markCancels()
	return p.Network, nil
}

// listCuts turns each link's cuts into faults, joining those that overlap.
func (p *planner) listCuts() {
	for _, link := range slices.Sorted(maps.Keys(p.cuts)) {
		cuts, l := p.cuts[link], p.Links[link]
		slices.SortFunc(cuts, func(a, b span) int { return cmp.Compare(a.from, b.from) })
		for i := 0; i < len(cuts); {
			whole := cuts[i]
			for i++; i < len(cuts) && cuts[i].from <= whole.to; i++ {
				whole.to = max(whole.to, cuts[i].to)
			}
			p.Faults = append(p.Faults, record.Fault{At: seconds(whole.from), Action: "cut", A: l.A, B: l.B},
				record.Fault{At: seconds(whole.to), Action: "restore", A: l.A, B: l.B})
		}
	}
}

func seconds(s float64) time.Duration { return time.Duration(s*1000) * time.Millisecond }
