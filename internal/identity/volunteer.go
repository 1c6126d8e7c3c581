package identity

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/sorts"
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

// Whoever holds a volunteer's key can write any date or number into a certificate. So a withdrawal lists the certificates
// that stay, by their fingerprints. Each of its parts lists all those of a range, and so holds by itself.

// A fingerprint is salted, or the volunteer could prepare two certificates with one, and list only the first.
type fingerprint [12]byte

const keptInPart = (MaxDecreeBody - 8) / len(fingerprint{})

func fingerprintOf(salt uint64, c Certificate) fingerprint {
	sum := sha256.Sum256(c.appendClaim(binary.BigEndian.AppendUint64(nil, salt)))
	return fingerprint(sum[:])
}

func (f fingerprint) rank() uint64 { return binary.BigEndian.Uint64(f[:]) }

// A withdrawal is one such part.
type withdrawal struct {
	key         VerifyKey
	salt        uint64
	first, last uint64 // ranks
	kept        []byte
}

// Withdraw ends a delegation, except for some of its certificates. The salt must be random.
// If an authority withdraws one twice, a certificate stays if either keeps it.
func Withdraw(authority Keys, d Delegation, kept []Certificate, salt uint64) (parts Decrees) {
	prints := make([]fingerprint, len(kept))
	for i, c := range kept {
		prints[i] = fingerprintOf(salt, c)
	}
	sorts.By(prints, func(a, b fingerprint) int { return bytes.Compare(a[:], b[:]) })
	for first := uint64(0); len(prints) > 0 || parts == nil; {
		count, last := min(len(prints), keptInPart), uint64(math.MaxUint64)
		if count < len(prints) {
			last = prints[count].rank() - 1
		}
		body := binary.BigEndian.AppendUint64(nil, last)
		for _, f := range prints[:count] {
			body = append(body, f[:]...)
		}
		subject := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(d.Key[:], salt), first)
		parts = append(parts, IssueDecree(authority, WithdrawalDecree, string(subject), 0, string(body)))
		first, prints = last+1, prints[count:]
	}
	return parts
}

func (d Decree) withdrawal() (w withdrawal, ok bool) {
	r := wire.NewReader([]byte(d.Subject + d.Body))
	copy(w.key[:], r.Take(len(w.key)))
	w.salt, w.first, w.last, w.kept = r.Uint64(), r.Uint64(), r.Uint64(), r.Rest()
	return w, d.Kind == WithdrawalDecree && r.Err() == nil && len(w.kept)%len(fingerprint{}) == 0
}

// Withdraws reports whether the decree is a part of that delegation's withdrawal.
func (d Decree) Withdraws(delegation Delegation) bool {
	return d.Kind == WithdrawalDecree && strings.HasPrefix(d.Subject, string(delegation.Key[:]))
}

// Delegations returns all, also those that are withdrawn. The caller does not change them.
func (s *Notices) Delegations() []Delegation {
	if s == nil {
		return nil
	}
	return s.decrees.delegations
}

// Withdrawn reports whether the set has any part of a delegation's withdrawal.
func (s *Notices) Withdrawn(d Delegation) bool {
	return slices.ContainsFunc(s.decrees.withdrawals, func(w withdrawal) bool { return w.key == d.Key })
}

// ShutsOut reports whether a volunteer has signed the certificate, and her withdrawal has left it out.
// A notice about the name itself comes first.
func (s *Notices) ShutsOut(c Certificate) bool {
	return s.Of(c.Name) == nil && slices.ContainsFunc(s.Delegations(), func(d Delegation) bool {
		return d.Names.Covers(c.Name) && s.leavesOut(d, c) && d.Issued(c)
	})
}

func (s *Notices) leavesOut(d Delegation, c Certificate) (left bool) {
	var salt uint64
	f := fingerprintOf(salt, c)
	for _, w := range s.decrees.withdrawals {
		if w.key == d.Key && w.salt != salt {
			salt, f = w.salt, fingerprintOf(w.salt, c)
		}
		if w.key != d.Key || f.rank() < w.first || w.last < f.rank() {
			continue
		}
		for kept := w.kept; len(kept) > 0; kept = kept[len(f):] {
			if fingerprint(kept) == f {
				return false
			}
		}
		left = true
	}
	return left
}

// signed reports whether an authority has signed the certificate, or a volunteer that the set knows of.
func (s *Notices) signed(authority VerifyKey, c Certificate) bool {
	return slices.ContainsFunc(s.Delegations(), func(d Delegation) bool { return d.Issued(c) }) || c.IssuedBy(authority)
}

// Signed reports whether a certificate is of this node's network, whatever has become of it since.
func (s *Self) Signed(c Certificate) bool { return s.Notices.signed(s.Authority, c) }

// Trusts reports whether a certificate is of this node's network, and its keys still have the name.
func (s *Self) Trusts(c Certificate) bool { return !s.Notices.Overrule(c) && s.Signed(c) }
