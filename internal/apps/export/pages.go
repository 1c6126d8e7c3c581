package export

import "slices"

// Pages remember which messages each page of a source had at the first reading, so that a later one reads no bodies for nothing.
// The source must add messages only at its end, and never give one cursor two meanings. The zero value is ready.
type Pages struct{ after map[string]*page }

type page struct {
	next     string
	messages []digest
}

// Skip returns a cursor that is past the pages of which the table wants nothing now. It never skips the last.
func (p *Pages) Skip(t *Table, cursor string) string {
	wanted := func(d digest) bool { _, is := t.wanted[d]; return is }
	for t.plan == nil && p.after[cursor] != nil && !slices.ContainsFunc(p.after[cursor].messages, wanted) {
		cursor = p.after[cursor].next
	}
	return cursor
}

// Add takes a function that adds the messages of the page between two cursors to the table.
func (p *Pages) Add(t *Table, cursor, next string, more bool, add func()) {
	if t.plan == nil || !more || next == cursor {
		add()
		return
	}
	if p.after == nil {
		p.after = map[string]*page{}
	}
	t.plan.page = &page{next: next}
	add()
	p.after[cursor], t.plan.page = t.plan.page, nil
}

// meet notes that the page which is being added says something of a message.
func (p *plan) meet(k key) {
	if p.page != nil {
		p.page.messages = append(p.page.messages, k.digest())
	}
}
