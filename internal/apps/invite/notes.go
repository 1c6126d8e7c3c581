package invite

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A note keeps an invitation that waits for the owner in the node's log, since its sender has been told that it is here.
type note struct {
	reading
	Name   identity.Name
	Keys   identity.Generation
	Letter letter
	Left   time.Duration
}

// recover takes the invitations of names that the book has lost.
func (b *book) recover(notes []mail.Note) {
	for _, logged := range notes {
		var n note
		if json.Unmarshal(logged.Data, &n) != nil {
			continue
		}
		if t := b.with(n.Name); t.Stage == "" && n.Keys >= t.Keys && b.at(received) < MostOpen {
			t.Keys = n.Keys
			t.hearInvitation(b.Clock, n.Letter, n.Left-n.resume(b.Wall).Sub(n.Clock))
		}
	}
}

// changeOf returns what turns those notes into the book's own.
func (b *book) changeOf(notes []mail.Note) (drop []mail.NoteKey, add []mail.Note) {
	var kept []mail.NoteKey
	for _, t := range b.Talks {
		if t.Stage != received {
			continue
		}
		key := mail.InvitationNotes.Of(fmt.Sprint(t.Name, " ", t.Theirs, " ", t.Since.UnixNano()))
		if kept = append(kept, key); !slices.ContainsFunc(notes, func(n mail.Note) bool { return n.Key == key }) {
			data, _ := json.Marshal(note{b.reading, t.Name, t.Keys, letter{Mine: t.Theirs, MustDial: t.TheyMustDial, Try: t.Try}, t.left(b.Clock)})
			add = append(add, mail.Note{Key: key, Data: data})
		}
	}
	for _, n := range notes {
		if !slices.Contains(kept, n.Key) {
			drop = append(drop, n.Key)
		}
	}
	return slices.Compact(drop), add
}
