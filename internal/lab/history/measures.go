package history

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Measures are the driver's own figures. What a driver leaves empty is null in the report.
// Counts run from time 0 until the history's End.
type Measures struct {
	Flows           []Flow          `json:"flows,omitempty"`
	Channels        [][3]report.Air `json:"channels,omitempty"` // the periods of each of the scenario's Channels
	Nodes           []Node          `json:"nodes,omitempty"`
	Machines        []Machine       `json:"machines,omitempty"`
	Processes       []Process       `json:"processes,omitempty"`
	Memory          []Memory        `json:"memory,omitempty"`
	Load            []CoreTime      `json:"load,omitempty"`
	Stretch         []Stretch       `json:"stretch,omitempty"`
	Settle          *time.Duration  `json:"settle_ns,omitempty"`         // from the cold start until time 0
	FalseLinkDeaths *int            `json:"false_link_deaths,omitempty"` // links given up while they worked
	Watches         []Watch         `json:"watches,omitempty"`
	Disks           *Disks          `json:"disks,omitempty"`    // only the simulator can read them
	Stalling        []int           `json:"stalling,omitempty"` // the nodes whose disks were made to stall
	// Counts are any further totals. They add up across machines, and appear in the report under "counts".
	Counts map[string]float64 `json:"counts,omitempty"`
}

// The keys in Counts for the nodes' writes. Only the simulator counts syncs.
const (
	CountCommits = "commits"
	CountSyncs   = "syncs"
)

// A Watch says until when the clients of some nodes were sure to see what those had for them. A node that is in none was
// watched until the history's End.
type Watch struct {
	Nodes    []int         `json:"nodes"`
	Outcomes time.Duration `json:"outcomes_ns"`
	Inboxes  time.Duration `json:"inboxes_ns"`
}

// Disks is what the driver found on the nodes' disks.
type Disks struct {
	Erasures      []Erasure `json:"erasures,omitempty"`
	CopiesCounted int       `json:"copies_counted"`         // accepted rows whose body it looked for
	FalseCopies   []int     `json:"false_copies,omitempty"` // those of them that were on fewer disks than their 202 said
}

// An Erasure says that, after the fault at At, no disk had what a node wrote from First to Last.
type Erasure struct {
	Node   int           `json:"node"`
	At     time.Duration `json:"at_ns"`
	First  time.Duration `json:"first_ns"`
	Last   time.Duration `json:"last_ns"`
	Copies int           `json:"copies"` // friends that had held it, and have lost their disks or were given up
}

// A Flow is what was sent in one direction of a link. Bytes include IP and UDP headers.
// Flows for the same direction add up, and a direction with no Flow carried nothing.
type Flow struct {
	Link    int    `json:"link"`
	Back    bool   `json:"back,omitempty"`  // from the link's B to its A
	Control uint64 `json:"control"`         // bytes that no message caused
	Other   uint64 `json:"other,omitempty"` // all other bytes
	Drops   uint64 `json:"drops,omitempty"` // packets that overflowed the link's buffer

	Kinds report.Bytes `json:"kinds,omitzero"` // the same bytes; only the simulator can see into packets
}

// Use is the share of its rate that each link needed, from A and from B, to carry its flows in that time.
// For a link on a medium it is the share that all of that medium's links needed.
// The flows must be of the scenario's links.
func (m *Measures) Use(s *scenario.Scenario, over time.Duration) [][2]float64 {
	use := make([][2]float64, len(s.Links))
	if over <= 0 {
		return use
	}
	shared := map[*scenario.Medium]float64{}
	for _, f := range m.Flows {
		direction := 0
		if f.Back {
			direction = 1
		}
		kbit := (float64(f.Control) + float64(f.Other)) * 8 / 1000
		l := &s.Links[f.Link]
		if medium := s.MediumOf(l, l.Ends()[direction]); medium != nil {
			shared[medium] += kbit / medium.KbitPerS / over.Seconds()
		} else {
			use[f.Link][direction] += kbit / float64(l.KbitPerS) / over.Seconds()
		}
	}
	for i := range s.Links {
		for direction, sender := range s.Links[i].Ends() {
			use[i][direction] += shared[s.MediumOf(&s.Links[i], sender)]
		}
	}
	return use
}

// A Node is what one node said of itself.
type Node struct {
	Node int `json:"node"`

	// Counters add up, so a driver may give one entry for each boot or one for the whole run.
	OverloadDrops uint64  `json:"overload_drops,omitempty"`
	HopLimitDrops uint64  `json:"hop_limit_drops,omitempty"`
	Stranded      uint64  `json:"stranded,omitempty"`
	Detours       uint64  `json:"detours,omitempty"`
	BadPackets    uint64  `json:"bad_packets,omitempty"`
	AdvertsSent   uint64  `json:"adverts_sent,omitempty"`
	Pieces        uint64  `json:"pieces,omitempty"`
	PieceCopies   uint64  `json:"piece_copies,omitempty"`
	Forwarded     uint64  `json:"forwarded,omitempty"`
	TopShareSum   float64 `json:"top_share_sum,omitempty"`

	// Gauges count only in an entry that is Final: one taken from a running node at the end.
	Final          bool `json:"final,omitempty"`
	Landmark       bool `json:"landmark,omitempty"`
	Fields         int  `json:"fields,omitempty"`
	RoutingBytes   int  `json:"routing_bytes,omitempty"`
	DirectoryBytes int  `json:"directory_bytes,omitempty"`
}

