// Package store keeps a node's logs in files, as a [disk.Disk]. README.md lists the files, and has the format.
//
// A log is a row of segment files in LevelDB's log format, which goleveldb's journal package writes, checks and reads.
// The heads file says what each log must at least hold, so that a loss can be told from a write that a power cut tore.
//
// A write works on a copy of its log's state, which Settle installs. So reads take no lock and see nothing in flight.
//
// The files by subject:
//
//	segment.go, heads.go, write.go   the formats, and an append
//	rounds.go, shared*.go, arrears.go syncs that several logs share
//	purge.go                         taking erased texts out of the files
//	survey.go, origin.go, owner.go   what a start concludes: damaged, old, a copy, or another node's
//	space.go, stock.go, quota.go     going on when the disk is full
//	doubt.go, spoiled.go             a disk that cannot sync, and a folder that is corrupt
//
// A store that names no owner is refused if it has a trace of another node: copies that are kept for this very node, a
// cache that was written under another certificate, another sender's ids in the conversations, or mail beside a key that
// has never run. One of format 2 with no trace needs a friend's proof if it was copied or put back, or if its mark is
// missing or was moved in. Package folder has the signs that say on which disk data/ lay.
package store
