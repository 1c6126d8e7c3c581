// Package export makes one dated table of all that a node knows of the mail of one tray: what its logbook has, and what its
// inbox, its outbox and its conversations still have. Only those can give a message's text.
package export

import (
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
	"unique"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/apps/logbook"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// mostText is the bytes of a body that a row has.
const mostText = 200

// A Table is filled from the outbox, the inbox, the conversations, the logbook and the outcomes, in that order. A message only
// moves from an earlier one of those to a later, so none is missed.
type Table struct {
	// MostUndated limits the rows that only the outcomes have, as after a lost disk. The newest stay.
	MostUndated int

	self    string
	rows    []*row
	byID    map[key]*row
	undated []*row
}

// New takes the tray's address.
func New(self string) *Table { return &Table{self: self, byID: map[key]*row{}} }

type key struct {
	id   string
	kind logbook.Kind
}

type row struct {
	id, text string
	with     unique.Handle[string]
	servedBy unique.Handle[string] // zero unless it was to a role
	date     int64
	place    uint64 // in the log, which orders those of one second
	delayS   int32  // or -1
	dateIs   wire.Accuracy
	kind     logbook.Kind
	outcome  logbook.Outcome
	urgent   bool
	sight    sight
}

// A sight says whether a row is written, and what may change it.
type sight uint8

const (
	shown     sight = iota
	bare            // only its outcome is known
	unsettled       // by the outbox's word, against which a line does not count: its outcome may not be safe to show yet
	erased
)

// settle takes one source's word on how it stands.
func (r *row) settle(outcome logbook.Outcome, servedBy string) {
	if r.outcome = max(r.outcome, outcome); outcome == logbook.Delivered && servedBy != "" {
		r.servedBy = unique.Make(servedBy)
	}
}

// Add enters a line, or adds to what is known of its message. The text may be empty.
func (t *Table) Add(l *logbook.Line, text string, isErased bool) {
	r := t.byID[key{l.ID, l.Kind}]
	if r == nil || l.Kind == logbook.Gap {
		r = &row{id: l.ID, with: unique.Make(l.With), kind: l.Kind, outcome: l.Outcome, sight: erased, delayS: -1}
		t.rows, t.byID[key{l.ID, l.Kind}] = append(t.rows, r), r
	}
	if r.sight == erased && !isErased {
		r.sight = shown
	}
	if r.sight != unsettled {
		r.settle(l.Outcome, string(l.ServedBy))
	}
	if l.Date != 0 && (r.date == 0 || l.DateIs <= r.dateIs) {
		r.date, r.dateIs = l.Date, l.DateIs
	}
	if l.Outcome > logbook.Unconfirmed {
		r.delayS = int32(l.DelayS)
	}
	r.place, r.urgent, r.text = cmp.Or(l.Born.Place, r.place), r.urgent || l.Urgent, cmp.Or(r.text, text)
}

// AddWaiting takes a line of the outbox. No erasure hides a message that may yet leave.
func (t *Table) AddWaiting(l logbook.Line, isErased bool) {
	t.Add(&l, "", isErased && l.Outcome != logbook.Pending)
	if r := t.byID[key{l.ID, l.Kind}]; r.sight == shown {
		r.sight = unsettled
	}
}

// AddEntry takes one of the conversations.
func (t *Table) AddEntry(e *client.Entry) {
	l := logbook.Line{ID: e.ID, With: e.With, Urgent: e.Urgent, Kind: logbook.Sent, Date: logbook.DateOf(e.At.Add(time.Duration(e.DelayS) * time.Second)), DelayS: uint32(e.DelayS)}
	switch e.AgeIs {
	case client.AtLeast:
		l.DateIs = wire.AtLeast
	case client.Estimated:
		l.DateIs = wire.Estimated
	}
	switch e.Kind {
	case client.EntryReceived:
		l.Kind, l.Outcome = logbook.Received, logbook.Delivered
		fallthrough
	case client.EntrySent:
		t.Add(&l, TextOf(e.Body, e.Type), false)
	case client.EntryOutcome:
		if r := t.byID[key{e.ID, logbook.Sent}]; r != nil {
			r.settle(logbook.OutcomeOf(mail.State(e.State), mail.Reason(e.Reason)), e.ServedBy)
		}
	}
}

// AddOutcome takes one of the outbox's list. It asks about an erasure only if nothing else knows the message.
func (t *Table) AddOutcome(o *mail.Outcome, mayBeErased func() bool) {
	outcome := logbook.OutcomeOf(o.State, o.Reason)
	if r := t.byID[key{o.ID, logbook.Sent}]; r != nil {
		r.settle(outcome, string(o.ServedBy))
	} else if !mayBeErased() {
		r = &row{id: o.ID, with: unique.Make(string(o.To)), kind: logbook.Sent, sight: bare, delayS: -1}
		r.settle(outcome, string(o.ServedBy))
		if t.byID[key{o.ID, logbook.Sent}], t.undated = r, append(t.undated, r); len(t.undated) > t.MostUndated {
			delete(t.byID, key{t.undated[0].id, logbook.Sent})
			t.undated[0], t.undated = nil, t.undated[1:]
		}
	}
}

// TextOf returns the start of a body on one line, or says what it is.
func TextOf(body []byte, mediaType string) string {
	if mediaType != "" && !strings.HasPrefix(strings.ToLower(mediaType), "text/") || !utf8.Valid(body) {
		return "[" + strconv.Itoa(len(body)) + " bytes of " + cmp.Or(mediaType, "data") + "]"
	}
	text := strings.ToValidUTF8(string(body[:min(len(body), mostText)]), "")
	if len(body) > mostText {
		text += "…"
	}
	return strings.TrimSpace(strings.Map(func(c rune) rune {
		if unicode.In(c, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return ' '
		}
		return c
	}, text))
}

var (
	directions = [...]string{logbook.Received: "received", logbook.Sent: "sent", logbook.Gap: "gap"}
	doubts     = [...]string{wire.Exact: "", wire.AtLeast: "or_earlier", wire.Estimated: "estimated"}
	outcomes   = [...][2]string{
		logbook.Pending: {"pending"}, logbook.Delivered: {"delivered"},
		logbook.Unconfirmed: {"failed", "unconfirmed"}, logbook.Unknown: {"failed", "unknown"}, logbook.Expired: {"failed", "expired"},
	}
)

// Write gives the rows as CSV, in the order of their dates, with the undated first. It leaves out sent mail unless that is asked for.
func (t *Table) Write(w io.Writer, withSent bool) error {
	t.byID, t.undated, t.rows = nil, nil, append(t.undated, t.rows...)
	sorts.Stable(t.rows, func(a, b *row) int { return cmp.Or(cmp.Compare(a.date, b.date), cmp.Compare(a.place, b.place)) })
	table := csv.NewWriter(w)
	table.Write([]string{"date", "date_is", "direction", "from", "to", "id", "urgent", "state", "reason", "delay_s", "text", "served_by"}) // it keeps its first error
	for _, r := range t.rows {
		if r.sight != erased && (withSent || r.kind != logbook.Sent) && table.Write(t.cells(r)) != nil {
			break
		}
	}
	table.Flush()
	return table.Error()
}

func (t *Table) cells(r *row) []string {
	date, doubt, delay, urgent, servedBy := "", "unknown", "", "", ""
	if r.sight != bare {
		urgent = strconv.FormatBool(r.urgent)
	}
	if r.date != 0 {
		date, doubt = time.Unix(r.date, 0).UTC().Format(time.RFC3339), doubts[r.dateIs]
	}
	if r.delayS >= 0 && r.outcome > logbook.Unconfirmed {
		delay = strconv.Itoa(int(r.delayS))
	}
	if r.servedBy != (unique.Handle[string]{}) {
		servedBy = lists.AsText(r.servedBy.Value())
	}
	from, to := lists.AsText(r.with.Value()), lists.AsText(t.self)
	switch r.kind {
	case logbook.Gap:
		return []string{date, doubt, directions[r.kind], "", "", "", "", "", "", "", "The disk was full, so some messages may be missing from here on.", ""}
	case logbook.Sent:
		from, to = to, from
	}
	return []string{date, doubt, directions[r.kind], from, to, lists.AsText(r.id), urgent, outcomes[r.outcome][0], outcomes[r.outcome][1], delay, asText(r.text), servedBy}
}

// asText also keeps a spreadsheet from making a number or a date of a text, such as a telephone number.
func asText(text string) string {
	if text != "" && strings.Trim(text, "0123456789 .,:/-+()%$Ee") == "" && strings.ContainsAny(text, "0123456789") {
		return "'" + text
	}
	return lists.AsText(text)
}
