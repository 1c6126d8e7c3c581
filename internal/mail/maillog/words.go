package maillog

import (
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The log's users need these of the packages below, and so import none of them.

// Types.
type (
	Record = batch.Record
	Home   = batch.Home
	Level  = batch.Level
	Fork   = past.Fork

	Config   = copies.Config
	Host     = copies.Host
	Office   = copies.Office
	Reading  = copies.Reading
	Peek     = copies.Peek
	Passages = copies.Passages
	Medium   = copies.Medium
)

// Constants.
const (
	Durable   = batch.Durable
	Safe      = batch.Safe
	Kept      = batch.Kept
	Confirmed = batch.Confirmed

	FirstKind  = batch.FirstKind
	LetterKind = batch.LetterKind
	EntryKind  = batch.EntryKind
	BriefKind  = batch.BriefKind
	StateKind  = batch.StateKind

	RecordOverhead = batch.RecordOverhead
	RereadGap      = copies.RereadGap
)

// MarkOf undoes [Log.Key].
func MarkOf(key mark.Mark) mark.Mark { return batch.MarkOf(key) }

// OnOwnBranch is [batch.OnOwnBranch].
func OnOwnBranch(key mark.Mark) bool { return batch.OnOwnBranch(key) }

// OnOneBranch is [batch.OnOneBranch].
func OnOneBranch(a, b mark.Mark) bool { return batch.OnOneBranch(a, b) }

// Brief is [batch.Brief].
func Brief(buffer []byte, kind byte, head, tail []byte) []byte {
	return batch.Brief(buffer, kind, head, tail)
}

// ReadBrief is [batch.ReadBrief].
func ReadBrief(data []byte) *wire.Reader { return batch.ReadBrief(data) }
