package conversation

// An inheritance is what a book had when it came from a release with no common budget, as those up to 9ca07a8 are.
// The book has that much room besides the budget. Every file written since then names its own, also an empty one.
type inheritance struct {
	Bytes int64 `json:"bytes,omitempty"`
	Lines int64 `json:"lines,omitempty"`
}

// inherit is for a file that has been read to its end. Unread and pending messages count, as they become history.
func (c *contents) inherit() {
	if !c.namesInherited {
		c.inherited = inheritance{min(c.size, maxShare), int64(len(c.own) + len(c.got))}
	}
}

// noteInherited takes the most that is named, since a line may have come from another file.
func (c *contents) noteInherited(named *inheritance) {
	if named != nil {
		c.inherited, c.namesInherited = inheritance{max(c.inherited.Bytes, named.Bytes), max(c.inherited.Lines, named.Lines)}, true
	}
}

// budgeted is the part of the history that counts against the budget.
func (b *Book) budgeted() usage {
	return usage{history: max(0, b.history()-b.inherited.Bytes), lines: max(0, b.lines()-b.inherited.Lines)}
}
