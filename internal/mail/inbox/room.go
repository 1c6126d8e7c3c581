package inbox

import (
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

const (
	// maxVerdicts bounds those on one sender's letters that it has not reported as settled.
	maxVerdicts = 400_000
	// A record that lets this many verdicts be forgotten frees more room than it takes, apart from its body.
	several = 4
	// verdictMemory is the bytes that one takes at a start, with the index of its batch.
	verdictMemory = 500
)

// memoryShare is the part of [Config.Memory] that so many verdicts take.
func (in *Inbox) memoryShare(verdicts int) float64 {
	if in.Memory == 0 {
		return 0
	}
	return float64(verdicts) * verdictMemory / float64(in.Memory)
}

// part is how much of the inbox so many entries and bytes take.
func (in *Inbox) part(entries, bytes int) float64 {
	return max(float64(bytes)/maxBytes, in.memoryShare(entries))
}

func (in *Inbox) filled() float64 { return in.part(in.unread(), in.used()) }

// mayWrite reports whether there is room for a verdict with a body of that size. Only a record lets settled verdicts be
// forgotten. So one that frees more than it takes may use the reserve, and with no body all of that.
func (in *Inbox) mayWrite(s *source, oldest mark.Mark, need maillog.Need, size int) bool {
	freed := s.search(oldest)
	switch {
	case len(s.verdicts)-freed >= maxVerdicts:
		return false
	case freed < several+size/maillog.RecordOverhead:
		return in.log.Room(need, size)
	case need == maillog.Small:
		return !in.log.Failing()
	}
	return in.log.Room(maillog.Small, size)
}

// owesTooMuch reports whether the verdicts that senders still want take more than an eighth of the disk, or more than
// is left of it, or too much memory.
func (in *Inbox) owesTooMuch() bool {
	return int64(in.owed) > in.log.DiskSize()/8 || !in.log.Room(maillog.Ordinary, in.owed) || in.memoryShare(in.unsettled) > 1
}
