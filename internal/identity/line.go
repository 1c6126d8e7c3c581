package identity

import (
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

// A line is "voltmesh-KIND-v1-" and then, in base 32, a payload behind its length, a checksum and padding.
// Only its letters and digits count, in either case, and it knows its own length. So it survives what chat and mail
// programs do: wrapping, quote marks, "> " in the margin, and words before and after it.

// MaxText is the length of the longest text that is searched for a line.
const MaxText = 64 << 10

const (
	lineVersion = '1'
	// decreeVersion is that of a line with a decree in it. v0.6 then says that the line is of a later version, and not that it is damaged.
	decreeVersion = '2'

	lineAlphabet = "abcdefghijklmnopqrstuvwxyz234567"
)

var lineEncoding = base32.NewEncoding(lineAlphabet)

type kind string

const (
	requestKind     kind = "request"
	certificateKind kind = "certificate"
	cardKind        kind = "card"
	noticeKind      kind = "notice"
	permitKind      kind = "permit"
	dateKind        kind = "date" // only at the end of another

	// anyKind is a pattern.
	anyKind = "(" + requestKind + "|" + certificateKind + "|" + cardKind + "|" + noticeKind + "|" + permitKind + ")"
)

// use says what a line of this kind is for, to someone who gave it to the wrong command.
func (k kind) use() string {
	switch k {
	case requestKind:
		return "voltmesh network enroll"
	case certificateKind:
		return "voltmesh join"
	case noticeKind, permitKind:
		return "voltmesh announce"
	}
	return "voltmesh friend add"
}

func (k kind) marker() string { return "voltmesh" + string(k) + "v" }

func (k kind) checksum(payload []byte) uint32 {
	return crc32.ChecksumIEEE(append([]byte(k), payload...))
}

func (k kind) format(payload []byte) string { return k.formatAs(lineVersion, payload) }

func (k kind) formatAs(version byte, payload []byte) string {
	b := binary.BigEndian.AppendUint32(wire.AppendBytes(nil, payload), k.checksum(payload))
	for len(b)%5 != 0 { // whole groups of base 32, so that what follows the line cannot change its last bits
		b = append(b, 0)
	}
	return fmt.Sprintf("voltmesh-%s-v%c-%s", k, version, lineEncoding.EncodeToString(b))
}

// parse finds the one line of this kind in text, and has read decode all of its payload.
func (k kind) parse(text string, read func(*wire.Reader)) error {
	return k.parseAny(text, func(version byte, r *wire.Reader) {
		if read(r); version != lineVersion {
			r.Fail()
		}
	})
}

// parseAny is like parse, for a line that may have a decree.
func (k kind) parseAny(text string, read func(version byte, r *wire.Reader)) error {
	if len(text) > MaxText {
		return fmt.Errorf("the text is longer than %d bytes, so it is not a %s", MaxText, k)
	}
	text = lettersAndDigits(text)
	found := k.find(text)
	switch {
	case len(found) == 0:
		for _, other := range []kind{requestKind, certificateKind, cardKind, noticeKind, permitKind} {
			if len(other.find(text)) > 0 {
				return fmt.Errorf("this is a %s, not a %s: it is meant for %q", other, k, other.use())
			}
		}
		return fmt.Errorf("no %s found: a %[1]s begins with \"voltmesh-%[1]s-v%c-\"", k, lineVersion)
	case len(found) > 1:
		return fmt.Errorf("the text holds %d %ss: give one at a time", len(found), k)
	case found[0][0] != lineVersion && (found[0][0] != decreeVersion || k == requestKind || k == permitKind):
		return fmt.Errorf("the %s is of version %c, which this program does not read: upgrade it", k, found[0][0])
	}
	digits := found[0][1:]
	digits = digits[:len(digits)-len(strings.TrimLeft(digits, lineAlphabet))]
	framed, err := lineEncoding.DecodeString(digits[:len(digits)/8*8])
	frame := wire.NewReader(framed)
	payload := frame.Bytes(len(framed))
	if err == nil && frame.Uint32() == k.checksum(payload) && frame.Err() == nil {
		r := wire.NewReader(payload)
		if read(found[0][0], r); r.Close() == nil {
			return nil
		}
	}
	return fmt.Errorf("the %s is damaged or cut short: copy all of it again", k)
}

// find returns what follows each marker of this kind, from the version on.
func (k kind) find(text string) (found []string) {
	for _, at := range regexp.MustCompile(k.marker()+"[0-9]").FindAllStringIndex(text, -1) {
		found = append(found, text[at[1]-1:])
	}
	return found
}

func lettersAndDigits(text string) string {
	return strings.Map(func(c rune) rune {
		if 'a' <= c && c <= 'z' || '0' <= c && c <= '9' {
			return c
		}
		return -1
	}, strings.ToLower(text))
}
