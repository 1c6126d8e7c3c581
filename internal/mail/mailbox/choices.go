package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// choiceTable has an [identity.Conflict] under each name. A row stays once a notice has settled it, and then changes nothing.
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
		r := wire.NewReader(row.Value)
		if c := identity.ReadConflict(r); err == nil && r.Close() == nil {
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

// noteChoices stores each conflict, after the pin of the side that the node keeps to. It waits while the disk takes no writes.
// Any other refusal is that of the quota, or closes the log, and each opening starts again.
func (b *Box) noteChoices(now time.Duration) {
	if b.choices == nil || b.notedChoices == b.choices.ChoiceChanges() || b.log.Failing() {
		return
	}
	b.notedChoices = b.choices.ChoiceChanges()
	for _, c := range b.choices.Choices() {
		if b.outbox.Pins.Lacks(c.Name()) {
			b.outbox.Pins.Write(now, c.Name())
		}
		key := state.Key{Table: choiceTable, Name: string(c.Name())}
		if _, found, _ := b.state.Get(key); !found {
			b.state.Commit(now, state.Change{Put: []state.Put{{Key: key, Value: c.Append(nil)}}}, func(error) {})
		}
	}
}
