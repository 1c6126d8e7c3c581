// Package export makes one dated table of all that a node knows of the mail of one tray: what its logbook has, and what its
// inbox, its outbox and its conversations still have. Only those can give a message's text.
package export

import (
	"cmp"
	"encoding/csv"
	"io"
	"maps"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
	"unique"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/apps/logbook"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// mostText is the bytes of a body that a row has.
const mostText = 200

// rowMemory is what a row takes with the longest text.
const rowMemory = 512

// A Table has a part of the rows at a time.
type Table struct {
	// MostUndated limits the rows that only the outcomes have, as after a lost disk. The newest stay.
	MostUndated int

	self string
	fill func(*Table) error
	most int // rows of a part

	plan   *plan // during the first reading
	cut    bool  // see plan
	later  []digest
	wanted map[digest]uint32 // the part, with its order
	rows   map[key]*row
}

// New takes the tray's address, and the bytes of memory for rows, or 0 for any amount. It reads the first part.
// Fill adds the outbox, the inbox, the conversations, the logbook and the outcomes, in that order. A message only moves from an
// earlier one of those to a later, so none is missed.
func New(self string, memory int64, fill func(*Table) error) (*Table, error) {
	t := &Table{self: self, fill: fill, most: int(min(math.MaxInt32, max(1, cmp.Or(memory, math.MaxInt64)/rowMemory))), plan: &plan{dates: map[digest]dating{}}}
	if err := fill(t); err != nil {
		return nil, err
	}
	t.later, t.cut, t.plan = t.plan.order(), t.cut || t.plan.cut, nil
	return t, t.readPart()
}

func (t *Table) readPart() error {
	part := t.later[:min(t.most, len(t.later))]
	t.later, t.wanted, t.rows = t.later[len(part):], make(map[digest]uint32, len(part)), make(map[key]*row, len(part))
	for i, d := range part {
		t.wanted[d] = uint32(i)
	}
	return t.fill(t)
}

type key struct {
	id   string
	kind logbook.Kind
}

func keyOf(l *logbook.Line) key {
	if l.Kind == logbook.Gap {
		return key{strconv.FormatInt(l.Date, 10), l.Kind}
	}
	return key{l.ID, l.Kind}
}

type row struct {
	id, text string
	with     unique.Handle[string]
	// ofRole is zero unless it was to a role. It is the member for a sent message, and the role for a received one.
	ofRole unique.Handle[string]
	dating
	delayS    int32 // or -1
	kind      logbook.Kind
	outcome   logbook.Outcome
	urgent    bool
	cancelled bool
	sight     sight
}

// newRow returns nil for one of another part.
func (t *Table) newRow(k key, with string, sight sight) *row {
	serial, wanted := t.wanted[k.digest()]
	if !wanted {
		return nil
	}
	t.rows[k] = &row{id: k.id, with: unique.Make(with), dating: dating{serial: serial}, kind: k.kind, sight: sight, delayS: -1}
	return t.rows[k]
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
		r.ofRole = unique.Make(servedBy)
	}
}

// Add enters a line, or adds to what is known of its message. The text may be empty.
func (t *Table) Add(l *logbook.Line, text string, isErased bool) {
	k := keyOf(l)
	if l.Kind == logbook.Cut {
		t.cut = true
		return
	} else if t.plan != nil {
		t.plan.add(k, l)
		return
	}
	r := t.rows[k]
	if r == nil {
		if r = t.newRow(k, l.With, erased); r == nil {
			return
		}
	}
	if r.sight == erased && !isErased {
		r.sight = shown
	}
	if r.sight != unsettled {
		r.settle(l.Outcome, string(l.ServedBy))
	}
	r.learn(l)
	if l.Outcome > logbook.Unconfirmed {
		r.delayS = int32(l.DelayS)
	}
	if l.Role != "" {
		r.ofRole = unique.Make(string(l.Role))
	}
	r.urgent, r.cancelled, r.text = r.urgent || l.Urgent, r.cancelled || l.Cancelled, cmp.Or(r.text, text)
}

