package sim

import (
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
)

const (
	pageSize   = 256
	retryAfter = 100 * time.Millisecond
)

// ErrNoAnswer answers an offer whose node was killed first. The node may have accepted it.
var ErrNoAnswer = errors.New("the node was killed before it answered")

// A client is the program that uses a node. It outlives the node's process and disk, and so do its cursors. Until a
// scenario gives it another kind, it waits on the inbox and the outcomes, reads each entry at once and acknowledges it.
type client struct {
	inboxGrew, outcomesGrew bool
	ackDue                  bool // there is something to acknowledge
	ackWaits                bool // for an answer, or to try again
	ignoresInbox            bool
	ignoresOutcomes         bool
	away                    bool // it has not started yet
	secondLooks             bool // the second reader's time has come
	secondWaits             bool // for that time

	station       *station
	program       Program // or nil
	kind          scenario.Clients
	cursors       [2]place // in the inbox, for each reader
	outcomeCursor place
	page          []string // the ids that a client with no cursor is to acknowledge
	watched       []watched
	alerts        []*alert
	stamps        map[int]string // by row; see keyOf
	calls         []*call        // that await an answer
	retrying      bool
	errors        int // answers that no client should get

	received []Received // these two are kept only when no scenario is playing
	outcomes []Outcome
}

// A place is a reader's cursor, and whether the node has ever said that it was lost.
type place struct {
	cursor string
	warned bool
}

// A call is one that may take effect although a kill breaks it.
type call struct {
	broken    func()
	abandoned bool // as the scenario ended, though its node may run on and answer
}

// A watched message is one whose state a client with no cursor asks for by its id.
type watched struct {
	id     string
	state  history.State
	due    bool          // to be asked for even though it is final
	listed history.State // by the cursor, for a name of an alert
}

// become gives the client its kind.
func (c *client) become(kind scenario.Clients, firstLook time.Duration) {
	c.kind, c.away = kind, kind == scenario.NoClient
	if c.away {
		c.at(firstLook, func() {
			c.away = false
			c.lookAgain()
		})
	}
}

// at has the client do something at a time, and then go on reading.
func (c *client) at(when time.Duration, act func()) {
	s := c.station
	s.schedule(when, &event{kind: clientActs, act: func() {
		act()
		if s.state == running {
			s.advance()
		}
	}})
}

// connect starts each call afresh. An acknowledgement that got no good answer is made again, if there is a cursor for it.
func (c *client) connect() {
	c.lookAgain()
	c.ackDue, c.ackWaits = (c.ackDue || c.ackWaits) && c.kind != scenario.NoCursor, false
}

func (c *client) lookAgain() {
	c.inboxGrew, c.outcomesGrew, c.secondLooks = true, true, true
	for i := range c.watched {
		c.watched[i].due = true
	}
}

func (c *client) disconnect() {
	calls := c.calls
	c.calls = nil
	for _, call := range calls {
		call.broken()
	}
}

// request makes a call on a running node. It calls done once, unless the node never answers.
func request[T any](c *client, ask func(done func(T, error)), done func(T, error)) {
	var nothing T
	this := &call{broken: func() { done(nothing, ErrNoAnswer) }}
	c.calls = append(c.calls, this)
	ask(func(answer T, err error) {
		i := slices.Index(c.calls, this)
		if i < 0 && this.abandoned {
			return
		} else if i < 0 {
			panic("a call was answered twice")
		}
		c.calls = slices.Delete(c.calls, i, i+1)
		done(answer, err)
	})
	c.station.advance()
}

func (c *client) offer(offer mail.Offer, done func(mail.Accepted, error)) {
	s := c.station
	request(c, func(done func(mail.Accepted, error)) { s.process().Send(s.clock(), offer, done) }, done)
}

func (c *client) cancel(id string, done func(mail.Outcome, error)) {
	s := c.station
	request(c, func(done func(mail.Outcome, error)) { s.process().Cancel(s.clock(), id, done) }, done)
}

// watch notes a message that the node has accepted.
func (c *client) watch(id string) {
	if c.kind == scenario.NoCursor {
		c.watched, c.outcomesGrew = append(c.watched, watched{id: id}), true
	}
}

// read takes whatever the node has announced. It reports whether it called the node, which a cursor may have closed.
func (c *client) read() bool {
	if c.away {
		return false
	}
	outcomes, inbox := c.readOutcomes(), !c.ignoresInbox && c.readInbox()
	if !c.ackDue || c.ackWaits {
		return outcomes || inbox
	}
	c.ackDue, c.ackWaits = false, true
	c.acknowledge()
	return true
}

func (c *client) readOutcomes() bool {
	if !c.outcomesGrew || c.ignoresOutcomes {
		return false
	}
	c.outcomesGrew = false
	c.askForAlerts()
	if c.kind == scenario.NoCursor {
		c.askForEach()
	} else {
		follow(c, &c.outcomeCursor, c.station.node.Outcomes, c.gotOutcome)
	}
	return true
}

// askForEach asks for each state that may still change, and for every state after a restart or an error.
func (c *client) askForEach() {
	s := c.station
	for i := range c.watched {
		w := &c.watched[i]
		if !w.state.Open() && !w.due {
			continue
		}
		o, err := s.node.Sent(s.clock(), w.id)
		state := history.StateOf(string(o.State), string(o.Reason))
		if errors.Is(err, mail.ErrNoSuchID) {
			state = history.Forgotten
		} else if err != nil {
			c.failed(err)
			continue
		}
		if state != w.state {
			s.net.play.recordOutcome(s, w.id, state, true)
		}
		w.state, w.due = state, false
	}
}

