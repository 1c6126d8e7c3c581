package mail

// A Note is data that is no mail, and is kept with the mail so that it outlives the node's disk.
type Note struct {
	Key  NoteKey
	Data []byte // at most a body, and 2 KiB more
	// Spare has it written only where no other note must give way to it.
	Spare bool
}

// A NoteKey names a note. Its owner chooses it.
type NoteKey uint64

// LastingNotes is the upper half of the keys whose notes never give way to others. Their owner must keep them few.
const LastingNotes = NoteKey(0x65726173) << 32

// Lasting reports whether a key is one of those.
func (k NoteKey) Lasting() bool { return k>>32 == LastingNotes>>32 }

// ReaderNotes is the upper half of the keys whose notes say when mail may be freed. So they are written even on a full
// disk, and never give way. Their owner must keep them few and short.
const ReaderNotes = NoteKey(0x72656164) << 32

// OfAReader reports whether a key is one of those.
func (k NoteKey) OfAReader() bool { return k>>32 == ReaderNotes>>32 }