// AddWaiting takes a line of the outbox. No erasure hides a message that may yet leave.
func (t *Table) AddWaiting(l logbook.Line, isErased bool) {
	t.Add(&l, "", isErased && l.Outcome != logbook.Pending)
	if r := t.rows[keyOf(&l)]; r != nil && r.sight == shown {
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
		l.Kind, l.Outcome, l.Role = logbook.Received, logbook.Delivered, identity.Name(e.Role)
		fallthrough
	case client.EntrySent:
		if t.Add(&l, TextOf(e.Body, e.Type), false); t.plan != nil {
			t.plan.follow(keyOf(&l))
		}
	case client.EntryCancel:
		if r := t.rows[key{e.ID, logbook.Sent}]; r != nil {
			r.cancelled = true
		}
	case client.EntryOutcome:
		if k := (key{e.ID, logbook.Sent}); t.plan != nil {
			t.plan.meet(k)
		} else if r := t.rows[k]; r != nil {
			r.settle(logbook.OutcomeOf(mail.State(e.State), mail.Reason(e.Reason)), e.ServedBy)
		}
	}
}

// AddOutcome takes one of the outbox's list. It asks about an erasure only if nothing else knows the message.
func (t *Table) AddOutcome(o *mail.Outcome, mayBeErased func() bool) {
	k := key{o.ID, logbook.Sent}
	if t.plan != nil {
		if !t.plan.has(k) && !mayBeErased() {
			t.plan.addUndated(k, t.MostUndated)
		}
		return
	}
	r := t.rows[k]
	if _, wanted := t.wanted[k.digest()]; r == nil && wanted && !mayBeErased() {
		r = t.newRow(k, string(o.To), bare)
	}
	if r != nil {
		r.settle(logbook.OutcomeOf(o.State, o.Reason), string(o.ServedBy))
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
// After an error, what it has written is not the whole table.
func (t *Table) Write(w io.Writer, withSent bool) error {
	table := csv.NewWriter(w)
	table.Write([]string{"date", "date_is", "direction", "from", "to", "id", "urgent", "state", "reason", "delay_s", "text", "served_by", "role", "cancelled"}) // it keeps its first error
	for marked := false; ; {
		if t.cut && !marked {
			table.Write(gapCells("", "unknown", "Earlier messages may be missing. The log keeps only the newest, and a lost disk takes it."))
			marked = true
		}
		for _, r := range sorts.Sorted(maps.Values(t.rows), func(a, b *row) int { return a.compare(b.dating) }) {
			if r.sight != erased && (withSent || r.kind != logbook.Sent) {
				table.Write(t.cells(r))
			}
		}
		if table.Flush(); table.Error() != nil || len(t.later) == 0 {
			return table.Error()
		} else if err := t.readPart(); err != nil {
			return err
		}
	}
}

func gapCells(date, doubt, text string) []string {
	return []string{date, doubt, directions[logbook.Gap], "", "", "", "", "", "", "", text, "", "", ""}
}

func (t *Table) cells(r *row) []string {
	date, doubt, delay, urgent, servedBy, role, cancelled := "", "unknown", "", "", "", "", ""
	if r.sight != bare {
		urgent = strconv.FormatBool(r.urgent)
	}
	if r.date != 0 {
		date, doubt = time.Unix(r.date, 0).UTC().Format(time.RFC3339), doubts[r.dateIs]
	}
	if r.delayS >= 0 && r.outcome > logbook.Unconfirmed {
		delay = strconv.Itoa(int(r.delayS))
	}
	if r.cancelled {
		cancelled = "true"
	}
	if toRole := r.ofRole != (unique.Handle[string]{}); toRole && r.kind == logbook.Sent {
		servedBy = lists.AsText(r.ofRole.Value())
	} else if toRole {
		role = lists.AsText(r.ofRole.Value())
	}
	from, to := lists.AsText(r.with.Value()), lists.AsText(t.self)
	switch r.kind {
	case logbook.Gap:
		return gapCells(date, doubt, "The disk was full, so some messages may be missing from here on.")
	case logbook.Sent:
		from, to = to, from
	}
	return []string{date, doubt, directions[r.kind], from, to, lists.AsText(r.id), urgent, outcomes[r.outcome][0], outcomes[r.outcome][1], delay, lists.AsText(r.text), servedBy, role, cancelled}
}
