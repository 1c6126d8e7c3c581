package scenario

import "time"

// An Action is a kind of fault.
type Action uint8

// The actions. Those after GiveUp have no form in a file, and only the simulator can play them.
const (
	Cut Action = iota
	Restore
	Kill
	Start
	Pause
	Resume
	Snapshot
	Rollback // the snapshot's files are copied back, which a node can notice
	Wipe
	RollbackImage // the whole machine goes back to the snapshot, with no local sign
	GiveUp        // the node's owner gives up the friend at the other end of Link

	Damage    // a killed node's store loses some of its records, and says so
	FillDisk  // no space is free, but what the node has reserved can be written
	FreeDisk  // ends FillDisk
	FailDisk  // every write fails
	MendDisk  // ends FailDisk
	StepClock // the time of day jumps
	Move      // the node gets a new address
	Neglect   // the client stops reading its inbox
	Attend    // ends Neglect
	Disturb   // a link gets other conditions
	Calm      // ends Disturb
	Unfriend  // the ends that Way names take the other off their settings
	Befriend  // or put it there
)

var actionNames = []string{
	"cut", "restore", "kill", "start", "pause", "resume", "snapshot", "rollback", "wipe", "rollback-image", "give-up",
	"damage", "fill-disk", "free-disk", "fail-disk", "mend-disk", "step-clock", "move", "neglect", "attend", "disturb", "calm",
	"unfriend", "befriend",
}

var fileActions = actionNames[:GiveUp+1]

func (a Action) String() string { return actionNames[a] }

// OnLink reports whether the action's target is a link.
func (a Action) OnLink() bool {
	return a == Cut || a == Restore || a == Disturb || a == Calm || a.ChangesFriends()
}

// ChangesFriends reports whether the action edits the settings of a link's ends.
func (a Action) ChangesFriends() bool { return a == Unfriend || a == Befriend }

// LosesDisk reports whether the action takes something from a killed node's disk.
func (a Action) LosesDisk() bool {
	return a == Rollback || a == Wipe || a == RollbackImage || a == Damage
}

// A Fault is one change to the network.
type Fault struct {
	At     time.Duration
	Action Action
	Target int // a link if Action.OnLink, and otherwise a node
	Link   int // for GiveUp
	Detail
}

// Names gives a fault's columns a and b. The second is empty for most actions on a node.
func (s *Scenario) Names(f Fault) (a, b string) {
	switch {
	case f.Action.OnLink():
		return s.Nodes[s.Links[f.Target].A].Name, s.Nodes[s.Links[f.Target].B].Name
	case f.Action == GiveUp:
		return s.Nodes[f.Target].Name, s.Nodes[s.Links[f.Link].Other(f.Target)].Name
	}
	return s.Nodes[f.Target].Name, ""
}

// A Detail refines an action. A fault from a file has none.
type Detail struct {
	Way      Way           // Cut, Disturb, Unfriend and Befriend
	Backup   bool          // Wipe: the node knows that its settings have come from a backup
	PowerCut bool          // Kill: what was not synced is sure to be lost
	Hangs    bool          // FailDisk: writes do not fail, but end only when it is mended
	Unseen   bool          // FailDisk: it still shows room, so only a failed sync tells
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

// From reports whether the way includes the direction that leaves a link's A, which is side 0, or its B.
func (w Way) From(side int) bool { return w == BothWays || w == FromA+Way(side) }

// Air is the conditions of a disturbed link.
type Air struct {
	Delay     time.Duration
	Loss      float64
	Duplicate float64       // the chance that a packet arrives twice
	Reorder   float64       // the chance that a packet is held back
	Hold      time.Duration // for at most this long
	KbitPerS  float64       // or 0 if the rate stays; the nodes are not told
	Buffer    time.Duration // how long a queue may grow, or 0 for the usual
	ForGood   bool          // the search does not end it
}
