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
	// While one other node has hogPart of a full inbox, the rest may go sparePart beyond it: each up to smallPart, or with urgent mail.
	hogPart, sparePart, smallPart = 1.0 / 4, 1.0 / 32, 1.0 / 128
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

func (in *Inbox) partOf(s *source) float64 {
	if s == nil {
		return 0
	}
	return in.part(s.unread, s.bytes)
}

// countEntry is for one that comes or goes.
func (in *Inbox) countEntry(v *verdict, sign int) {
	s, bytes := v.from, sign*(int(v.size)+entryOverhead)
	in.bytes, s.bytes, s.unread = in.bytes+bytes, s.bytes+bytes, s.unread+sign
	if s.name != in.Name && in.partOf(s) > in.partOf(in.hog) {
		in.hog = s
	}
	if in.trays.count(in.Name, v, sign); sign < 0 {
		in.log.Ended(v.Key)
	}
}

// roomFrom sees to it that no other node's mail keeps out everybody's. The source may be nil.
func (in *Inbox) roomFrom(s *source, hurried bool) bool {
	filled := in.filled()
	return filled < 1 || filled < 1+sparePart && s != in.hog && in.partOf(in.hog) >= hogPart && (hurried || in.partOf(s) < smallPart)
}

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
