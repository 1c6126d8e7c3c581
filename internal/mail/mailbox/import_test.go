package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// Package upgrade tests what is imported.
type (
	noImporter   struct{}
	emptyArchive struct{ Archive }
)

func noImports(*maillog.Log) Importer { return noImporter{} }

func (noImporter) Advance(time.Duration) time.Duration     { return wire.Never }
func (noImporter) NewArchive() Archive                     { return emptyArchive{} }
func (noImporter) Unwrap(feed.List, string) (string, bool) { return "", false }
func (emptyArchive) Replay(maillog.Record)                 {}
func (emptyArchive) Open(Desk) bool                        { return true }
