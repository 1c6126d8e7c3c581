package identity

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

// A volunteer's certificate has the form and the length of the authority's, so no packet grows. It does not name its signer:
// a node tries the keys of the delegations that cover the name. Her key is good for nothing else, since all else is checked
// against the authority's.

const volunteerPurpose = "voltmesh volunteer's certificate 1"

// A Prefix stands for all names that begin with it.
type Prefix string

// ParsePrefix reads a set of names such as "cape-*".
func ParsePrefix(text string) (Prefix, error) {
	start, starred := strings.CutSuffix(strings.Trim(text, " \t'\""), "*")
	name, err := ParseName(start)
	if err != nil || !starred {
		return "", fmt.Errorf("%.80q is not a set of names: give the beginning of a name and one star, such as 'cape-*'", text)
	}
	return Prefix(name), nil
}

func (p Prefix) String() string { return string(p) + "*" }

// Covers reports whether a name is in the set.
func (p Prefix) Covers(name Name) bool { return strings.HasPrefix(string(name), string(p)) }

// Overlaps reports whether some name is in both sets.
func (p Prefix) Overlaps(other Prefix) bool { return p.Covers(Name(other)) || other.Covers(Name(p)) }

// A Delegation lets a volunteer's key give a set of names to their first keys.
type Delegation struct {
	Volunteer Name // only for people
	Names     Prefix
	Key       VerifyKey
}

// Decree signs the delegation.
func (d Delegation) Decree(authority Keys) Decree {
	return IssueDecree(authority, DelegationDecree, string(d.Key[:]), 0, string(wire.AppendBytes(wire.AppendBytes(nil, d.Volunteer), d.Names)))
}

// Delegation reads a decree of that kind.
func (d Decree) Delegation() (_ Delegation, ok bool) {
	if d.Kind != DelegationDecree || len(d.Subject) != len(VerifyKey{}) {
		return Delegation{}, false
	}
	r := wire.NewReader([]byte(d.Body))
	delegation := Delegation{Volunteer: ReadName(r), Names: Prefix(ReadName(r)), Key: VerifyKey([]byte(d.Subject))}
	return delegation, r.Close() == nil
}

// IssueAsVolunteer makes a certificate with a volunteer's keys.
func IssueAsVolunteer(volunteer Keys, name Name, keys PublicKeys) Certificate {
	c := Certificate{Name: name, Keys: keys}
	c.Signature = volunteer.Sign(volunteerPurpose, c.appendClaim(nil))
	return c
}

// Issued reports whether the certificate is for one of the volunteer's names, and has her signature.
func (d Delegation) Issued(c Certificate) bool {
	return d.Names.Covers(c.Name) && d.Key.Verify(volunteerPurpose, c.appendClaim(nil), c.Signature)
}

// Delegations returns all, also those that are withdrawn. The caller does not change them.
func (s *Notices) Delegations() []Delegation {
	if s == nil {
		return nil
	}
	return s.decrees.delegations
}

// signed reports whether an authority has signed the certificate, or a volunteer that the set knows of.
func (s *Notices) signed(authority VerifyKey, c Certificate) bool {
	return slices.ContainsFunc(s.Delegations(), func(d Delegation) bool { return d.Issued(c) }) || c.IssuedBy(authority)
}

// Signed reports whether a certificate is of this node's network, whatever has become of it since.
func (s *Self) Signed(c Certificate) bool { return s.Notices.signed(s.Authority, c) }

// Trusts reports whether a certificate is of this node's network, and its keys still have the name.
func (s *Self) Trusts(c Certificate) bool { return !s.Notices.Overrule(c) && s.Signed(c) }
