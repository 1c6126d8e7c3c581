package check

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A message is all that clients saw of one row.
type message struct {
	offered  time.Duration // the first attempt
	tried    time.Duration // the last
	answered time.Duration
	arrived  time.Duration // the first intact read at the destination, or forever
	left     time.Duration // when it stopped being pending, or forever
	settled  time.Duration // when it reached a final state, or forever
	told     time.Duration // when its sender last gave a state for it
	erased   time.Duration // when its sender lost the last copy, or forever
	repeated time.Duration // the last try that may have been accepted, after the first 202 too
	partial  time.Duration // the last try that a half-open node accepted, or dawn
	cancel   scenario.Span // from the first cancel that may have worked until the first that did, or forever
	id       history.ID
	copies   int32
	hops     int32
	readBy   uint8 // a bit for each reader
	answer   history.Answer
	state    history.State
	warned   bool // its sender's client had been told of a lost place before it got that state
	wavered  bool // it has been unconfirmed
	disowned bool // its sender has said that it has no record of it, after the last copy was erased
	recorded bool
	unsure   bool // an attempt got no answer, so the node may have taken it at any time since
	damaged  bool // it was read, but not intact at its destination
	excused  bool // from arriving, because the scenario erased what its destination knew
}

// An id need only be unique for its sender.
type sentID struct {
	sender int
	id     history.ID
}

func (j *judge) takeOffers() error {
	j.messages = make([]message, len(j.s.Traffic))
	j.rowOf = make(map[sentID]int, len(j.h.Offers))
	for row := range j.messages {
		j.messages[row] = message{arrived: forever, left: forever, settled: forever, erased: forever, partial: dawn,
			cancel: scenario.Span{From: forever, To: forever}, answer: history.Skipped}
	}
	var lag summary
	for _, o := range j.h.Offers {
		m := &j.messages[o.Row]
		switch {
		case m.answer == history.Skipped:
			m.offered = o.At
			if o.Answer != history.Skipped {
				lag.add(milliseconds(o.At - j.s.Traffic[o.Row].At))
			}
		case o.Answer == history.Skipped:
			continue
		case m.answer != history.NoAnswer:
			return fmt.Errorf("row %d was offered again after its answer; is a history given twice?", o.Row)
		case o.Answer.Refused():
			continue // says nothing of the first attempt
		}
		m.recorded, m.answer, m.answered, m.id, m.copies = true, o.Answer, o.Answered, o.ID, int32(o.Copies)
		m.tried, m.repeated = o.At, o.Answered
		m.unsure = m.unsure || o.Answer == history.NoAnswer
		m.notePartial(o)
	}
	j.r.OfferLagMaxMs = lag.max()
	for row, m := range j.messages {
		r := j.s.Traffic[row]
		running := j.timeline.Nodes[r.From].UpAt(r.At)
		switch {
		case !m.recorded && running:
			return fmt.Errorf("the history has no offer for row %d, from %s %s; is a machine's history missing, or was the run cut short?",
				row, j.name(r.From), moment(r.At))
		case m.answer == history.Skipped:
			if j.r.Skipped++; running {
				j.r.Counts["skipped_while_running"]++
			}
		case m.answer == history.NoAnswer:
			j.r.Unanswered++
		case m.answer.Refused():
			j.r.Refused++
		default:
			j.r.Accepted++
			if other, taken := j.rowOf[sentID{r.From, m.id}]; taken {
				j.falseStatus(j.aboutRow(row), "accepted with the same id as row %d", other)
			} else if m.id == 0 {
				j.falseStatus(j.aboutRow(row), "accepted with no id")
			} else {
				j.rowOf[sentID{r.From, m.id}] = row
			}
		}
	}
	if disks := j.h.Measures.Disks; disks != nil {
		for _, row := range disks.FalseCopies {
			j.falseStatus(j.aboutRow(row), "accepted with %d copies, but fewer disks had it", j.messages[row].copies)
		}
	}
	j.r.Offered = j.r.Accepted + j.r.Refused + j.r.Unanswered
	return nil
}

// takeFollowUps notes each cancel, and checks that each repeat with a key got the id that was first given.
func (j *judge) takeFollowUps() {
	for _, f := range j.h.FollowUps {
		m := &j.messages[f.Row]
		switch {
		case f.Answer.Refused() || f.Answer == history.Skipped:
		case f.Call == history.Cancel:
			m.cancel.From = min(m.cancel.From, f.At)
			if f.Answer == history.Accepted {
				m.cancel.To = min(m.cancel.To, f.Answered)
			}
		case f.Answer == history.Accepted && f.ID != m.id:
			j.falseState(f.Row, report.Wrong, f.Answered, "a repeat with its key got another id %s", moment(f.Answered))
		default:
			m.repeated = max(m.repeated, f.Answered)
			m.notePartial(f.Offer)
		}
	}
}

func (m *message) notePartial(o history.Offer) {
	if o.Partial {
		m.partial = max(m.partial, o.Answered)
	}
}
