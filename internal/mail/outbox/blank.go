package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// purgedVerdicts are those that a blanked letter keeps, in case every copy of its outcome is lost. It could not be sent again.
var purgedVerdicts = [...]letter.Verdict{letter.Taken, letter.Refused, refusedForNobody, letter.Unknown}

// encodeSettled leaves out the deadline, so it is shorter than the letter even if that has a body of one byte.
func (l *letterRecord) encodeSettled(verdict letter.Verdict) []byte {
	b := []byte{kindLetter, lapsedFlag | wire.Bit(l.bound, boundFlag) | wire.Bit(l.asksFirst, asksFirstFlag)}
	if !l.place.None() {
		b = l.place.Append(append(b, hasPlace), none)
	}
	b = append(b, hasOutcome+byte(slices.Index(purgedVerdicts[:], verdict)))
	return wire.AppendMillis(wire.AppendMoment(l.era.Append(l.tag.Append(l.address.append(b))), l.accepted), 0)
}

// Blank implements [maillog.Blanker]. A letter with no body lapses unless its outcome is known, so that needs a copy first.
// One that is merely gone keeps its body, since it may be the twin of a pending one, which would lapse with it.
func (t *trimmer) Blank(record maillog.Record) (maillog.Text, []byte) {
	o := t.o
	if record.Data[0] != kindLetter {
		return maillog.NoText, nil
	}
	l := readLetter(wire.NewReader(record.Data[1:]))
	number := o.presentNumber(record.Mark, &l)
	m, i := o.catalog.byNumber[number], o.ledger.finals.of(number)
	lapsed, gone := o.ledger.lapses.of(number) >= 0, i < 0 && m == nil
	copied := i >= 0 && t.log.Copier.Copied(o.ledger.home(i))
	var kept letter.Trailer
	if !gone && !copied { // the outcome has yet to name its person
		kept = l.trailer.OnlyPerson()
	}
	switch {
	case len(l.body) == 0 && l.trailer == "":
		return maillog.NoText, nil
	case lapsed && (len(l.body) > 0 || l.trailer != kept):
	case gone:
		return maillog.NoText, nil
	case i < 0:
		return maillog.LiveText, nil
	case !copied:
		return maillog.DyingText, nil
	case slices.Contains(purgedVerdicts[:], o.ledger.finals.Shared(i).verdict):
		return maillog.DeadText, l.encodeSettled(o.ledger.finals.Shared(i).verdict)
	}
	r := wire.NewReader(record.Data[2 : len(record.Data)-len(l.body)])
	if r.Skip(hasTrailer) {
		r.Bytes(letter.MaxTrailer)
	}
	return maillog.DeadText, append(appendTrailer([]byte{kindLetter, record.Data[1] | lapsedFlag}, kept), r.Rest()...)
}

// repeatPurge follows a body that was written again under a new number, so that an erasure since the old one still covers it.
// A letter that gets its number only to lapse leaves its body in the old record.
func (o *Outbox) repeatPurge(now time.Duration, old mark.Mark, body []byte) {
	if len(body) == 0 {
		o.log.Ended(o.log.Key(old))
	} else if o.log.PurgedAfter(o.log.Key(old)) {
		o.log.Join()
		o.log.Purge(now)
	}
}
