package state

// A TableID stands for a table in the log, so none may change or be used again.
type TableID uint8

// The tables. Each application describes its own.
const (
	// Readers has each reader's cursor, under its name.
	Readers TableID = 1 + iota
	// ReaderUpgrade says how far the readers of format 4 have been converted.
	ReaderUpgrade
	// People says who has each name, or had it last.
	People
	// Tallies has the answers to roll calls.
	Tallies
	// KeyChoices has the proof of each name that two nodes hold. The name's pin says which of them the node keeps to.
	KeyChoices
	// Passes says which tokens, forwards and links are revoked.
	Passes
	// Invitations has what has been said about each name.
	Invitations
	// Dates ties a date to the log's clock, while an application has a time to keep.
	Dates
)

// The tables of the page's conversations.
const (
	// Lines has the messages that were sent or have been shown, and what became of the sent ones.
	Lines TableID = 16 + iota
	// UnreadLines has those that left the inbox before they were shown.
	UnreadLines
	// ReadMarks says which messages of the inbox and of UnreadLines have been shown.
	ReadMarks
	// PageSettings says whether conversations are kept, and the like.
	PageSettings
)

// The tables of what a home does from its page.
const (
	// Muted has the names whose mail does not ring.
	Muted TableID = 32 + iota
	// Friends has the friend list, for a restore from a backup that is older.
	Friends
	// Backups has a note of each that the node has given out.
	Backups
	// Logbook has a dated line for each message that has left the inbox or has an outcome.
	Logbook
	// Forwards has their names, so that a restore can say which its backup lacks.
	Forwards
)
