package scenario

import "time"

// An Action is a kind of fault.
type Action uint8

// The actions. Those after Wipe have no form in a file, and only the simulator can play them.
const (
	Cut Action = iota
	Restore
	Kill
	Start
	Pause
	Resume
	Snapshot
	Rollback
	Wipe

	Damage    // a killed node's store loses some of its records, and says so
	FillDisk  // every write fails
	FreeDisk  // ends FillDisk
	StepClock // the time of day jumps
	Move      // the node gets a new address
	Neglect   // the client stops reading its inbox
	Attend    // ends Neglect
	Disturb   // a link gets other conditions
	Calm      // ends Disturb
)

var actionNames = []string{
	"cut", "restore", "kill", "start", "pause", "resume", "snapshot", "rollback", "wipe",
	"damage", "fill-disk", "free-disk", "step-clock", "move", "neglect", "attend", "disturb", "calm",
}

var fileActions = actionNames[:Wipe+1]

func (a Action) String() string { return actionNames[a] }

// OnLink reports whether the action's target is a link.
func (a Action) OnLink() bool { return a == Cut || a == Restore || a == Disturb || a == Calm }

// A Fault is one change to the network.
type Fault struct {
	At     time.Duration
	Action Action
	Target int // a link if Action.OnLink, and otherwise a node
	Detail
}

// A Detail refines an action. A fault from a file has none.
type Detail struct {
	Way      Way           // Cut and Disturb
	PowerCut bool          // Kill: what was not synced is sure to be lost
	Share    float64       // Damage: of the records
	Step     time.Duration // StepClock
	Air      Air           // Disturb
}

// A Way says which directions of a link are meant.
type Way uint8

// The ways.
const (
	BothWays Way = iota
	FromA
	FromB
)

// Air is the conditions of a disturbed link. Its rate stays.
type Air struct {
	Delay     time.Duration
	Loss      float64
	Duplicate float64       // the chance that a packet arrives twice
	Reorder   float64       // the chance that a packet is held back
	Hold      time.Duration // for at most this long
}
