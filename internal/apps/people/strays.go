// Package people has what a node does for its people besides keeping their mail apart. Like the node, it has no clock or I/O.
package people

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// NoticeType is that of the reply to a message for a person whom the node does not have.
const NoticeType = "text/plain; notice=no-such-person"

// mostOwed bounds the notices that wait in memory for the outbox to take them. Further messages wait in the inbox, unless the owner frees them.
const mostOwed = 1000

// A Clerk sends those replies. Each has a key, so a restart repeats none. It belongs to one boot, and its zero value is ready.
type Clerk struct {
	cursor  string
	owed    []mail.Offer
	offered int // and not answered yet
}

// Idle reports whether Tell would surely do nothing.
func (c *Clerk) Idle(n *node.Node) bool { return len(c.owed) == 0 && n.Tray(mail.MarkedTray).Empty() }

// Tell is called when the inbox grows, and before the node's own mail is freed. It reports whether to call it again soon.
func (c *Clerk) Tell(n *node.Node, now time.Duration) (again bool) {
	notices := c.owed
	for c.owed = nil; !n.Tray(mail.MarkedTray).Empty() && len(notices)+c.offered < mostOwed; {
		messages, cursor, err := n.Tray(mail.MarkedTray).Inbox(now, c.cursor, 256)
		if again = err != nil; again {
			break
		}
		if c.cursor = cursor; len(messages) == 0 {
			break
		}
		for _, m := range messages {
			if m.Person != "" && m.Type != NoticeType && m.Age < 2*mail.MaxDeadline { // the key of an older one may be forgotten
				notices = append(notices, notice(m))
			}
		}
	}
	c.offered += len(notices)
	for _, offer := range notices {
		n.Send(now, offer, func(_ mail.Accepted, err error) {
			if c.offered--; err != nil && !errors.Is(err, mail.ErrKeyReused) && !errors.Is(err, mail.ErrBadOffer) {
				c.owed = append(c.owed, offer)
			}
		})
	}
	return again || len(notices)+c.offered > 0
}

// notice has an author, so that strangers can fill no more of the outbox than one person can.
func notice(m mail.Message) mail.Offer {
	return mail.Offer{
		To: m.From, Fields: mail.Fields{Person: m.FromPerson, Type: NoticeType, ReplyTo: m.ID}, Author: mail.MarkedTray,
		Body:           fmt.Appendf(nil, "This node had no person called %s when you wrote, or that person has left since. Your message went to the node's owner.", m.Person),
		IdempotencyKey: "no such person " + m.ID,
	}
}
