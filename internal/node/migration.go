package node

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// A Migration brings in the mail of formats that the node does not know. Such mail can lie in an old store, in a friend's
// copy, or converted in the log. So a driver may do without one only if the node has never run on such a format.
type Migration interface {
	// Importer reports false if the old store cannot have been written with these keys.
	Importer(self identity.Self, wall func() time.Time) (_ func(*maillog.Log) mailbox.Importer, ownKeys bool)
}

func (c *Config) importer(self identity.Self, host Host) (_ func(*maillog.Log) mailbox.Importer, ownKeys bool) {
	if c.Migration == nil {
		return mailbox.NoImports, true
	}
	return c.Migration.Importer(self, host.Wall)
}
