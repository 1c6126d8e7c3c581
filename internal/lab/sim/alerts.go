package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Each name of an alert is a row of the history, as if it had been offered alone. Its states are those that the alert gives.

// A node announces nothing when the names of an alert change with no letter.
const alertPoll = 500 * time.Millisecond

// An alert is one that a client has offered.
type alert struct {
	request  mail.Alert
	first    int       // row
	letters  []watched // for each name
	accepted bool
}

func (a *alert) open() bool {
	return slices.ContainsFunc(a.letters, func(w watched) bool { return w.state.Open() })
}

// offerAlert starts an alert at its first row.
func (p *play) offerAlert(s *station, index int) {
	row, tagger := p.Traffic[index], letter.NewTagger(s.self.Keys)
	if index > 0 && p.Traffic[index-1].Alert == row.Alert {
		return
	}
	key := fmt.Sprint("alert", row.Alert)
	a := &alert{first: index, request: mail.Alert{ID: key, Key: key, Body: p.Body(index), Urgent: row.Urgent, Deadline: row.Deadline}}
	for ; index < len(p.Traffic) && p.Traffic[index].Alert == row.Alert; index++ {
		to := p.net.stations[p.Traffic[index].To].name
		tag := tagger.Tag(&mail.Offer{To: to, Body: a.request.Body, IdempotencyKey: key + " " + string(to)})
		a.request.Names, a.letters = append(a.request.Names, to), append(a.letters, watched{id: letter.ID(s.name, mark.Mark{}, tag)})
	}
	s.client.alerts = append(s.client.alerts, a)
	p.attemptAlert(s, a, false)
}

// callAlert makes one call about an alert, and gives its answer for each row.
func (p *play) callAlert(s *station, a *alert, call history.Call, record func(history.Offer), done func(history.Answer)) {
	at := p.now(s)
	request(&s.client, func(done func(mail.AlertState, error)) {
		var err error
		if call == history.Cancel {
			s.process().CancelAlert(s.clock(), a.request.ID, done)
		} else if a.request.GivenKey, err = s.client.keyOf(a.first); err != nil {
			done(mail.AlertState{}, err)
		} else {
			s.process().StartAlert(s.clock(), a.request, done)
		}
	}, func(_ mail.AlertState, err error) {
		for i, w := range a.letters {
			o := history.Offer{Row: a.first + i, At: at, Answered: p.now(s), Answer: answerOf(err)}
			if err == nil {
				o.ID, o.Copies = history.IDOf(w.id), 1 // the answer names no more
				o.Partial = s.node.HalfOpen()
			}
			record(o)
		}
		done(answerOf(err))
	})
}

func (p *play) attemptAlert(s *station, a *alert, again bool) {
	p.callAlert(s, a, history.Repeat, p.recorder.Offer, func(answer history.Answer) {
		if p.triesAgain(answer, again) {
			p.whenRunning(s, repeatAfter, func() { p.attemptAlert(s, a, true) })
			return
		}
		if a.accepted = answer == history.Accepted; a.accepted {
			s.client.poll(a)
			p.followUpAlert(s, a, history.Cancel, p.Traffic[a.first].CancelAfter)
			p.followUpAlert(s, a, history.Repeat, p.Traffic[a.first].RepeatAfter)
		}
		p.unanswered.Add(-int64(len(a.letters)))
	})
}

func (p *play) followUpAlert(s *station, a *alert, call history.Call, after time.Duration) {
	if after == 0 {
		return
	}
	p.unanswered.Add(1)
	p.whenRunning(s, after, func() {
		record := func(o history.Offer) { p.recorder.FollowUp(history.FollowUp{Offer: o, Call: call}) }
		p.callAlert(s, a, call, record, func(history.Answer) { p.unanswered.Add(-1) })
	})
}

func (c *client) poll(a *alert) {
	if c.outcomesGrew = true; a.open() {
		c.at(c.station.shard.now+alertPoll, func() { c.poll(a) })
	}
}

// leavesToItsAlert reports whether an outcome that the cursor lists is recorded by askForAlerts. A final state that it
// has listed before is not, as that repeat must be judged.
func (c *client) leavesToItsAlert(id string, state history.State) bool {
	for _, a := range c.alerts {
		if i := slices.IndexFunc(a.letters, func(w watched) bool { return w.id == id }); i >= 0 {
			w := &a.letters[i]
			repeat := w.listed == state && !state.Open()
			if !state.Open() && a.accepted { // the history has no state from before that
				w.listed = state
			}
			return !repeat
		}
	}
	return false
}

// askForAlerts records each change in the state of a name. One that the alert no longer has is forgotten.
func (c *client) askForAlerts() {
	s := c.station
	for _, a := range c.alerts {
		if !a.accepted {
			continue
		}
		got, err := s.node.Alert(s.clock(), a.request.ID)
		if err != nil && !errors.Is(err, mail.ErrNoSuchAlert) {
			c.failed(err)
			continue
		}
		recipients := got.Recipients.All()
		for i, name := range a.request.Names {
			w, state := &a.letters[i], history.Forgotten
			if k := slices.IndexFunc(recipients, func(r mail.Recipient) bool { return r.To == name }); k >= 0 {
				state = stateOfName(recipients[k], w.id)
			}
			if state != w.state {
				w.state = state
				s.net.play.recordOutcome(s, w.id, state, true)
			}
		}
	}
}

func stateOfName(r mail.Recipient, id string) history.State {
	switch {
	case r.ID != "" && r.ID != id:
		return history.Garbled
	case r.State == mail.Unsent:
		return history.Pending
	}
	return history.StateOf(string(r.State), string(r.Reason))
}
