package api

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func (f *fake) InboxOf(_ identity.Name, after string, limit int) ([]mail.Message, string, error) {
	return f.Inbox(after, limit)
}
func (f *fake) AddReader(identity.Name) error    { return f.err }
func (f *fake) IsForward(identity.Name) bool     { return false }
func (f *fake) RemoveReader(identity.Name) error { return f.err }

func (f failing) InboxOf(_ identity.Name, after string, limit int) ([]mail.Message, string, error) {
	return f.Inbox(after, limit)
}

func TestAWarningNamesOnlyTheReaderThatIsStuck(t *testing.T) {
	warnings := Status{Readers: []readers.State{
		{Name: "archive", Backlog: mail.Backlog{Messages: 3, Waited: readers.StuckAfter}},
		{Name: "pager", Backlog: mail.Backlog{Messages: 900, Waited: readers.StuckAfter - 1}},
	}}.Warnings()
	i := slices.IndexFunc(warnings, func(w client.Warning) bool { return w.Code == "reader_stuck" })
	if i < 0 || !strings.Contains(warnings[i].Text, "archive (3 messages") || strings.Contains(warnings[i].Text, "pager") {
		t.Error(warnings)
	}
}
