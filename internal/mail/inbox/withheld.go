package inbox

// Withholds reports whether an entry of an earlier boot waits for a friend to confirm it.
func (in *Inbox) Withholds() bool { return in.entries[others].Unsure(in.log) }
