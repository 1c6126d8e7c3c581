package mail

// A Note is data that is no mail, and is kept with the mail so that it outlives the node's disk.
type Note struct {
	Key  NoteKey
	Data []byte // at most a body, and 2 KiB more
}

// A NoteKey names a note. Its owner chooses it.
type NoteKey uint64
