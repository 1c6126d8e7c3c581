package outbox

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A trimmer says what the log must keep of the letters and outcomes. It is a [maillog.User].
type trimmer struct {
	component
	brief []byte // the last that was carried
}

// Live implements [maillog.User].
func (t *trimmer) Live() int { return t.o.live }

// End implements [maillog.Ender]. A letter with no outcome in its place would have no state at all.
func (t *trimmer) End(record maillog.Record, enough func(maillog.Home) bool) (end maillog.Record, wanted bool) {
	if record.Data[0] != kindLetter {
		return end, false
	}
	i := t.o.ledger.finals.of(record.Mark)
	if i < 0 || enough(t.o.ledger.home(i)) {
		return end, false
	}
	m := t.o.ledger.letter(i)
	return maillog.Record{Mark: maillog.MarkOf(m.final.Key), Data: m.encodeFinal(named), Home: m.home}, true
}

// Carry implements [maillog.User].
func (t *trimmer) Carry(record maillog.Record) []byte {
	o := t.o
	kind, r := record.Data[0], wire.NewReader(record.Data[1:])
	if kind == kindLetter {
		m := o.catalog.byNumber[record.Mark]
		if m == nil || m.hasOutcome() {
			return nil
		}
		if m.moveTo(record.Home); m.lapse != nil || m.isNoted() {
			return m.encodeLetter(nil)
		}
		return m.encodeLetter(readLetter(r).body)
	}
	if kind == kindStanding {
		_, number := readNote(r, record.Mark)
		if m := o.catalog.byNumber[number]; m != nil && m.final == nil && m.standing == readStanding(r) {
			return record.Data
		}
	}
	switch kind {
	case kindWithheld:
		_, number := readNote(r, record.Mark)
		return o.withholding.carry(number)
	case kindWaiting:
		o.herald.trimmed(record)
	case kindReminder:
		return t.carryReminder(record, r)
	case kindLapse, kindUnsentLapse:
		_, number := readNote(r, record.Mark)
		return t.carryLapse(record, number)
	case kindCancel:
		_, number := readNote(r, record.Mark)
		if m := o.catalog.byNumber[number]; m != nil && !m.hasOutcome() && m.lapse == nil {
			return record.Data
		}
	case kindBriefLapse, kindBriefUnsentLapse:
		return t.carryLapse(record, mark.Read(maillog.ReadBrief(record.Data), record.Mark))
	case kindFinal:
		_, number := readNote(r, record.Mark)
		return t.carryFinal(record, number, r.Rest())
	case kindBriefFinal:
		_, _, number, _, _ := readBriefFinal(record)
		return t.carryFinal(record, number, nil)
	}
	return nil
}

func (t *trimmer) carryLapse(record maillog.Record, number mark.Mark) []byte {
	l := &t.o.ledger
	i := l.lapses.of(number)
	if i < 0 || l.lapses.Key(i) != t.log.Key(record.Mark) || t.o.catalog.byNumber[number] == nil && l.finals.of(number) < 0 {
		return nil
	}
	if alias := l.lapses.At(i).Alias; !alias.None() {
		return number.Append(alias.Append([]byte{kindLapse}, none), none)
	}
	kind := byte(kindBriefLapse)
	if m := t.o.catalog.byNumber[number]; m != nil && m.final == nil && lapsedUnsent(record.Data[0]) {
		kind = kindBriefUnsentLapse
	}
	t.brief = maillog.Brief(t.brief, kind, nil, number.Append(make([]byte, 0, mark.MaxSize), record.Mark))
	return t.brief
}

// carryFinal takes what follows the number, unless the record is a brief.
func (t *trimmer) carryFinal(record maillog.Record, number mark.Mark, rest []byte) []byte {
	o := t.o
	l, key, alias, keeps := &o.ledger, t.log.Key(record.Mark), none, false
	if rest != nil {
		d := o.names[readAddress(wire.NewReader(rest)).to]
		if keeps = d != nil && d.keeps != nil && d.keeps.Key == key; keeps {
			alias = d.keeps.Alias
		}
	}
	i := l.finals.of(number)
	if i >= 0 && l.finals.Key(i) == key {
		alias = l.finals.Shared(i).alias
		l.move(i, record.Home)
		// A replay files a letter to the node itself at once, even behind outcomes that cannot be shown yet.
		if m := o.catalog.byNumber[number]; m != nil && len(o.settlement.settling) > 0 && !key.Less(o.settlement.settling[0].final.Key) {
			m.home = record.Home
		}
	} else if !keeps {
		return nil
	}
	switch brief := alias.None() && !keeps; {
	case brief && rest == nil:
		return record.Data
	case brief:
		t.brief = briefFinal(t.brief, record.Mark, address{l.finals.Shared(i).role, l.to(i).name}, l.tag(i), number, l.finals.Shared(i).verdict, l.finals.Shared(i).era)
		return t.brief
	case rest == nil: // a fork has given a brief an alias
		m := l.letter(i)
		m.to = newDestination(m.to.name)
		rest = m.encodeFinal(named)[len(encodeNote(kindFinal, number)):]
	}
	if number == record.Mark {
		number = none
	}
	return slices.Concat(number.Append(alias.Append([]byte{kindFinal}, none), none), rest)
}

func (t *trimmer) carryReminder(record maillog.Record, r *wire.Reader) []byte {
	_, number := readNote(r, record.Mark)
	m := t.o.catalog.byNumber[number]
	if m == nil || m.hasOutcome() || m.standIn != record.Mark {
		return nil
	}
	m.moveTo(record.Home)
	return m.encodeReminder()
}
