package identity

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/sorts"
)

// A Found is one line of a text that may have many.
type Found[T any] struct {
	Value T
	Line  int // of the text, at which it begins
	Err   error
}

var errHeadless = errors.New(`this looks like a part of something whose beginning, "voltmesh-", is damaged or missing`)

// Rows splits a text at any system's line ends.
func Rows(text string) []string {
	return strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
}

// ParseAll gives each request, certificate, card or notice in a text to parse. It skips the words between them, but not the
// remains of one.
func ParseAll[T fmt.Stringer](text string, parse func(string) (T, error)) (all []Found[T]) {
	rows := Rows(text)
	var joined strings.Builder
	var ends []int // of each row, in that
	for _, row := range rows {
		joined.WriteString(lettersAndDigits(row))
		ends = append(ends, joined.Len())
	}
	rowOf := func(at int) int { row, _ := slices.BinarySearch(ends, at+1); return row }
	text = joined.String()
	used := make([]bool, len(rows))
	heads := regexp.MustCompile(anyKind.marker()+"[0-9]").FindAllStringIndex(text, -1)
	for i, head := range heads {
		end := len(text)
		if i+1 < len(heads) {
			end = heads[i+1][0]
		}
		value, err := parse(text[head[0]:min(end, head[0]+MaxText)])
		if all = append(all, Found[T]{value, rowOf(head[0]) + 1, err}); err == nil {
			end = min(end, head[0]+len(lettersAndDigits(value.String())))
		}
		for row := rowOf(head[0]); row <= rowOf(end-1); row++ {
			used[row] = true
		}
	}
	remains, within := regexp.MustCompile("(?i)[a-z2-7]{40}"), false
	for i, row := range rows {
		before := within
		if within = !used[i] && remains.MatchString(row); within && !before {
			all = append(all, Found[T]{Line: i + 1, Err: errHeadless})
		}
	}
	sorts.Stable(all, func(a, b Found[T]) int { return a.Line - b.Line })
	return all
}

// ParseMembershipOf is ParseMembership for a text that may have others' certificates too, such as all of a street's.
func ParseMembershipOf(request Request, text string) (Membership, error) {
	all := ParseAll(text, ParseMembership)
	for _, found := range all {
		if c := found.Value.Certificate; found.Err == nil && c.Name == request.Name() && c.Keys == request.Keys() {
			return found.Value, nil
		}
	}
	if len(all) > 1 {
		return Membership{}, fmt.Errorf("the text has no whole certificate for this node, %s", request.Name())
	}
	return ParseMembership(text)
}

// ParseMemberships finds all the certificates in a text, also those on cards.
func ParseMemberships(text string) (all []Found[Membership]) {
	for _, found := range ParseAll(text, func(line string) (fmt.Stringer, error) {
		if strings.HasPrefix(line, cardKind.marker()) {
			return ParseCard(line)
		}
		return ParseMembership(line)
	}) {
		m, _ := found.Value.(Membership)
		if card, ok := found.Value.(Card); ok {
			m = card.Membership
		}
		all = append(all, Found[Membership]{m, found.Line, found.Err})
	}
	return all
}

// An Announcement is all that a text has of an authority's word.
type Announcement struct {
	Notices []Notice // also those of certificates that replace others
	Permits []Permit
	Decrees []Decree
	Remains []int // the lines that look like a part of one more
}

// ParseAnnouncement fails if any of them is damaged, or there is none. It does not check who signed them.
func ParseAnnouncement(text string) (a Announcement, _ error) {
	errOther := errors.New("it is nothing to announce")
	for _, found := range ParseAll(text, func(line string) (fmt.Stringer, error) {
		if strings.HasPrefix(line, permitKind.marker()) {
			return ParsePermit(line)
		} else if strings.HasPrefix(line, noticeKind.marker()+string(decreeVersion)) {
			return ParseDecree(line)
		} else if strings.HasPrefix(line, noticeKind.marker()) {
			return ParseNotice(line)
		} else if m, err := ParseMembership(line); strings.HasPrefix(line, certificateKind.marker()) && (err != nil || m.Notice != Notice{}) {
			return m, err
		}
		return nil, errOther
	}) {
		if found.Err == errHeadless {
			a.Remains = append(a.Remains, found.Line)
		} else if found.Err != nil && found.Err != errOther {
			return Announcement{}, fmt.Errorf("line %d: %w", found.Line, found.Err)
		}
		switch value := found.Value.(type) {
		case Permit:
			a.Permits = append(a.Permits, value)
		case Decree:
			a.Decrees = append(a.Decrees, value)
		case Notice:
			a.Notices = append(a.Notices, value)
		case Membership:
			a.Notices = append(a.Notices, value.Notice)
		}
	}
	if len(a.Notices)+len(a.Permits)+len(a.Decrees) == 0 {
		_, err := ParseNotice(text)
		return Announcement{}, err
	}
	return a, nil
}
