package forward

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

// An Item is a message or a bulletin, as a webhook gets it.
type Item struct {
	Kind string `json:"kind"` // "message" or "bulletin"
	client.Message
	Text string `json:"text,omitempty"` // the body, if that is text
}

// OfMessage makes an item.
func OfMessage(m client.Message) Item {
	item := Item{Kind: "message", Message: m}
	if (m.Type == "" || strings.HasPrefix(strings.ToLower(m.Type), "text/")) && utf8.Valid(m.Body) {
		item.Text = string(m.Body)
	}
	return item
}

// OfBulletin makes an item, which is urgent.
func OfBulletin(b bulletin.Bulletin) Item {
	item := OfMessage(client.Message{ID: b.ID, From: string(b.From), Body: b.Body, Urgent: true, AgeS: b.Age.Seconds(), AgeIs: client.Accuracy(b.AgeIs.String())})
	item.Kind, item.Text = "bulletin", strings.ToValidUTF8(string(b.Body), "\uFFFD") // one wrong byte must not hide a warning
	return item
}

func (i Item) isText() bool { return i.Kind == "bulletin" || len(i.Text) == len(i.Body) }

func (i Item) sentAt() time.Time {
	return time.Now().Add(-time.Duration(i.AgeS * float64(time.Second)))
}

// remarks are what a reader must know besides the body, or empty.
func (i Item) remarks() string {
	var lines []string
	if i.ReplyTo != "" {
		lines = append(lines, "In reply to "+i.ReplyTo)
	}
	if len(i.Ask) > 0 {
		lines = append(lines, "Answer message "+i.ID+" at your node, with one of: "+strings.Join(i.Ask, " / "))
	}
	return strings.Join(lines, "\n")
}

func (i Item) title() string {
	what, from := "Message", i.From
	if i.Kind == "bulletin" {
		what = "Bulletin"
	} else if i.Urgent && !i.Muted { // a rule in a mail program may ring for that word
		what = "Urgent message"
	}
	if whom := cmp.Or(i.Person, i.Role); whom != "" {
		what += " for " + whom
	}
	if i.FromPerson != "" {
		from = i.FromPerson + "@" + from
	}
	if i.Muted {
		from += " (muted)"
	}
	if i.Recovered {
		from += " (recovered)"
	}
	return what + " from " + from
}

// A Notification is an event of ntfy's API.
type Notification struct {
	ID       string `json:"id"`
	Time     int64  `json:"time"`
	Event    string `json:"event"`
	Topic    string `json:"topic"`
	Title    string `json:"title,omitempty"`
	Message  string `json:"message,omitempty"`
	Priority int    `json:"priority,omitempty"`
}

// mostShown is below the 4,096 bytes from which ntfy wants an attachment.
const mostShown = 4000

// Notification leaves out what does not fit one. Its id has the form of ntfy's, and is the same each time.
func (i Item) Notification(topic string) Notification {
	const silent, usual, highest = 1, 3, 5
	sum := sha256.Sum256([]byte(i.ID))
	n := Notification{base32.StdEncoding.EncodeToString(sum[:])[:12], i.sentAt().Unix(), "message", topic, i.title(), i.Text, usual}
	switch {
	case !i.isText():
		n.Message = strings.TrimSpace(fmt.Sprintf("%d bytes that are not text %s", len(i.Body), i.Type))
	case len(i.Text) > mostShown:
		n.Message = strings.ToValidUTF8(i.Text[:mostShown], "") + "…"
	case strings.TrimSpace(i.Text) == "":
		n.Message = "(empty)"
	}
	if i.Muted {
		n.Priority = silent
	} else if i.Urgent {
		n.Priority = highest
	}
	return n
}
