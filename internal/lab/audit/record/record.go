// Package record holds what the audit's clients were to do on a network, and what they sent and got back.
// A plan fills in the first, the driver adds the second, and the judge reads nothing else. ../README.md says more.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A Time is counted from the moment that the network was ready.
type Time = time.Duration

// A Network is one network's plan and record.
type Network struct {
	Name     string
	Links    []Link
	Faults   []Fault // in order of At
	Letters  []Letter
	Flood    Flood
	Busy     string   // a name that is sent much, though far less than its links carry
	Hoarders []string // nodes whose clients acknowledge nothing
	Clients  map[string]Client
	Batched  bool `json:",omitempty"` // every offer goes through /v1/batch
	Wake     Time // when the absent clients start
	End      Time // until when clients follow the mail; the driver puts it off while mail still arrives

	Reads     []Read  // in each reader's order
	States    []State // from /v1/outcomes, in each node's order
	Queries   []Query // of /v1/sent, and the answers to cancels
	Acks      []Ack
	Listings  []Listing
	Outboxes  []Outbox
	Oddities  []Oddity
	Sightings []Sighting
	Probes    []Probe
	Drops     map[string]int // each node's count of pieces discarded for lack of room
	Lag       Time           // the most that the clients fell behind their plan
}

// A Client is the way in which a node's inbox and outcomes are read.
type Client string

const (
	// Cursor keeps its cursors through every fault, and acknowledges late.
	Cursor Client = ""
	// Bare reads the inbox with no cursor and acknowledges each page. It forgets its place in the outcomes at each start.
	Bare Client = "bare"
	// Two is two readers with a cursor each. The first reads further, and stays away after each start. Outcomes are read as by Bare.
	Two Client = "two"
	// Absent is not running until Wake, and is then like Cursor.
	Absent Client = "absent"
)

// Image is the action that puts a killed node's last snapshot back, and leaves no sign of that on its machine.
const Image = "rollback-image"

// A Link joins two friends.
type Link struct {
	A, B    string
	DelayMs int
	KbitS   int
	Loss    float64
}

// A Fault is one call of `voltmesh-lab fault`. It took effect between Begun and Done.
type Fault struct {
	At          Time
	Action      string
	A, B        string
	Begun, Done Time
}

// A Flood offers a name more than its links carry, until a time.
type Flood struct {
	From  []string
	To    string
	Until Time
}

// A Letter is one message, with every call that offered it.
type Letter struct {
	At          Time
	From, To    string
	Size        int
	Deadline    time.Duration
	Keyed       bool   // it has an Idempotency-Key, so a doubtful call is repeated
	Repeats     []Time // at which it is offered again under its key
	Flood       bool
	Urgent      bool
	Couriers    bool          `json:",omitempty"`
	CancelAfter time.Duration `json:",omitempty"` // its first 202, or 0 for never
	Calls       []Call
	Cancel      *Call `json:",omitempty"`
}

// The statuses of a call that got no HTTP answer.
const (
	NotSent = 0  // the connection was refused
	Broken  = -1 // the node may or may not have acted
)

// A Call is one offer or cancel, and its answer.
type Call struct {
	Begun, Done Time
	Status      int
	ID          string `json:",omitempty"`
	Copies      int    `json:",omitempty"`
	Partial     bool   `json:",omitempty"` // the node said that it was half open
	Batch       int    `json:",omitempty"` // the number of its call of /v1/batch
	Place       int    `json:",omitempty"` // in that call
	RetryAfter  string `json:",omitempty"`
	Error       string `json:",omitempty"`
}

// Doubtful reports whether the call leaves open that the node acted.
func (c Call) Doubtful() bool { return c.Status == Broken || c.Status == 500 }

// A Read is one message of an inbox.
type Read struct {
	Begun, At      Time
	Node, From, ID string
	Reader         int `json:",omitempty"`
	Digest         string
	Hops           int
	Urgent         bool `json:",omitempty"`
	Age            time.Duration
	AgeIs          string `json:",omitempty"`
	Recovered      bool   `json:",omitempty"`
	Warned         bool   `json:",omitempty"` // this reader has had lost_place
}

// A State is what a sender said of a message: pending, delivered, or the reason of its failure.
type State struct {
	At                  Time
	Node, ID, To, State string
	Warned              bool `json:",omitempty"` // as in a Read
}

// Final reports whether a state can no longer change.
func Final(state string) bool {
	return state == "delivered" || state == "expired" || state == "unknown"
}

// A Query is one call of /v1/sent.
type Query struct {
	Said   State
	Begun  Time
	Status int
}

// An Ack frees the first Reads reads of a node's first reader. It is recorded before the call, and again as OK if that succeeds.
type Ack struct {
	At    Time
	Node  string
	Reads int
	OK    bool
}

// A Listing is a whole inbox, read without a cursor. Each boot gets one as soon as it has caught up, and each node at the end.
type Listing struct {
	Begun, At Time // of its first page
	Node      string
	IDs       []string
}

// An Outbox is all that /v1/outbox listed, from the start of its first page to the end of its last.
type Outbox struct {
	Begun, At Time
	Node      string
	Partial   bool `json:",omitempty"` // as in a Call
	Waiting   []State
	Omitted   []State `json:",omitempty"` // what /v1/sent said next, in the same boot, of each unlisted id whose last outcome had not been read

	Couriers map[string][]string `json:",omitempty"` // of the listed ids that have any
}

// An Oddity is an answer, or a lack of one, that a reader had no use for.
type Oddity struct {
	Begun, Done Time
	Node, What  string
	Status      int
}

// A Sighting is a letter's plain text in a node's data folder.
type Sighting struct {
	Node   string
	Letter int
}

// A Probe is one statement of the documents, tried on nodes that were set up by hand.
type Probe struct {
	What, Want, Got string
	Timed           bool `json:",omitempty"` // it fails if the nodes are only slow
}

// Marker starts every body, and is followed by the letter's index and a colon.
const Marker = "audit-letter:"

// MinSize is the least size that holds the marker and the index.
const MinSize = 24

// Body is the text of letter i, which no other letter has.
func (n *Network) Body(i int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(i))
	body := make([]byte, n.Letters[i].Size)
	_, _ = rand.NewChaCha8(seed).Read(body) // never fails
	copy(body, fmt.Sprintf("%s%d:", Marker, i))
	return body
}

// Digest stands for a body in the record.
func Digest(body []byte) string {
	sum := sha256.Sum256(body)
	return fmt.Sprintf("%x", sum[:12])
}

// Friends gives each node's friends, in the order of the links.
func (n *Network) Friends() map[string][]string {
	friends := map[string][]string{}
	for _, l := range n.Links {
		friends[l.A], friends[l.B] = append(friends[l.A], l.B), append(friends[l.B], l.A)
	}
	return friends
}

// BytesPerSecond is what all of a node's links carry in one direction.
func (n *Network) BytesPerSecond(node string) (total float64) {
	for _, l := range n.Links {
		if l.A == node || l.B == node {
			total += float64(l.KbitS) * 125 * (1 - l.Loss)
		}
	}
	return total
}

// Flooded reports whether the flood goes to a letter's destination, or comes from its sender.
func (n *Network) Flooded(l *Letter) bool {
	return l.To == n.Flood.To || slices.Contains(n.Flood.From, l.From)
}
