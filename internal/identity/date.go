package identity

import (
	"encoding/binary"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// DateSize is the length of an encoded date.
	DateSize = 8 + len(Signature{})

	datePurpose = "voltmesh date 1"
)

// A Date is an authority's word on when it issued a notice. It keeps the order of notices whose generations do not, as
// the authority went back to a backup between them. It is signed apart and comes after its notice, so that 9ca07a8 reads
// that and skips this. The zero value stands for no date.
type Date struct {
	Micros    uint64 // since 1970, but above all that the authority remembers for the name
	Signature Signature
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
	return binary.BigEndian.AppendUint64(n.appendClaim(nil), n.Date.Micros)
}

// Append encodes the date, if there is one.
func (d Date) Append(b []byte) []byte {
	if d == (Date{}) {
		return b
	}
	return append(binary.BigEndian.AppendUint64(b, d.Micros), d.Signature[:]...)
}

// ReadDate decodes a date, if anything is left to read.
func ReadDate(r *wire.Reader) (d Date) {
	if r.Len() > 0 {
		d.Micros = r.Uint64()
		copy(d.Signature[:], r.Take(len(d.Signature)))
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
