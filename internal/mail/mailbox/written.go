package mailbox

// Written reports the first sync of the write to the node's own log. [Box.Synced] follows it.
func (b *Box) Written() {
	b.wake()
	b.log.Written()
}