func (c *client) readInbox() bool {
	first := c.inboxGrew && (c.kind != scenario.NoCursor || !c.ackDue && !c.ackWaits)
	second := c.secondLooks && c.kind == scenario.TwoReaders
	c.inboxGrew, c.secondLooks = c.inboxGrew && !first, false
	if first && c.kind == scenario.NoCursor {
		c.readOldest()
	} else if first {
		follow(c, &c.cursors[0], c.station.node.Inbox, func(m mail.Message) { c.gotMessage(m, 0) })
	}
	if second {
		follow(c, &c.cursors[1], c.station.node.Inbox, func(m mail.Message) { c.gotMessage(m, 1) })
	}
	return first || second
}

// readOldest keeps the page's cursor only until it has acknowledged it.
func (c *client) readOldest() {
	messages, cursor, err := c.station.node.Inbox(c.station.clock(), "", pageSize)
	if err != nil {
		c.failed(err)
		return
	}
	c.cursors[0].cursor, c.page = cursor, nil
	for _, m := range messages {
		c.page = append(c.page, m.ID)
		c.gotMessage(m, 0)
	}
}

// follow reads a list from its cursor to its end.
func follow[T any](c *client, at *place, page func(time.Duration, string, int) ([]T, string, error), got func(T)) {
	for {
		entries, next, err := page(c.station.clock(), at.cursor, pageSize)
		if lost, ok := errors.AsType[*mail.LostPlace](err); ok {
			*at = place{lost.Cursor, true}
			c.station.Say("its client is told that a cursor has lost its place")
			entries, next, err = page(c.station.clock(), at.cursor, pageSize) // a second refusal counts as an error
		}
		if err != nil {
			c.failed(err)
			return
		}
		at.cursor = next
		if len(entries) == 0 {
			return
		}
		for _, entry := range entries {
			got(entry)
		}
	}
}

// acknowledger is the reader whose cursor frees the inbox.
func (c *client) acknowledger() int {
	if c.kind == scenario.TwoReaders {
		return 1
	}
	return 0
}

func (c *client) acknowledge() {
	s, page, asked, boot := c.station, c.page, c.station.shard.now, c.station.boots
	c.ack(c.cursors[c.acknowledger()].cursor, func(err error) {
		switch {
		case err != nil:
			c.retry(err, func() {
				if s.boots == boot {
					c.connect()
				}
			})
		case c.kind == scenario.NoCursor:
			s.net.play.recordAcks(s, page, asked)
			// Time passes before the next read, so that a node which shows the same page for ever does not hang the run.
			c.at(s.shard.now+leastSleep, func() { c.inboxGrew, c.ackWaits = true, c.ackWaits && s.boots != boot })
		default:
			c.ackWaits = false
		}
	})
}

// failed has the client read everything again soon.
func (c *client) failed(err error) {
	if !c.retrying {
		c.retrying = true
		c.retry(err, func() {
			c.retrying = false
			c.lookAgain()
		})
	}
}

func (c *client) retry(err error, again func()) {
	if answer := answerOf(err); answer == history.Rejected || answer == history.Busy {
		c.errors++
		c.station.Say("its client got an error that no client should: " + err.Error())
	}
	c.at(c.station.shard.now+retryAfter, again)
}

// content reports whether the client has nothing more to read or to try again.
func (c *client) content() bool {
	return c.station.state != running || !c.away && !c.retrying && !c.secondWaits && !c.ackWaits
}

func (c *client) gotMessage(m mail.Message, reader int) {
	s := c.station
	if reader == c.acknowledger() {
		c.ackDue = true
	} else if !c.secondWaits {
		c.secondWaits = true
		c.at(s.shard.now+scenario.SecondReaderEvery, func() { c.secondWaits, c.secondLooks = false, true })
	}
	if p, is := c.program.(Correspondent); is && p.Read(m) || c.ofItsProgram(m.ID, true) {
		return
	}
	if p := s.net.play; p != nil {
		p.recordRead(s, m, reader)
	} else {
		c.received = append(c.received, Received{m, s.shard.now})
	}
}

func (c *client) gotOutcome(o mail.Outcome) {
	state := history.StateOf(string(o.State), string(o.Reason))
	if p, is := c.program.(Correspondent); o == mail.Gap || is && p.Told(o) || c.leavesToItsAlert(o.ID, state) || c.ofItsProgram(o.ID, false) {
		return
	}
	if p := c.station.net.play; p != nil {
		p.recordOutcome(c.station, o.ID, state, false)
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

// IgnoreOutcomes keeps a node's client from reading those, so that its cursor is no sign of an old disk.
func (n *Network) IgnoreOutcomes(name identity.Name) { n.station(name).client.ignoresOutcomes = true }

// IgnoreInbox makes a node's client leave its mail unread, or read it again.
func (n *Network) IgnoreInbox(name identity.Name, ignore bool) {
	s := n.station(name)
	s.client.ignoresInbox = ignore
	if s.state == running {
		s.advance()
	}
}
