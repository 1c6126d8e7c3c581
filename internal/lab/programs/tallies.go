package programs

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A node asks only itself, so that the judge of mail need not know of these letters. A home's answer takes the same way from the inbox on.

const mostQuestions = 3

var choices = []string{"Safe", "Need help", "Need water", "Away"}

func answerFact(q *mail.Alert) string { return "the answer to " + q.Key }

func (p *program) ask(n *node.Node, now time.Duration) {
	if len(p.questions) == mostQuestions {
		return
	}
	key := fmt.Sprint("question-", len(p.questions))
	q := mail.Alert{ID: "alert-" + key, Key: key, Fields: mail.Fields{Ask: choices}, Body: []byte(key), Deadline: mail.MaxDeadline, Names: []identity.Name{p.name()}}
	if id, err := n.IDOf(now, *q.Offer(p.name())); err == nil {
		p.questions, p.own[id] = append(p.questions, q), true
		n.StartAlert(now, q, func(mail.AlertState, error) {})
	}
}

// An answer binds the tally once it is both accepted and listed in the inbox, whether or not it is then freed.
type answerCall struct {
	*call
	accepted, listed bool
}

func (p *program) answer(n *node.Node, now time.Duration) {
	if len(p.questions) == 0 {
		return
	}
	q := draw.OneOf(p.dice, p.questions...)
	if id, err := n.IDOf(now, *q.Offer(p.name())); err == nil && remembers(n, &q) {
		a, f := &answerCall{call: &call{value: draw.OneOf(p.dice, choices...), asked: p.clock(), rewritten: true}}, p.fact(answerFact(&q))
		f.calls = append(f.calls, a.call)
		p.say("answers %s with %s", q.Key, a.value)
		letter := p.writeToSelf(n, now, mail.Offer{Fields: mail.Fields{ReplyTo: id}, Body: []byte(a.value)}, func(err error) {
			a.accepted = err == nil
			p.confirm(a)
		})
		p.answers[letter] = a
	}
}

func (p *program) confirm(a *answerCall) {
	if a.accepted && a.listed && a.answer != confirmed {
		a.answer, a.answered = confirmed, p.clock()
	}
}

// Owns implements [sim.Program].
func (p *program) Owns(id string, listed bool) bool {
	if a := p.answers[id]; a != nil && listed {
		a.listed = true
		p.confirm(a)
	}
	return p.own[id]
}

// counterOf returns that of the node's present boot.
func (p *program) counterOf(n *node.Node) *tally.Counter {
	if p.boot != n {
		p.boot, p.counter = n, tally.Counter{}
	}
	return &p.counter
}

func remembers(n *node.Node, q *mail.Alert) bool {
	return slices.ContainsFunc(n.Questions(), func(other mail.Alert) bool { return other.Key == q.Key })
}

func (p *program) count(n *node.Node, now time.Duration) {
	for _, q := range p.questions {
		if answers, err := p.counterOf(n).Answers(n, now, q); err == nil && remembers(n, &q) {
			p.see(answerFact(&q), answers.Of(p.name()))
		}
	}
}
