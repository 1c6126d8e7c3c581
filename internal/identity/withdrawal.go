package identity

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// Whoever holds a volunteer's key can write any date or number into a certificate. So a withdrawal lists the certificates
// that stay, by their fingerprints. Each of its parts lists all those of a range. Any part can keep a certificate, but only
// a whole withdrawal shuts one out: a node that dropped a friend for a part could lose the link by which the rest is coming.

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
	whole       bool // the set has all parts with its key and salt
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

// rule says whether a fingerprint is in the part's range, and whether the part keeps it.
func (w withdrawal) rule(f fingerprint) (covers, keeps bool) {
	if f.rank() < w.first || w.last < f.rank() {
		return false, false
	}
	for kept := range slices.Chunk(w.kept, len(f)) {
		if fingerprint(kept) == f {
			return true, true
		}
	}
	return true, false
}

// Keeps reports whether the decree is a part of a withdrawal that lists the certificate.
func (d Decree) Keeps(c Certificate) (keeps bool) {
	if d.Kind != WithdrawalDecree {
		return false
	}
	w, ok := d.withdrawal()
	if ok {
		_, keeps = w.rule(fingerprintOf(w.salt, c))
	}
	return keeps
}

func (s *Notices) addWithdrawal(w withdrawal) {
	all := append(s.decrees.withdrawals, w)
	s.decrees.withdrawals = all
	parts := map[uint64]*withdrawal{} // by their first ranks
	for i := range all {
		if all[i].key == w.key && all[i].salt == w.salt {
			parts[all[i].first] = &all[i]
		}
	}
	part := parts[0]
	for part != nil && part.first <= part.last && part.last < math.MaxUint64 {
		part = parts[part.last+1]
	}
	for _, each := range parts {
		each.whole = part != nil && part.last == math.MaxUint64
	}
	for id, c := range s.conflicts.open {
		if slices.ContainsFunc(c[:], s.ShutsOut) {
			delete(s.conflicts.open, id)
		}
	}
	for _, c := range s.outcasts {
		s.Judge(c)
	}
}

// LacksPart reports whether the decree is of a withdrawal that the set does not have whole.
func (s *Notices) LacksPart(d Decree) bool {
	w, is := d.withdrawal()
	return is && !slices.ContainsFunc(s.decrees.withdrawals, func(held withdrawal) bool { return held.key == w.key && held.salt == w.salt && held.whole })
}

// Withdrawn reports whether the set has any part of a delegation's withdrawal.
func (s *Notices) Withdrawn(d Delegation) bool {
	return slices.ContainsFunc(s.decrees.withdrawals, func(w withdrawal) bool { return w.key == d.Key })
}

// ShutsOut reports whether a volunteer has signed the certificate, and her withdrawal has left it out.
// A notice about the name itself comes first.
func (s *Notices) ShutsOut(c Certificate) bool {
	return s != nil && s.shutsOut(c, s.decrees.withdrawals)
}

// WouldShutOut is ShutsOut if the set had all of the withdrawal of which that is a part. It does not check the signature.
func (s *Notices) WouldShutOut(c Certificate, part Decree) bool {
	w, is := part.withdrawal()
	w.whole = true
	return is && s != nil && s.shutsOut(c, append(slices.Clip(s.decrees.withdrawals), w))
}

// MayShutOut reports whether a decree is a part of a withdrawal that the set lacks, and of the volunteer who has signed the
// certificate. The other parts may keep that. It does not check the signature.
func (s *Notices) MayShutOut(c Certificate, part Decree) bool {
	keeps := func(d Decree) bool { return d.Keeps(c) }
	return s != nil && s.LacksPart(part) && !keeps(part) && !slices.ContainsFunc(s.Decrees(), keeps) && s.Of(c.Name) == nil && slices.ContainsFunc(s.Delegations(), func(d Delegation) bool {
		return part.Withdraws(d) && d.Names.Covers(c.Name) && d.Issued(c)
	})
}

// PartAgainst returns one that leaves a certificate out, whether or not another withdrawal keeps it.
func (s *Notices) PartAgainst(c Certificate) (_ Decree, found bool) {
	for _, d := range s.Decrees() {
		if w, is := d.withdrawal(); is {
			if w.whole = true; s.shutsOut(c, []withdrawal{w}) {
				return d, true
			}
		}
	}
	return Decree{}, false
}

func (s *Notices) shutsOut(c Certificate, parts []withdrawal) bool {
	return s.Of(c.Name) == nil && slices.ContainsFunc(s.Delegations(), func(d Delegation) bool {
		return d.Names.Covers(c.Name) && leaveOut(parts, d, c) && d.Issued(c)
	})
}

func leaveOut(parts []withdrawal, d Delegation, c Certificate) (left bool) {
	var salt uint64
	f := fingerprintOf(salt, c)
	for _, w := range parts {
		if w.key != d.Key {
			continue
		}
		if w.salt != salt {
			salt, f = w.salt, fingerprintOf(w.salt, c)
		}
		covers, keeps := w.rule(f)
		if keeps {
			return false
		}
		left = left || covers && w.whole
	}
	return left
}

// Judge is ShutsOut for the keys by which this node knows a name. A withdrawal names nobody, so Out needs to have seen those.
func (s *Notices) Judge(c Certificate) (out bool) {
	if out = s.ShutsOut(c); !out {
		s.Welcome(c.Name)
	} else if s.outcasts == nil {
		s.outcasts = map[Name]Certificate{c.Name: c}
	} else {
		s.outcasts[c.Name] = c
	}
	return out
}

// Welcome says that the node now knows a name by keys that it trusts.
func (s *Notices) Welcome(name Name) {
	if s != nil {
		delete(s.outcasts, name)
	}
}

// Out reports whether a name is revoked, or the keys by which this node knows it are shut out. Unlike the first, the second can end.
func (s *Notices) Out(name Name) bool {
	if s.Of(name) != nil || s == nil {
		return s.Revoked(name)
	}
	_, out := s.outcasts[name]
	return out
}
