package mail

// A Place is where a message lies in the inbox. It stays the same through restarts and lost disks. The messages of one
// run are listed by rising number, and none ever turns up between two that have been listed. The zero Place is none.
type Place struct{ Run, Number uint64 }
