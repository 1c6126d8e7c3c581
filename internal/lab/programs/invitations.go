package programs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// invitations is the part of a program that hosts a porter. Its letters are real, but the friends that it makes get no links.
type invitations struct {
	porter   *invite.Porter
	tending  bool
	friends  map[identity.Name]bool
	removals map[identity.Name]int
	words    int
	written  map[string]time.Duration                 // when the porter last put each row
	shown    map[identity.Name]client.InvitationState // in the last list
}

// A porterHost is an [invite.Host], and an [invite.Node] that tells the program of its letters.
type porterHost struct {
	invite.Node
	*program
}

func (h porterHost) Wall() time.Time                                { return time.Unix(2e9, 0).Add(h.clock()) }
func (h porterHost) Random() string                                 { h.words++; return fmt.Sprint(h.index, "-", h.words) }
func (h porterHost) Friends() map[identity.Name]bool                { return h.friends }
func (h porterHost) Removals(name identity.Name) int                { return h.removals[name] }
func (h porterHost) Keys(identity.Name) (identity.Generation, bool) { return 0, false }

func (h porterHost) IDOf(now time.Duration, offer mail.Offer) (string, error) {
	id, err := h.Node.IDOf(now, offer)
	h.own[id] = true
	return id, err
}

func (h porterHost) Commit(now time.Duration, c state.Change, done func(error)) {
	for _, put := range c.Put {
		h.written[put.Name] = h.clock()
	}
	h.Node.Commit(now, c, done)
}

var cardKeys = identity.NewKeys(identity.Seed{1})

func (p *program) startPorter(n *node.Node, now time.Duration) {
	if p.porter == nil {
		p.friends, p.removals = map[identity.Name]bool{"first-friend": true}, map[identity.Name]int{}
		p.written = map[string]time.Duration{}
	}
	host, network := porterHost{invite.On(n), p}, identity.Network{Name: "lab", Authority: cardKeys.Public().Verify}
	self := identity.Membership{Network: network, Certificate: identity.Issue(cardKeys, p.name(), cardKeys.Public())}
	p.porter, p.tending = &invite.Porter{Node: host, Host: host, Self: self, Began: now}, false
}

func (p *program) tend(now time.Duration) {
	if p.tending {
		return
	}
	for edit, due := p.porter.NextEdit(now); due; edit, due = p.porter.NextEdit(now) {
		if edit.Card == nil {
			p.unfriend(edit.Name)
		} else {
			p.friends[edit.Name] = false
		}
		p.porter.Edited(now, edit, nil)
	}
	p.tending = true
	p.porter.Tend(now, func(invite.Pace, error) { p.tending = false })
}

// wordFact is there while the owner's yes to a name stands.
func wordFact(name identity.Name) string { return "the yes to " + string(name) }

// guests are the nodes before and after it, so that each pair has much to say.
func (p *program) guests() []identity.Name {
	nodes := p.set.Scenario.Nodes
	return slices.Compact([]identity.Name{identity.Name(nodes[(p.index+1)%len(nodes)].Name), identity.Name(nodes[(p.index+len(nodes)-1)%len(nodes)].Name)})
}

// unfriend never binds the node, which learns of it only at its next look.
func (p *program) unfriend(name identity.Name) {
	delete(p.friends, name)
	p.removals[name]++
	p.change(wordFact(name), absent)
}

// speak makes one of the owner's calls that the list offers her.
func (p *program) speak(_ *node.Node, now time.Duration) {
	const address = "192.0.2.1:7117"
	name := draw.OneOf(p.dice, p.guests()...)
	say := func(value string) invite.Answer {
		done, calls := p.change(wordFact(name), value, invite.ErrRefused, invite.ErrNone), p.fact(wordFact(name)).calls
		calls[len(calls)-1].rewritten = true // with each letter
		return func(_ client.Invitation, err error) { done(err) }
	}
	switch _, listed := p.friends[name]; {
	case listed:
		p.unfriend(name)
	case p.shown[name] == client.InvitationReceived && p.dice.Chance(0.7):
		p.porter.Accept(now, name, address, say(there))
	case p.dice.Chance(0.5):
		p.porter.End(now, name, say(absent))
		if calls := p.fact(wordFact(name)).calls; p.written[string(name)] != 0 {
			calls[len(calls)-1].repeats = p.clock() - p.written[string(name)]
		}
	default:
		p.porter.Invite(now, name, address, invite.Life, say(there))
	}
}

// listInvitations leaves out an end that the other owner or a lost friend has caused.
func (p *program) listInvitations(now time.Duration) {
	sightings := map[identity.Name]sighting{}
	for _, name := range p.guests() {
		sightings[name] = sighting{absent, p.clock(), len(p.fact(wordFact(name)).calls), p.halfOpen, false}
	}
	p.porter.All(now, func(all []client.Invitation, err error) {
		if err != nil {
			return
		}
		p.shown = map[identity.Name]client.InvitationState{}
		for _, i := range all {
			name := identity.Name(i.Name)
			switch p.shown[name] = i.State; {
			case i.State == client.InvitationFriends || i.LeftS > 0 && i.State != client.InvitationReceived:
				sightings[name] = sighting{there, sightings[name].at, sightings[name].calls, sightings[name].halfOpen, false}
			case !strings.HasSuffix(i.Text, "is withdrawn"):
				delete(sightings, name)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(sightings)) {
			p.note(wordFact(name), sightings[name])
		}
	})
}
