package mailbox

// A ReadTimer is a Host whose disk can be slow to read. The whole node waits for each read.
type ReadTimer interface {
	// Overdue reports whether the present event has waited so long for reads that it should leave the rest to later ones.
	Overdue() bool
}

// Overdue is that of a [ReadTimer], and otherwise false.
func (b *Box) Overdue() bool {
	timer, times := b.host.(ReadTimer)
	return times && timer.Overdue()
}
