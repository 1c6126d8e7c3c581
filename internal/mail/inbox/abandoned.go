package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A letter that was under way at a loss may have an entry at a friend that has not answered. Its sender may call it unknown, so
// that later mail can go. Such an entry would come out of order when it turns up, so it is never listed.

const kindAbandoned = batch.AbandonedKind // a sender, the numbers, and any position that was claimed

// abandoned has those letters. Its records are always live, as an old disk can turn up at any time. It is a [maillog.User].
type abandoned struct {
	log      *maillog.Log
	bySender map[identity.Name][]abandonment
	live     int
	dropped  map[mail.Tray][]mail.Message // by Open, until a client takes them
}

// An abandonment is of letters whose entries come after a position. Version 0.7 can name delivered ones too, which do not.
type abandonment struct {
	numbers  mark.Set
	position mark.Mark
}

// pass comes just before a letter is taken, and joins its batch. It notes those that are claimed, and lie between the sender's
// last and that letter. A sender on an image may have had one of the others taken since.
func (a *abandoned) pass(now time.Duration, s *source, claimed abandonment, number mark.Mark) {
	var passed mark.Set
	for _, run := range claimed.numbers {
		if last := s.lastNumber(); run.Beside(last) {
			run.Place = max(run.Place, last.Place+1)
		}
		if run.Beside(number) {
			run.Last = min(run.Last, number.Place-1)
		}
		if run.Place <= run.Last && s.lastNumber().Less(run.Mark) && run.End().Less(number) {
			passed.Add(run)
		}
	}
	if passed != nil {
		a.note(a.log.AppendLazily(now, claimed.position.Append(passed.Append(wire.AppendBytes([]byte{kindAbandoned}, s.name)), none)))
		a.log.Join()
	}
}

func (a *abandoned) note(record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	from, noted := identity.ReadName(r), abandonment{numbers: mark.ReadSet(r)}
	if r.Len() > 0 {
		noted.position = mark.Read(r, none)
	}
	a.bySender[from], a.live = append(a.bySender[from], noted), a.live+len(record.Data)+maillog.RecordOverhead
}

// has takes a letter, and the key of its entry.
func (a *abandoned) has(from identity.Name, number, entry mark.Mark) bool {
	return slices.ContainsFunc(a.bySender[from], func(noted abandonment) bool {
		return noted.numbers.Has(number) && a.log.Key(noted.position).Less(entry)
	})
}

// Live implements [maillog.User].
func (a *abandoned) Live() int { return a.live }

// Carry implements [maillog.User].
func (a *abandoned) Carry(record maillog.Record) []byte {
	if record.Data[0] != kindAbandoned {
		return nil
	}
	return record.Data
}

// dropAbandoned is part of Open. A refusal of no era has the letter, and any repeat of its key, called unknown.
func (in *Inbox) dropAbandoned(now time.Duration, all []*verdict, dropped map[*verdict]bool) {
	room := mail.PageBytes
	in.abandoned.dropped = map[mail.Tray][]mail.Message{}
	for _, v := range all {
		if v.unread && in.abandoned.has(v.from.name, v.number.Mark, v.Key) && !in.gone[v.Key] && !in.acked[others].Passed(in.log, &v.Item) {
			dropped[v] = true
			if r, err := parseRecord(in.log.Read(v.home, maillog.MarkOf(v.Key))); err == nil && r.entry != nil && int(v.size) <= room {
				m := in.messageOf(others, v.Key, &r)
				m.Age = r.entry.age + in.since(now, v, r.entry.takenAt)
				m.AgeIs = max(r.entry.ageIs, in.accuracyOfStay(now, v, m.Age))
				tray := v.tray
				if mail.OwnTray.Has(tray) {
					tray = mail.OwnTray
				}
				in.abandoned.dropped[tray], room = append(in.abandoned.dropped[tray], m), room-int(v.size)
			}
			in.write(now, v.from, &record{number: v.number, tag: v.tag, oldest: v.from.oldest, refused: true, era: noEra})
		}
	}
}

// TakeAbandoned returns, once, the messages that Open has dropped as their senders gave them up. No reader may get one now.
// But the page has no other copy of one that it has shown already.
func (in *Inbox) TakeAbandoned() (messages map[mail.Tray][]mail.Message) {
	messages, in.abandoned.dropped = in.abandoned.dropped, nil
	return messages
}
