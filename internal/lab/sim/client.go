package sim

import (
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	pageSize   = 256
	retryAfter = 100 * time.Millisecond
)

// ErrNoAnswer answers an offer whose node was killed first. The node may have accepted it.
var ErrNoAnswer = errors.New("the node was killed before it answered")

// A client is the program that uses a node. It waits on the inbox and the outcomes, reads each entry at once and
// acknowledges it. It outlives the node's process and disk, and so do its cursors.
type client struct {
	inboxGrew, outcomesGrew bool
	ackDue                  bool // the inbox cursor has moved since the last acknowledgement
	ackWaits                bool // for an answer, or to try again
	ignoresInbox            bool

	station                    *station
	inboxCursor, outcomeCursor string
	calls                      []*call // offers that await an answer
	retrying                   bool
	errors                     int // answers that no client should get

	received []Received // these two are kept only when no scenario is playing
	outcomes []Outcome
}

type call struct{ done func(mail.Accepted, error) }

// connect starts each call afresh. An acknowledgement that got no good answer is made again.
func (c *client) connect() {
	c.inboxGrew, c.outcomesGrew = true, true
	c.ackDue, c.ackWaits = c.ackDue || c.ackWaits, false
}

func (c *client) disconnect() {
	for _, broken := range c.calls {
		broken.done(mail.Accepted{}, ErrNoAnswer)
	}
	c.calls = nil
}

// offer needs a running node. It calls done once, unless the node never answers.
func (c *client) offer(offer mail.Offer, done func(mail.Accepted, error)) {
	s, this := c.station, &call{done}
	c.calls = append(c.calls, this)
	s.process().Send(s.clock(), offer, func(accepted mail.Accepted, err error) {
		i := slices.Index(c.calls, this)
		if i < 0 {
			panic("an offer was answered twice")
		}
		c.calls = slices.Delete(c.calls, i, i+1)
		done(accepted, err)
	})
	s.advance()
}

// read takes whatever the node has announced. It reports whether it gave the node an event.
func (c *client) read() bool {
	if c.outcomesGrew {
		c.outcomesGrew = false
		follow(c, &c.outcomeCursor, c.station.node.Outcomes, c.gotOutcome)
	}
	if c.inboxGrew && !c.ignoresInbox {
		c.inboxGrew = false
		follow(c, &c.inboxCursor, c.station.node.Inbox, c.gotMessage)
	}
	if !c.ackDue || c.ackWaits {
		return false
	}
	c.ackDue, c.ackWaits = false, true
	c.acknowledge()
	return true
}

// follow reads a list from its cursor to its end.
func follow[T any](c *client, cursor *string, page func(time.Duration, string, int) ([]T, string, error), got func(T)) {
	for {
		entries, next, err := page(c.station.clock(), *cursor, pageSize)
		if err != nil {
			c.failed(err)
			return
		}
		*cursor = next
		if len(entries) == 0 {
			return
		}
		for _, entry := range entries {
			got(entry)
		}
	}
}

func (c *client) acknowledge() {
	c.station.node.Ack(c.station.clock(), c.inboxCursor, func(err error) {
		if err != nil {
			c.failed(err)
			return
		}
		c.ackWaits = false
	})
}

// failed has the client try all of its calls again soon.
func (c *client) failed(err error) {
	if !errors.Is(err, mail.ErrCatchingUp) && !errors.Is(err, mail.ErrDiskFull) {
		c.errors++
	}
	if c.retrying {
		return
	}
	c.retrying = true
	s := c.station
	s.schedule(s.shard.now+retryAfter, &event{kind: clientActs, act: func() {
		c.retrying = false
		c.connect()
		if s.state == running {
			s.advance()
		}
	}})
}

func (c *client) gotMessage(m mail.Message) {
	c.ackDue = true
	if p := c.station.net.play; p != nil {
		p.recordRead(c.station, m)
	} else {
		c.received = append(c.received, Received{m, c.station.shard.now})
	}
}

func (c *client) gotOutcome(o mail.Outcome) {
	if p := c.station.net.play; p != nil {
		p.recordOutcome(c.station, o)
	} else {
		c.outcomes = append(c.outcomes, Outcome{o, c.station.shard.now})
	}
}

// Received is a message, and the time at which a client read it.
type Received struct {
	mail.Message
	At time.Duration
}

// An Outcome is a change of state, and the time at which a client saw it.
type Outcome struct {
	mail.Outcome
	At time.Duration
}

// An Answer is filled in when a node answers an offer.
type Answer struct {
	Done bool
	mail.Accepted
	Err error
	At  time.Duration
}

// Send has a running node's client make an offer. Most answers come only once some time has passed.
func (n *Network) Send(from identity.Name, offer mail.Offer) *Answer {
	s, answer := n.runningStation(from), &Answer{}
	s.client.offer(offer, func(accepted mail.Accepted, err error) { *answer = Answer{true, accepted, err, s.shard.now} })
	return answer
}

// Inbox is all that a node's client has read, over all of the node's boots. Once a scenario plays, reads go
// to its history instead.
func (n *Network) Inbox(name identity.Name) []Received { return n.station(name).client.received }

// Outcomes is like Inbox, for the changes of state that a node's client has seen.
func (n *Network) Outcomes(name identity.Name) []Outcome { return n.station(name).client.outcomes }

// IgnoreInbox makes a node's client leave its mail unread, or read it again.
func (n *Network) IgnoreInbox(name identity.Name, ignore bool) {
	s := n.station(name)
	s.client.ignoresInbox = ignore
	if s.state == running {
		s.advance()
	}
}
