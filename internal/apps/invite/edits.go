package invite

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// An Edit of the friend list is for the porter's host to make. A crash only has it made again.
type Edit struct {
	Name identity.Name
	// Card is to be added. A friend keeps the addresses that it has, if they fit beside the card's. With none, the name is to be removed.
	Card *identity.Card
}

// NextEdit returns one that has not been tried since the last Tend. No owner's call may come between this and
// [Porter.Edited], or she could be told of a withdrawal that came too late.
func (p *Porter) NextEdit(now time.Duration) (_ Edit, due bool) {
	b, err := p.read(now)
	if err != nil {
		return Edit{}, false
	}
	for _, t := range b.talks {
		if p.tried[t.Name] || !t.Undo && t.Stage != agreed || t.Stage != b.stored[t.Name].Stage {
			continue
		}
		if p.tried[t.Name] = true; t.Undo {
			return Edit{Name: t.Name}, true
		}
		card, err := t.card()
		if p.trouble[t.Name] = err; err == nil {
			return Edit{t.Name, &card}, true
		}
	}
	return Edit{}, false
}

// Edited says how an edit has ended.
func (p *Porter) Edited(now time.Duration, e Edit, failure error) {
	if p.trouble[e.Name] = failure; failure != nil {
		return
	}
	delete(p.trouble, e.Name)
	p.change(now, e.Name, func(b *book, t *talk) error {
		if t.Undo = false; e.Card != nil && t.Stage == agreed {
			t.enter(friends, b.Clock, Life)
			t.Card = ""
		}
		return nil
	}, func(error) {}) // or the edit is due again
}

// followList ends what the friend list has no room or no need for. A friend who withdrew before it had this node's card
// must come off again: it would never link, and every catch-up would wait for it.
func (t *talk) followList(now time.Time, all map[identity.Name]bool) {
	linked, listed := all[t.Name]
	if t.Undo = t.Undo && listed && !linked; t.Stage == agreed && !listed && len(all) >= node.MaxFriends && t.Said != sayInvite {
		t.end(unplaced, now)
		t.owe(sayNo) // it has this node's card, and must not keep it
	}
}

// card drops their radios, since those name devices of this machine, and no owner has looked at the card.
func (t *talk) card() (identity.Card, error) {
	card, err := identity.ParseCard(t.Card)
	if err != nil {
		return card, err
	}
	if name := card.Membership.Certificate.Name; name != t.Name {
		return card, fmt.Errorf("it sent the card of %s", name)
	}
	card.Address, err = folder.ParseFriendAddress(card.Address)
	card.Address = withoutRadios(card.Address)
	return card, err
}

func withoutRadios(address string) string {
	return strings.Join(slices.DeleteFunc(strings.Fields(address), serial.IsAddress), " ")
}
