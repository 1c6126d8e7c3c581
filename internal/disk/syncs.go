package disk

// Syncs is how many syncs the real store usually makes for a write on an idle disk, one after another. The simulator charges for as
// many, and a test of the store keeps the two alike. It leaves out the one more that begins or frees a segment.
func (w Write) Syncs() int {
	switch {
	case w.Replace != nil: // a segment's new image, and its name
		return 2
	case w.Erase: // the log's head
		return 1
	case w.Hint: // the records
		return 1
	case len(w.Append) > 0: // the records, and then the head
		return 2
	}
	return 0
}
