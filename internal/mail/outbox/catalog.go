package outbox

import (
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A catalog finds a letter by its number, key or id. It looks in the ledger for those that are filed.
type catalog struct {
	component
	byNumber map[mark.Mark]*message  // those that are not filed
	byKey    map[letter.Key]*message // likewise
}

func (c *catalog) add(m *message) {
	c.byNumber[m.number] = m
	if m.tag.Keyed() {
		c.byKey[m.tag.Key()] = m
	}
	m.to.messages++
}

func (c *catalog) file(m *message) {
	delete(c.byNumber, m.number)
	if m.filed = true; m.tag.Keyed() && c.byKey[m.tag.Key()] == m {
		delete(c.byKey, m.tag.Key())
	}
}

// withNumber returns nil if no such letter is remembered.
func (c *catalog) withNumber(number mark.Mark) *message {
	if m := c.byNumber[number]; m != nil {
		return m
	}
	return c.o.ledger.letter(c.o.ledger.finals.of(number))
}

// withKey is like withNumber. Two branches of a fork may each have used a key, and the higher number then has it.
func (c *catalog) withKey(key letter.Key) *message {
	m := c.byKey[key]
	for i := range c.o.ledger.withKey(key) {
		if m == nil || m.number.Less(c.o.ledger.finals.number(i)) {
			m = c.withNumber(c.o.ledger.finals.number(i))
		}
	}
	return m
}

// withTag tells apart two messages with one key. A node that lacked the first may have accepted the second.
func (c *catalog) withTag(tag letter.Tag) *message {
	if m := c.withKey(tag.Key()); m == nil || m.tag == tag {
		return m
	}
	for i := range c.o.ledger.withKey(tag.Key()) {
		if c.o.ledger.tag(i) == tag {
			return c.withNumber(c.o.ledger.finals.number(i))
		}
	}
	for _, m := range c.byNumber {
		if m.tag == tag {
			return m
		}
	}
	return nil
}

// remembered yields all letters, in no order.
func (c *catalog) remembered(yield func(*message) bool) {
	for _, m := range c.byNumber {
		if !m.hasOutcome() && !yield(m) {
			return
		}
	}
	c.o.ledger.letters(yield)
}

func (c *catalog) find(id string) (*message, error) {
	number, tag, ok := letter.ParseID(c.o.name, id)
	m := c.withNumber(number)
	if tag.Keyed() {
		m = c.withTag(tag)
	} else if moved := letter.MovedTag(number); m == nil && moved.Keyed() {
		if m = c.withKey(moved.Key()); m != nil && m.number.Boot == number.Boot {
			tag = moved
		}
	}
	if !ok {
		return nil, mail.ErrNoSuchID
	}
	if m == nil || m.tag != tag {
		return nil, c.missing(number, tag)
	}
	return m, nil
}
