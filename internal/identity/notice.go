package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// LastGeneration is how often a name can be given to new keys.
	LastGeneration = 63
	// MaxNoticed is the most names of a network that can have been replaced or revoked.
	MaxNoticed = 8192
	// MaxOfName is the most notices that are kept for a name.
	MaxOfName = 3
	// MaxNotice is the length of the longest encoded notice, without its date.
	MaxNotice = MaxCertificate + 1

	noticePurpose = "voltmesh notice 1"
)

// A Generation counts the times that a name has been given to new keys.
type Generation uint8

// A Notice is an authority's word that only these keys have a name, or that none have. It overrules all certificates.
// The zero value stands for no notice.
type Notice struct {
	Name       Name
	Generation Generation
	Keys       PublicKeys // zero if those of that generation are revoked
	Signature  Signature
	Date       Date // zero if v0.5 has issued it or passed it on
}

// IssueNotice makes a notice with the authority's keys.
func IssueNotice(authority Keys, name Name, generation Generation, keys PublicKeys) Notice {
	n := Notice{Name: name, Generation: generation, Keys: keys}
	n.Signature = authority.Sign(noticePurpose, n.appendClaim(nil))
	return n
}

// IssuedBy reports whether that authority signed the notice.
func (n Notice) IssuedBy(authority VerifyKey) bool {
	return authority.Verify(noticePurpose, n.appendClaim(nil), n.Signature) &&
		(n.Date == Date{} || authority.Verify(datePurpose, n.dateClaim(), n.Date.Signature))
}

// Revokes reports whether the notice leaves its name with no keys.
func (n Notice) Revokes() bool { return n.Keys == PublicKeys{} }

// rank is higher for a later notice of the same name.
func (n Notice) rank() int { return 2*int(n.Generation) + int(wire.Bit(n.Revokes(), 1)) }

func (n Notice) appendClaim(b []byte) []byte {
	return append(Certificate{Name: n.Name, Keys: n.Keys}.appendClaim(b), byte(n.Generation))
}

// Append encodes the notice, without its date.
func (n Notice) Append(b []byte) []byte { return append(n.appendClaim(b), n.Signature[:]...) }

// ReadNotice decodes a notice. It does not check the signature.
func ReadNotice(r *wire.Reader) (n Notice) {
	n.Name = ReadName(r)
	copy(n.Keys.Verify[:], r.Take(len(n.Keys.Verify)))
	copy(n.Keys.Exchange[:], r.Take(len(n.Keys.Exchange)))
	if n.Generation = Generation(r.Byte()); n.Generation > LastGeneration {
		r.Fail()
	}
	copy(n.Signature[:], r.Take(len(n.Signature)))
	return n
}

// String is the notice as one line.
func (n Notice) String() string { return noticeKind.format(n.Append(nil)) + n.Date.suffix() }

// ParseNotice finds a notice in text, or else that of a certificate which replaces another. It does not check who signed it.
func ParseNotice(text string) (n Notice, err error) {
	if err = noticeKind.parse(text, func(r *wire.Reader) { n = ReadNotice(r) }); err == nil {
		n.Date, err = dateAfter(n.String(), text)
		return n, err
	}
	switch m, other := ParseMembership(text); {
	case other != nil:
		return Notice{}, err
	case m.Notice == Notice{}:
		return Notice{}, fmt.Errorf("this is the first certificate of %s, so there is nothing to announce", m.Certificate.Name)
	default:
		return m.Notice, nil
	}
}

// Notices are the latest that a node has seen for each name. They come out the same in whatever order they are added.
//
// An authority that has gone back to a backup may give one generation to two keys. Both notices are then kept, and
// neither key has the name: mail tells keys apart only by their generations. Nor has any key the name if a notice
// of a lower generation has a later date, or shows a revocation that the highest does not name.
//
// The set also holds each [Conflict] until a notice settles it, and each [Decree] that stands.
//
// A nil *Notices is empty.
type Notices struct {
	authority VerifyKey
	names     []Name // in the order of their first notices
	byName    map[Name][]Notice
	moves     int
	conflicts conflicts
	namesakes []Certificate // see AddNamesake
	decrees   decrees
	outcasts  map[Name]Certificate // see Judge
}

// NewNotices returns an empty set for that authority's network.
func NewNotices(authority VerifyKey) *Notices {
	return &Notices{authority: authority, byName: map[Name][]Notice{}}
}

// Errors of Add.
var (
	ErrForgedNotice = errors.New("the notice was not signed by this network's authority")
	ErrManyNotices  = fmt.Errorf("at most %d names of a network can be replaced or revoked", MaxNoticed)
)

