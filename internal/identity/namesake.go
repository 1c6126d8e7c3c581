package identity

import (
	"errors"
	"slices"
)

// An authority that was restored from a backup can give one name to a role and to a node. That node's certificate is the
// role's namesake. It proves the conflict to those who have never met the node, so any may pass it on and none can make one up.

// ErrForgedNamesake refuses a certificate.
var ErrForgedNamesake = errors.New("the certificate is not this network's")

// AddNamesake reports whether a certificate is news. It is none unless a role has its name, and one is enough for a role.
func (s *Notices) AddNamesake(c Certificate) (news bool, err error) {
	if _, is := s.Role(c.Name); !is || s.HasNamesake(c.Name) || s.Overrule(c) {
		return false, nil
	}
	if !s.signed(s.authority, c) {
		return false, ErrForgedNamesake
	}
	s.namesakes = append(s.namesakes, c)
	return true, nil
}

// HasNamesake reports whether a node is known to hold a role's name. New keys do not end that.
func (s *Notices) HasNamesake(role Name) bool {
	return slices.ContainsFunc(s.Namesakes(), func(c Certificate) bool {
		return c.Name == role && !s.Revoked(role) && (s.Of(role) != nil || !s.ShutsOut(c))
	})
}

// Namesakes returns all that were ever news to the set, in that order. The caller does not change them.
func (s *Notices) Namesakes() []Certificate {
	if s == nil {
		return nil
	}
	return s.namesakes
}
