package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A half-open node lists no entry from before its loss, since its acknowledgement may be at a friend that is away. But a
// reader that has kept its cursor knows what it has had. It goes on in the old log, as far as that is in hand with no hole.

// oldEntries are those of other senders that a half-open node has in hand.
type oldEntries struct {
	list    []oldEntry
	sorted  bool
	freed   map[mark.Mark]bool // out of turn
	cleared map[mark.Mark]bool // likewise, with all earlier ones of their senders
	taken   ids                // of keyed letters, by their marks; see repeats.go
	heard   bool               // of any record, since the last call of Grew
}

type oldEntry struct {
	mark mark.Mark
	home maillog.Home
	tray mail.Tray
}

// HearOld takes a record from before the loss, while the log is half open.
func (in *Inbox) HearOld(r maillog.Record) {
	old, rest := &in.inHand, wire.NewReader(r.Data[1:])
	switch old.heard = true; r.Data[0] {
	case kindAck:
		in.marks.ackedOld.Join(feed.ReadCursor(rest, in.log))
	case kindFreed, kindStrike, kindGone:
		for m := range readMarkList(rest) {
			old.freed[maillog.MarkOf(m)] = true
		}
	case kindCleared:
		for m := range readMarkList(rest) {
			old.cleared[m] = true
		}
	case kindID:
		if g, row, err := parseID(r.Data); err == nil && !g.refused && !g.own {
			old.taken.put(r.Mark, gist{}, row)
		}
	case kindEntry, kindTaken:
		c, err := parseRecord(r.Data)
		if err != nil || c.from == in.Name {
			return
		}
		if c.tag.Keyed() {
			old.taken.put(r.Mark, gist{}, idRow{digest: old.taken.digest(c.from, c.tag)})
		}
		if c.entry != nil && r.Home.Batch.Has(r.Mark) { // a trim's copy of one is no part of the row
			old.list, old.sorted = append(old.list, oldEntry{r.Mark, r.Home, c.entry.tray}), false
		}
	}
}

// within returns those of a run, in order.
func (o *oldEntries) within(run mark.Run) []oldEntry {
	if !o.sorted {
		sorts.By(o.list, func(a, b oldEntry) int { return mark.ByBoot(a.mark, b.mark) })
		o.list, o.sorted = slices.CompactFunc(o.list, func(a, b oldEntry) bool { return a.mark == b.mark }), true
	}
	search := func(m mark.Mark) int {
		i, _ := slices.BinarySearchFunc(o.list, m, func(e oldEntry, m mark.Mark) int { return mark.ByBoot(e.mark, m) })
		return i
	}
	return o.list[search(run.Mark):search(mark.Mark{Term: run.Term, Place: run.Last + 1, Boot: run.Boot})]
}

// resume moves a reader past the old entries that it may have. It shows each of that tray to visit, until that returns false.
func (in *Inbox) resume(now time.Duration, tray mail.Tray, c *feed.Cursor, visit func(mail.Message) bool) (more bool, _ error) {
	from, may := c[others].Resumable()
	if !may {
		return true, nil
	}
	var named []mark.Term
	for _, cursor := range [...]*feed.Cursor{c, &in.marks.shown, &in.marks.ackedOld, &in.acked} {
		named = slices.Concat(named, cursor[others].Terms(), cursor[own].Terms())
	}
	for _, run := range in.log.Unbroken(from, named) {
		for _, e := range in.inHand.within(run) {
			if c[others].Resume(e.mark); !tray.Has(e.tray) || in.inHand.freed[e.mark] || in.marks.acked(e.mark) {
				continue
			}
			r, err := parseRecord(in.log.Read(e.home, e.mark))
			if err != nil || r.entry == nil { // the store has broken, and the node is about to start again
				return false, maillog.ErrUnsure
			}
			if in.abandoned.has(r.from, r.number.Mark, in.log.Key(e.mark)) {
				continue
			}
			m := in.messageOf(others, e.mark, &r)
			stay, accuracy := in.log.SinceOld(now, r.entry.takenAt)
			m.Age, m.AgeIs = r.entry.age+stay, max(r.entry.ageIs, accuracy)
			if !visit(m) {
				return false, nil
			}
		}
	}
	return true, nil
}
