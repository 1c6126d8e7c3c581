package identity

import (
	"encoding/binary"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// MaxDate is the length of the longest encoded date.
	MaxDate = 8 + len(Signature{}) + 8*mostPast

	mostPast = 8

	datePurpose = "voltmesh date 1"
)

// A Date is an authority's word on when it issued a notice. It keeps the order of notices whose generations do not, as
// the authority went back to a backup between them. It is signed apart and comes after its notice, so that v0.5 reads
// that and skips this. The zero value stands for no date.
type Date struct {
	Micros    uint64 // since 1970, but above all that the authority remembers for the name
	Signature Signature
	// past has the dates of the name's earlier revocations that the authority remembers, latest first, in 8 bytes each.
	// The last stands for all before it too. With none, Micros does.
	past string
}

// Following has a notice that is yet to be dated name the revocations up to the authority's last notice, which is not
// signed if there is none. No clock can then put it after any other revocation.
func (n Notice) Following(last Notice) Notice {
	n.Date.past = last.Date.past
	if last.Signature == (Signature{}) || last.Revokes() && last.Date != (Date{}) {
		past := string(binary.BigEndian.AppendUint64(nil, last.Date.Micros)) + last.Date.past
		n.Date.past = past[:min(len(past), 8*mostPast)]
	}
	return n
}

// lastRevocation is the date of the latest that the notice is or names, or 0.
func (n Notice) lastRevocation() uint64 {
	if n.Revokes() {
		return n.Date.Micros
	}
	return wire.NewReader([]byte(n.Date.past)).Uint64()
}

// forgets reports whether the other notice shows a revocation that the authority did not know of as it issued this one.
func (n Notice) forgets(other Notice) bool {
	date, known := other.lastRevocation(), n.Date.Micros
	for past := wire.NewReader([]byte(n.Date.past)); date < known && past.Len() > 0; {
		known = past.Uint64()
	}
	return n.Date != Date{} && date > known
}

// mayPrecede reports whether the dates fail to put the notice after the other. One with no date is taken to be later.
func (n Notice) mayPrecede(other Notice) bool {
	return n.Date != Date{} && n.Date.Micros < other.Date.Micros || n.forgets(other)
}

// Dated gives the notice a date.
func (n Notice) Dated(authority Keys, micros uint64) Notice {
	n.Date.Micros = micros
	n.Date.Signature = authority.Sign(datePurpose, n.dateClaim())
	return n
}

// Is reports whether two notices differ at most in their dates.
func (n Notice) Is(other Notice) bool {
	n.Date = other.Date
	return n == other
}

func (n Notice) dateClaim() []byte {
	return append(binary.BigEndian.AppendUint64(n.appendClaim(nil), n.Date.Micros), n.Date.past...)
}

// Append encodes the date, if there is one.
func (d Date) Append(b []byte) []byte {
	if d == (Date{}) {
		return b
	}
	return append(append(binary.BigEndian.AppendUint64(b, d.Micros), d.Signature[:]...), d.past...)
}

// ReadDate decodes a date from all that is left to read, if anything is.
func ReadDate(r *wire.Reader) (d Date) {
	if r.Len() > 0 {
		d.Micros = r.Uint64()
		copy(d.Signature[:], r.Take(len(d.Signature)))
		d.past = string(r.Take(8 * min(r.Len()/8, mostPast)))
	}
	return d
}

// suffix ends the line that has the date's notice.
func (d Date) suffix() string {
	if d == (Date{}) {
		return ""
	}
	return "-" + dateKind.format(d.Append(nil))
}

// dateAfter finds the date that follows a line in text, if any does.
func dateAfter(line, text string) (d Date, err error) {
	_, rest, _ := strings.Cut(lettersAndDigits(text), lettersAndDigits(line))
	if rest, found := strings.CutPrefix(rest, dateKind.marker()); found {
		rest, _, _ = strings.Cut(rest, dateKind.marker())
		err = dateKind.parse(dateKind.marker()+rest, func(r *wire.Reader) { d = ReadDate(r) })
	}
	return d, err
}