// Add reports whether the notice is news. It checks the signature only then.
func (s *Notices) Add(n Notice) (news bool, err error) {
	had := s.byName[n.Name]
	list := worthKeeping(append(slices.Clone(had), n))
	switch {
	case slices.Contains(had, n) || !slices.Contains(list, n):
		return false, nil
	case !n.IssuedBy(s.authority):
		return false, ErrForgedNotice
	case had == nil && len(s.names) >= MaxNoticed:
		return false, ErrManyNotices
	case had == nil:
		s.names = append(s.names, n.Name)
		delete(s.conflicts.open, n.Name.ID())
	}
	generation, revoked := s.Generation(n.Name), s.Revoked(n.Name)
	if s.byName[n.Name] = list; had == nil || generation != s.Generation(n.Name) || revoked != s.Revoked(n.Name) {
		s.moves++
	}
	return true, nil
}

// Moves counts the notices that have changed which keys have a name. Other news is only a date, or a second revocation.
func (s *Notices) Moves() int { return s.moves }

// worthKeeping leaves the one or two of the highest rank, and then the latest of those that the highest may precede, or else of all.
func worthKeeping(list []Notice) []Notice {
	byDate := func(a, b Notice) int { return cmp.Compare(a.Date.Micros, b.Date.Micros) }
	sorts.Stable(list, func(a, b Notice) int {
		return cmp.Or(cmp.Compare(b.rank(), a.rank()), bytes.Compare(a.Signature[:], b.Signature[:]), byDate(b, a))
	})
	kept := []Notice{list[0]}
	if distinct := slices.CompactFunc(slices.Clone(list), Notice.Is); tied(distinct) {
		kept = append(kept, distinct[1])
	}
	if slices.ContainsFunc(list, kept[0].mayPrecede) {
		list = slices.DeleteFunc(list, func(n Notice) bool { return !kept[0].mayPrecede(n) })
	}
	if latest := slices.MaxFunc(list, byDate); !slices.Contains(kept, latest) {
		kept = append(kept, latest)
	}
	return kept
}

func tied(list []Notice) bool {
	return len(list) > 1 && list[0].rank() == list[1].rank() && !list[0].Is(list[1])
}

// LatestDate is the highest among the notices, or 0.
func LatestDate(list []Notice) (micros uint64) {
	for _, n := range list {
		micros = max(micros, n.Date.Micros)
	}
	return micros
}

// Names lists those that have a notice. The caller does not change it.
func (s *Notices) Names() []Name {
	if s == nil {
		return nil
	}
	return s.names
}

// Of returns a name's notices, with the highest generation first. The caller does not change them.
func (s *Notices) Of(name Name) []Notice {
	if s == nil {
		return nil
	}
	return s.byName[name]
}

// All returns every notice.
func (s *Notices) All() (all []Notice) {
	all = slices.Grow(all, len(s.Names()))
	for _, name := range s.Names() {
		all = append(all, s.byName[name]...)
	}
	return all
}

// Snapshot is All without the copy. It does not change with the set.
func (s *Notices) Snapshot() iter.Seq[Notice] {
	lists := make([][]Notice, 0, len(s.Names()))
	for _, name := range s.Names() {
		lists = append(lists, s.byName[name])
	}
	return func(yield func(Notice) bool) {
		for _, list := range lists {
			if slices.ContainsFunc(list, func(n Notice) bool { return !yield(n) }) {
				return
			}
		}
	}
}

// Generation is a name's latest.
func (s *Notices) Generation(name Name) Generation {
	if list := s.Of(name); list != nil {
		return list[0].Generation
	}
	return 0
}

// Revoked reports whether no keys have that name.
func (s *Notices) Revoked(name Name) bool {
	list := s.Of(name)
	return list != nil && (list[0].Revokes() || tied(list) || s.outdated(name))
}

// Earliest is the lowest generation that can have the name from now on. Keys that only lack the latest date may yet get it.
func (s *Notices) Earliest(name Name) Generation {
	if list := s.Of(name); list != nil && (list[0].Revokes() || tied(list)) {
		return min(list[0].Generation+1, LastGeneration)
	}
	return s.Generation(name)
}

// Tied reports whether two keys have the name's highest generation, and the next generation would mend that.
func (s *Notices) Tied(name Name) bool {
	list := s.Of(name)
	return tied(list) && !slices.ContainsFunc(list, list[0].forgets) && !slices.ContainsFunc(list, list[1].forgets)
}

// outdated reports whether the name's highest notice may not be its latest.
func (s *Notices) outdated(name Name) bool {
	list := s.Of(name)
	return slices.ContainsFunc(list[1:], list[0].mayPrecede)
}

// Remedy says how an authority that has forgotten a name's notices can overrule them, whatever its clock says.
func (s *Notices) Remedy(name Name) string {
	list, after := s.Of(name), ""
	if s.outdated(name) {
		after = fmt.Sprint(" --after ", LatestDate(list))
	}
	return fmt.Sprintf(`run "voltmesh network revoke %s --generation %d%s"`, name, list[0].Generation, after)
}

// Overrule reports whether the certificate's keys have lost their name.
func (s *Notices) Overrule(c Certificate) bool {
	list := s.Of(c.Name)
	return list != nil && (s.Revoked(c.Name) || list[0].Keys != c.Keys) || s.ShutsOut(c)
}
