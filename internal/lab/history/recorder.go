package history

import (
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Recorder collects a history while a run goes on, and knows when the run may stop. It is safe for concurrent use.
// A message's offer, read and outcomes may be recorded in any order, because separate clients see them.
type Recorder struct {
	mu       sync.Mutex
	history  History
	lastRow  time.Duration
	leastEnd time.Duration
	messages map[ID]standing
	progress Progress
}

// Progress counts what has been recorded so far.
type Progress struct {
	Rows     int // offered or skipped
	Accepted int
	Refused  int
	Read     int
	Open     int // accepted, and still pending or unconfirmed
}

type standing struct {
	accepted bool
	state    State
}

// NewRecorder starts the history of a run in the given mode.
func NewRecorder(s *scenario.Scenario, mode string, clients scenario.Clients) *Recorder {
	r := &Recorder{history: History{Mode: mode, Faults: len(s.Faults), Clients: clients}, messages: map[ID]standing{}}
	r.Shorten(s)
	return r
}

// Shorten makes this the history of a scenario that has only the first rows of the traffic.
func (r *Recorder) Shorten(s *scenario.Scenario) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Scenario, r.lastRow, r.leastEnd = s.Fingerprint(), s.LastRow(), s.LastRow()
	if clients := r.history.Clients; clients == scenario.NoClient || clients == scenario.Mixed {
		r.leastEnd = s.FirstLook()
	}
}

// FollowUp records a later call about a row.
func (r *Recorder) FollowUp(f FollowUp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.FollowUps = append(r.history.FollowUps, f)
}

// Ack records a confirmed acknowledgement.
func (r *Recorder) Ack(a Ack) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Acks = append(r.history.Acks, a)
}

// Offer records a row's answer.
func (r *Recorder) Offer(o Offer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Offers = append(r.history.Offers, o)
	r.progress.Rows++
	switch {
	case o.Answer == Accepted:
		r.progress.Accepted++
		r.update(o.ID, standing{true, r.messages[o.ID].state})
	case o.Answer.Refused():
		r.progress.Refused++
	}
}

// Read records a message from an inbox.
func (r *Recorder) Read(read Read) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Reads = append(r.history.Reads, read)
	r.progress.Read++
}

// Outcome records a change of state.
func (r *Recorder) Outcome(o Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Outcomes = append(r.history.Outcomes, o)
	r.update(o.ID, standing{r.messages[o.ID].accepted, o.State})
}

func (r *Recorder) update(id ID, now standing) {
	if was := r.messages[id]; was.accepted && was.state.Open() {
		r.progress.Open--
	}
	if now.accepted && now.state.Open() {
		r.progress.Open++
	}
	r.messages[id] = now
}

// Applied records when a fault took effect.
func (r *Recorder) Applied(a Applied) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Applied = append(r.history.Applied, a)
}

// Progress returns the counts so far.
func (r *Recorder) Progress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress
}

// Idle reports whether nothing is left to wait for: the last row has passed, every client has started, and no message
// of this recorder's senders is open. unanswered is the number of calls that the driver has yet to record.
func (r *Recorder) Idle(now time.Duration, unanswered int) bool {
	return now >= r.leastEnd && unanswered == 0 && r.Progress().Open == 0
}

// Done reports whether the run may stop, because it is idle or the overtime is used up.
func (r *Recorder) Done(now time.Duration, unanswered int) bool {
	return now >= r.lastRow+scenario.Overtime || r.Idle(now, unanswered)
}

// Finish returns the history so far. It may be called more than once, to save a run that is still going.
func (r *Recorder) Finish(end time.Duration, m Measures) *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.history
	h.End, h.Measures = end, m
	return &h
}
