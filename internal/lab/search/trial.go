package search

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/guests"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// An Aim is the part of the node that a trial is hardest on.
type Aim uint8

// The aims.
const (
	AtAll      Aim = iota // each seed picks one of the others
	AtNetwork             // any graph and any fault
	AtMail                // few nodes, much mail, and lost disks around it
	AtHistory             // a fork after an image, or a row of lost disks that are each made good
	AtLimits              // small and dead friends, many letters, many boots and long times
	AtLinks               // uneven ends, links that become far slower, and late packets; AtAll leaves it out
	AtDisks               // friends that are small, full, read-only or hung, and lost disks beside them; likewise
	AtFriends             // friends that are added and removed, and restores from a backup; likewise
	AtAlerts              // alerts among the letters, under the faults of AtMail or AtDisks; likewise
	AtCouriers            // ends that take turns to be on, and letters that ask for couriers; likewise
	AtApps                // calls to the applications, under the faults of AtMail, AtHistory, AtDisks or AtFriends; likewise
	AtFlood               // a lost disk beside friends that stay dark, so that its node is half open; likewise
	AtRoles               // letters to a role, under the faults of AtFlood, AtMail, AtHistory or AtDisks; likewise
	AtOffice              // volunteers' homes and an office's questions, under the faults of AtNetwork, AtMail, AtHistory or AtDisks; likewise
)

// From this seed on, AtAll gives every second eight seeds to AtLimits. The earlier ones keep what they stand for.
const firstWideSeed = 10_000_000

// From this seed on, every third has its directory divided into groups, as a large network has.
const firstGroupedSeed = 1_000_000_000

var aimNames = []string{"all", "network", "mail", "history", "limits", "links", "disks", "friends", "alerts", "couriers", "apps", "flood", "roles", "office"}

func (a Aim) String() string { return aimNames[a] }

// MarshalText gives the aim's name.
func (a Aim) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads an aim's name.
func (a *Aim) UnmarshalText(text []byte) error {
	i := slices.Index(aimNames, string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is not one of %s", text, strings.Join(aimNames, ", "))
	}
	*a = Aim(i)
	return nil
}

// A Trial is all that a seed stands for.
type Trial struct {
	Seed     uint64
	Aim      Aim
	Shape    string
	Plots    []string
	Dead     []int        // nodes that are never started again
	Members  []int        // of the role, if they are not drawn as it runs
	Changes  int          // of that role; see rolecheck.Set
	Shelter  *guests.Cast // who has guests, and who writes to them; or nil
	Clients  scenario.Clients
	Unasked  bool // every node has ask_first = false
	Apps     bool // programs call each node's applications
	Namesake bool // after the run, a node is enrolled under the name of another
	Groups   int  // see sim.Options
	*scenario.Scenario
}

// NewTrial makes a seed's trial.
func NewTrial(seed uint64, aim Aim) Trial {
	t := aimedTrial(seed, aim)
	if seed >= firstGroupedSeed && seed%3 == 0 {
		t.Groups = 8
	}
	if seed >= firstHarshSeed {
		t.harshen(newDice(wire.Mix(seed + 3)))
	}
	return t
}

func aimedTrial(seed uint64, aim Aim) Trial {
	if aim == AtLimits || aim == AtAll && seed >= firstWideSeed && seed/8%2 == 0 {
		return limitsTrial(seed)
	}
	switch aim {
	case AtLinks:
		return linksTrial(seed)
	case AtDisks:
		return disksTrial(seed)
	case AtFriends:
		return friendsTrial(seed)
	case AtAlerts:
		return alertsTrial(seed)
	case AtApps:
		return appsTrial(seed)
	case AtFlood:
		return floodTrial(seed)
	case AtRoles:
		return rolesTrial(seed)
	case AtOffice:
		return officeTrial(seed)
	case AtCouriers:
		return couriersTrial(seed)
	case AtAll:
		aim = [...]Aim{AtNetwork, AtMail, AtNetwork, AtMail, AtNetwork, AtHistory, AtMail, AtHistory}[seed%8]
	}
	if aim == AtHistory {
		return historyTrial(seed)
	}
	t := networkTrial(seed)
	if aim == AtMail {
		t = mailTrial(seed)
	}
	t.vary(newDice(wire.Mix(seed)))
	return t
}

// networkTrial has clients that keep a cursor, and only noticed rollbacks.
func networkTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtNetwork, Scenario: &scenario.Scenario{Towns: []string{""}}}
	t.Shape = d.graph(t.Scenario, mostNodes)
	storm := d.Duration(shortestStorm, longestStorm)
	d.traffic(t.Scenario, storm)
	d.faults(t.Scenario, storm, networkEpisodes)
	d.aftermath(t.Scenario)
	return t
}

// vary draws the kind of client and its later calls, and which rollbacks are images and which full disks fail outright.
// It has dice of its own, so that a seed keeps its graph and its times when this changes.
func (t *Trial) vary(d dice) {
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.WithCursor, scenario.NoCursor, scenario.NoCursor,
		scenario.TwoReaders, scenario.NoClient, scenario.Mixed, scenario.Mixed)
	t.addCalls(d)
	images, failing := draw.OneOf(d, 0, 0.5, 1), draw.OneOf(d, 0, 0, 0.5)
	fails := make([]bool, len(t.Nodes))
	for v := range fails {
		fails[v] = d.Chance(failing)
	}
	for i := range t.Faults {
		switch f := &t.Faults[i]; {
		case f.Action == scenario.Rollback && d.Chance(images):
			f.Action = scenario.RollbackImage
		case f.Action == scenario.FillDisk && fails[f.Target]:
			f.Action = scenario.FailDisk
		case f.Action == scenario.FreeDisk && fails[f.Target]:
			f.Action = scenario.MendDisk
		}
	}
	if t.Seed%4 == 3 {
		t.leaveAnImageAlone()
	}
}

// leaveAnImageAlone takes out every other loss of a disk, if there is an image. Among other losses an image is mostly
// outside the assumptions, and the checker could then hold little against the node.
func (t *Trial) leaveAnImageAlone() {
	i := slices.IndexFunc(t.Faults, func(f scenario.Fault) bool { return f.Action == scenario.RollbackImage })
	if i >= 0 {
		image := t.Faults[i]
		t.Faults = slices.DeleteFunc(t.Faults, func(f scenario.Fault) bool {
			return f != image && (f.Action.LosesDisk() || f.Action == scenario.GiveUp)
		})
	}
}

// addCalls has some rows cancelled, and some offered again after their 202.
func (t *Trial) addCalls(d dice) {
	cancels, repeats := draw.OneOf(d, 0, 0, 0.05, 0.3), draw.OneOf(d, 0, 0, 0.05, 0.3)
	for i, row := range t.Traffic[:len(t.Traffic)-aftermathRows] {
		if row.Alert != 0 { // it has its own
			continue
		}
		if d.Chance(cancels) {
			t.Traffic[i].CancelAfter = d.Duration(ms, resumeWithin)
		}
		if d.Chance(repeats) {
			t.Traffic[i].RepeatAfter = d.Duration(ms, resumeWithin)
		}
	}
}
