package mail

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Limits on what a client may offer.
const (
	MaxBody           = 64 << 10
	MaxIdempotencyKey = 255
	MinDeadline       = time.Second
	MaxDeadline       = 7 * 24 * time.Hour
	DefaultDeadline   = 24 * time.Hour
)

// An Offer is a client's request to send a message.
type Offer struct {
	To             identity.Name
	Body           []byte
	Deadline       time.Duration
	IdempotencyKey string
	Urgent         bool
}

// Accepted answers an offer that is now on disk.
type Accepted struct {
	ID     string
	Copies int // disks that hold it, this node's included
}

// Errors that a client can cause or must handle.
var (
	ErrCatchingUp = errors.New("the node is catching up from its friends")
	ErrDiskFull   = errors.New("the node cannot write to its disk")
	ErrTooLarge   = errors.New("the body is larger than 64 KiB")
	ErrBadOffer   = errors.New("bad offer")
	ErrKeyReused  = errors.New("the idempotency key was used for a different message")
	ErrBadCursor  = errors.New("not a cursor of this node")
	ErrNoSuchID   = errors.New("no sent message has this id")
)

// Busy refuses an offer for backpressure.
type Busy struct {
	Cause      string
	RetryAfter time.Duration
}

func (b *Busy) Error() string { return fmt.Sprintf("%s; try again in %s", b.Cause, b.RetryAfter) }

// State is where a sent message stands.
type State string

// The states.
const (
	Pending   State = "pending"
	Delivered State = "delivered"
	Failed    State = "failed"
)

// Reason says why a message failed.
type Reason string

// The reasons. Only Unconfirmed can still change.
const (
	Expired     Reason = "expired"
	Unconfirmed Reason = "unconfirmed"
	Unknown     Reason = "unknown"
)

// An Outcome is the state of one sent message.
type Outcome struct {
	ID     string
	To     identity.Name
	State  State
	Reason Reason
}

// A Message is an entry of the inbox. Its ID is the one that its sender was given.
type Message struct {
	ID   string
	From identity.Name
	Body []byte
	Hops int
}

// Status describes the mailbox. Counters start from zero at each boot.
type Status struct {
	CaughtUp     bool
	Blind        bool // caught up, but without proof that its history is complete
	Keepers      []identity.Name
	Covered      bool // the keepers have a copy of everything
	Pending      int  // accepted, and neither delivered nor failed
	Unconfirmed  int
	Unread       int     // in the inbox and not acknowledged
	InboxUsed    float64 // the share of its room that those take
	KeptBytes    int     // held for friends
	Accepted     uint64
	Refused      uint64
	Received     uint64
	Pieces       uint64 // pieces of bodies that were sent at least once
	PieceCopies  uint64 // times that those were sent
	BadDatagrams uint64
}
