package outbox

// A chain is a list of letters to one name. Each is in one chain until it settles.
type chain struct {
	first, last *message
	letters     int

	// The next that a sweep looks at: one from the front, and one that goes round and round.
	swept, round *message
}

func (c *chain) push(m *message) { c.insert(m, nil) }

// insert puts a letter before another, or last if that is nil.
func (c *chain) insert(m, next *message) {
	if m.chain, m.after = c, next; next == nil {
		m.before, c.last = c.last, m
	} else {
		m.before, next.before = next.before, m
	}
	if c.letters++; m.before == nil {
		c.first = m
	} else {
		m.before.after = m
	}
}

func (c *chain) remove(m *message) {
	if c.swept == m {
		c.swept = m.after
	}
	if c.round == m {
		c.round = m.after
	}
	if m.before == nil {
		c.first = m.after
	} else {
		m.before.after = m.after
	}
	if m.after == nil {
		c.last = m.before
	} else {
		m.after.before = m.before
	}
	c.letters--
}
