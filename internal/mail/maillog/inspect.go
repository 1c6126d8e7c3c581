package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
	"harborline.example/voltmesh/internal/mail/maillog/local"
)

// Inspect returns the users' records in one record of a disk: of the node's own log, or of a friend's copies. The keys
// are the log's owner's. It is for the simulator, which tells its judge where copies really were.
func Inspect(keys identity.Keys, own bool, onDisk []byte) []Record {
	run, body, err := local.ParseOnDisk(onDisk)
	if !own {
		var m keeper.Message
		if m, err = keeper.ParseMessage(onDisk); err != nil || m.Verb != keeper.Batch {
			return nil
		}
		secrets := copies.NewSecrets(keys)
		run = m.Run
		body, err = secrets.OpenBatch(&m)
	}
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Collect((&batch.Batch{Run: run}).Records(body)), func(r Record) bool { return r.Data[0] < FirstKind })
}
