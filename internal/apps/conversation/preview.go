package conversation

import (
	"bytes"
	"cmp"
	"slices"

	"harborline.example/voltmesh/client"
)

const (
	maxPreviews  = 200
	previewBytes = 512
)

// previews tell of the urgent mail that waits in the inbox while the book is full. They are not entries, so that each
// conversation keeps its order. A sender has one, so that its flood hides nobody else's.
type previews struct {
	list    []client.Entry // oldest first
	cursor  string         // how far the inbox has been searched, if that is past the copying
	last    messageKey     // the message before that cursor
	changes int
}

func (p *previews) remove(unwanted func(client.Entry) bool) {
	before := len(p.list)
	p.list = slices.DeleteFunc(p.list, unwanted)
	p.changes += before - len(p.list)
}

// entered is for a message that the copying has reached.
func (p *previews) entered(l line, key messageKey) {
	p.remove(func(e client.Entry) bool { return e.ID == l.ID && e.With == l.With })

	if key == p.last {
		p.cursor = ""
	}
}

func (p *previews) add(entry client.Entry) {
	entry.Body = bytes.Clone(entry.Body[:min(len(entry.Body), previewBytes)])
	p.remove(func(e client.Entry) bool { return e.With == entry.With })
	p.list = append(p.list[max(0, len(p.list)+1-maxPreviews):], entry)
	p.changes++
}

// previewSome goes one step through the mail that waits.
func (b *Book) previewSome() (more bool, _ error) {
	messages, cursor, err := b.mailbox.Inbox(cmp.Or(b.previews.cursor, b.copied()), copyBatch)
	if err != nil || len(messages) == 0 {
		return false, err
	}
	last := messages[len(messages)-1]
	b.previews.cursor, b.previews.last = cursor, keyOf(received(last).With, last.ID)
	for _, l := range b.linesOf(messages, b.isNew) {
		if l.Urgent {
			b.previews.add(l.Entry)
			b.grew()
		}
	}
	return true, nil
}

// dropPreviews is for when no mail waits. A program may have freed some that was never copied.
func (b *Book) dropPreviews() {
	if b.previews.cursor = ""; len(b.previews.list) > 0 {
		b.previews.remove(func(client.Entry) bool { return true })
		b.grew()
	}
}
