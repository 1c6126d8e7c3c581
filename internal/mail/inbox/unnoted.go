package inbox

import (
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An acknowledgement covers all earlier ones. So if one is lost with a part of the disk, a later one still frees its entries,
// but what an application wrote of them in that batch is gone. The replay is the last to see those entries.

const (
	// mostUnnoted bounds their memory. Those that lie nearest to the last hole stay.
	mostUnnoted = 4096
	// longestUnnoted has room for a choice with blanks around it. A longer body is left out.
	longestUnnoted = 4 * mail.MaxChoice
)

// noteBeforeHole takes each replayed verdict.
func (in *Inbox) noteBeforeHole(v *verdict, r *record) {
	if r.entry == nil || !mail.OwnTray.Has(v.tray) || !in.log.Past.HasHoleAfter(maillog.MarkOf(v.Key)) {
		return
	}
	m := mail.Message{ID: in.messageOf(others, v.Key, r).ID, From: r.from, Entry: maillog.MarkOf(v.Key).Entry(), Turn: in.turnOf(v).Entry()}
	fields := r.entry.fields()
	if m.ReplyTo, m.FromPerson = fields.ReplyTo, fields.FromPerson; len(r.entry.body()) <= longestUnnoted {
		m.Body = slices.Clone(r.entry.body())
	}
	in.unnoted = append(in.unnoted[max(0, len(in.unnoted)+1-mostUnnoted):], m)
}

// keepUnnoted is part of Open. It leaves out what readers will still get, and what they never may.
func (in *Inbox) keepUnnoted(dropped map[*verdict]bool) {
	in.unnoted = slices.DeleteFunc(in.unnoted, func(m mail.Message) bool {
		v := in.byKey[in.log.Key(mark.OfEntry(m.Entry))]
		return v != nil && (v.unread || dropped[v] || in.gone[v.Key] && !in.freedApart[v.Key])
	})
}

// Unnoted returns the node's own freed messages after which the log lacks records. Each has only its id, sender, places,
// ReplyTo and a short body. The caller must not change them.
func (in *Inbox) Unnoted() []mail.Message { return in.unnoted }
