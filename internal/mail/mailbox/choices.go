package mailbox

import (
	"bytes"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// choiceTable has a [post.Choice] under each name. A row stays once a notice has settled it, and then changes nothing.
// Past the quota, only the cache and friends keep a conflict.
var choiceTable = &state.Table{ID: state.KeyChoices, Class: state.Reserved, NoTexts: true, Quota: state.Quota{Rows: 256, Bytes: 256 << 10, Tombstones: 1}}

// TakesMail implements [post.ClosingUser].
func (b *Box) TakesMail(now time.Duration) bool { return b.inbox != nil && b.hasNotices(now) }

// Pinned implements [post.PinningUser].
func (b *Box) Pinned(id wire.ID) (post.KeyHint, bool) {
	if b.outbox == nil {
		return 0, false
	}
	return b.outbox.Pins.Of(id)
}

// restoreChoices must come before any letter is sent or taken.
func (b *Box) restoreChoices(now time.Duration) {
	if b.choices == nil {
		return
	}
	for row, err := range b.state.Scan(state.Key{Table: choiceTable}, "") {
		if c, damage := post.ParseChoice(row.Value); err == nil && damage == nil {
			b.choices.Restore(c)
		}
	}
	doubted, inherited := b.choices.ApplyPins()
	for _, name := range doubted {
		b.dropEarly(name)
	}
	for _, name := range inherited {
		if b.outbox.Pins.Lacks(name) && b.log.Room(maillog.Ordinary, 0) {
			b.outbox.Pins.Write(now, name)
		}
	}
	b.notedChoices = 0
}

// noteChoices keeps the keys in a row though the office has forgotten them, as it does a correspondent's after many others.
func (b *Box) noteChoices(now time.Duration) {
	if b.choices == nil || b.notedChoices == b.choices.ChoiceChanges() {
		return
	}
	b.notedChoices = b.choices.ChoiceChanges()
	for _, c := range b.choices.Choices() {
		put := state.Put{Key: state.Key{Table: choiceTable, Name: string(c.Conflict.Name())}, Value: c.Append(nil)}
		if row, found, _ := b.state.Get(put.Key); !found || c.Used != nil && !bytes.Equal(row.Value, put.Value) {
			b.state.Commit(now, state.Change{Put: []state.Put{put}}, func(error) {}) // the next opening tries again
		}
	}
}