// A Machine is one of the computers of a real run.
type Machine struct {
	Index  int           `json:"index"`
	Settle time.Duration `json:"settle_ns"` // from its launch until its nodes had settled
}

// A Process is what the kernel counted for one node's process, and what its store did.
type Process struct {
	Node         int           `json:"node"`
	Machine      int           `json:"machine,omitempty"`
	PrivateBytes uint64        `json:"private_bytes,omitempty"` // zero if it was not read
	CPU          time.Duration `json:"cpu_ns"`                  // user and system
	Lived        time.Duration `json:"lived_ns"`                // the time in which CPU was counted
	Commits      uint64        `json:"commits,omitempty"`
	Committing   time.Duration `json:"committing_ns,omitempty"` // what they took
}

// A Memory is one reading of the private memory of each of a machine's processes. Those with the same At add up.
type Memory struct {
	At        time.Duration `json:"at_ns"` // when the readings began
	Processes int           `json:"processes"`
	Bytes     uint64        `json:"bytes"`
	MostBytes uint64        `json:"most_bytes"` // of one process
	MostNode  int           `json:"most_node"`
}

// Add takes one process's reading. Zero means that it was not read.
func (m *Memory) Add(node int, bytes uint64) {
	if bytes > 0 {
		*m = m.Join(Memory{Processes: 1, Bytes: bytes, MostBytes: bytes, MostNode: node})
	}
}

// Join adds up two sets of readings, and keeps the time of the first.
func (m Memory) Join(other Memory) Memory {
	if m.Processes, m.Bytes = m.Processes+other.Processes, m.Bytes+other.Bytes; other.MostBytes > m.MostBytes {
		m.MostBytes, m.MostNode = other.MostBytes, other.MostNode
	}
	return m
}

// LoadStep is the time that one CoreTime covers.
const LoadStep = 5 * time.Second

// A CoreTime is how one machine's cores spent a LoadStep. Those with the same At add up.
type CoreTime struct {
	At   time.Duration `json:"at_ns"` // when the step began
	Busy time.Duration `json:"busy_ns"`
	Idle time.Duration `json:"idle_ns"`

	// Only a real machine has the rest.
	Machine int           `json:"machine,omitempty"`
	Nodes   time.Duration `json:"nodes_ns,omitempty"`   // the part of Busy that its nodes took
	Lab     time.Duration `json:"lab_ns,omitempty"`     // that the lab's links and clients took
	Stolen  time.Duration `json:"stolen_ns,omitempty"`  // that a hypervisor took
	Kernel  time.Duration `json:"kernel_ns,omitempty"`  // that was spent in the kernel, for anyone
	OnDisk  time.Duration `json:"on_disk_ns,omitempty"` // the part of Idle in which a thread waited for the disk
	Queued  time.Duration `json:"queued_ns,omitempty"`  // the waits of its nodes' threads for a core, added up
}

// A Stretch compares the link delay of the path that a message took with the least possible.
type Stretch struct {
	Path  time.Duration `json:"path_ns"`
	Least time.Duration `json:"least_ns"`
}

func (m *Measures) merge(other Measures) {
	m.Flows = append(m.Flows, other.Flows...)
	for i, periods := range other.Channels {
		if i == len(m.Channels) {
			m.Channels = append(m.Channels, [3]report.Air{})
		}
		for p, air := range periods {
			m.Channels[i][p] = m.Channels[i][p].Plus(air)
		}
	}
	m.Nodes = append(m.Nodes, other.Nodes...)
	m.Machines = append(m.Machines, other.Machines...)
	m.Processes = append(m.Processes, other.Processes...)
	m.Memory = append(m.Memory, other.Memory...)
	m.Load = append(m.Load, other.Load...)
	m.Stretch = append(m.Stretch, other.Stretch...)
	m.Watches = append(m.Watches, other.Watches...)
	m.Stalling = append(m.Stalling, other.Stalling...)
	m.Disks = cmp.Or(m.Disks, other.Disks)
	m.Settle = combine(m.Settle, other.Settle, func(a, b time.Duration) time.Duration { return max(a, b) })
	m.FalseLinkDeaths = combine(m.FalseLinkDeaths, other.FalseLinkDeaths, func(a, b int) int { return a + b })
	for name, count := range other.Counts {
		if m.Counts == nil {
			m.Counts = map[string]float64{}
		}
		m.Counts[name] += count
	}
}

func combine[T any](a, b *T, both func(a, b T) T) *T {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	}
	return new(both(*a, *b))
}
