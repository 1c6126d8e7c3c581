package migrate_test

import (
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// The shelter's log has no trace of its old letters, as if its archive had emptied. Only the farm gets a copy of the clinic's converted mail.
func TestNewMailPassesNoUnreadLetterFromAnEmptyArchive(t *testing.T) {
	knownissue.Expect(t, "New mail can pass unread mail from before version 0.4")
	_, selfs := unpack(t, fixture.Format1)
	w := darkTown(t, 1, story, selfs)
	w.put(clinic, storeOf(clinic))
	w.start(clinic, shelter, farm)
	w.Run(patience)
	w.expect("the converted inbox", w.inbox(clinic), messageLines(oldInbox))
	w.Kill(farm)
	w.Kill(clinic)
	w.Start(mast)
	w.Run(patience)
	w.wipe(clinic)
	w.Run(patience)

	news := line(w.offer(shelter, mail.Offer{To: clinic, Body: []byte("new")}).ID, []byte("new"))
	w.Run(patience)
	r := &reader{}
	w.read(clinic, format1.Inbox, r, 100)
	w.Start(farm)
	w.Run(patience)
	w.expect("the inbox", w.read(clinic, format1.Inbox, r, 100), append(messageLines(oldInbox), news))
}
