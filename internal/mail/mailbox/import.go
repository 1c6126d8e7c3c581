package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/inbox"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// An Importer brings the mail of an earlier format into the log. Package migrate has the one that there is.
type Importer interface {
	// Advance follows each [maillog.Log.Advance] at once, and may keep the log closed. It returns when it is next due.
	Advance(now time.Duration) (next time.Duration)
	// NewArchive returns an empty one, each time that the log opens.
	NewArchive() Archive
	// Unwrap takes a cursor of the earlier format, or of an archive, and returns the box's own cursor that is in it.
	Unwrap(list feed.List, cursor string) (own string, ok bool)
}

// An Archive indexes what was imported, apart from the letters that went to the outbox. Once it is open it stands in
// front of the box's own desk. A box whose archive is empty lets go of it, and so pays nothing for it.
type Archive interface {
	Desk
	inbox.Archive
	Replay(maillog.Record)
	Open(behind OwnDesk) (empty bool)
	Origins() map[letter.Tag][]byte
	Advance(now time.Duration)
	Close()
}

// An OwnDesk has the mail that has come since the import.
type OwnDesk interface {
	Desk
	// HasHadAny reports whether the reader with that cursor may have had some of it from that sender.
	HasHadAny(now time.Duration, cursor string, sender identity.Name) bool
}

// NoImports is for a box that has never had mail of an earlier format.
func NoImports(*maillog.Log) Importer { return noImporter{} }

type (
	noImporter   struct{}
	emptyArchive struct{ Archive }
)

func (noImporter) Advance(time.Duration) time.Duration     { return wire.Never }
func (noImporter) NewArchive() Archive                     { return emptyArchive{} }
func (noImporter) Unwrap(feed.List, string) (string, bool) { return "", false }
func (emptyArchive) Replay(maillog.Record)                 {}
func (emptyArchive) Open(OwnDesk) bool                     { return true }
