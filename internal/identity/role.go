package identity

import (
	"slices"
	"strings"
)

const (
	// MaxMembers is the most nodes that can serve a role at a time.
	MaxMembers = 8
	// MaxEverMembers counts the former ones too. Their names fit in one decree.
	MaxEverMembers = MaxDecreeBody / (MaxName + 1)
)

// A Role is a name that an authority has given to an ordered list of nodes. No node has that name.
type Role struct {
	Members []Name // none if the role has ended
	Former  []Name // which may still have mail that was sent to it, the latest first
}

// Body is that of the role's decree.
func (r Role) Body() string {
	join := func(names []Name) (text string) {
		for _, name := range names {
			text += " " + string(name)
		}
		return strings.TrimPrefix(text, " ")
	}
	return join(r.Members) + ";" + join(r.Former)
}

// ParseRole reads a decree's body. It skips what is no name, and whatever a later version adds.
func ParseRole(body string) Role {
	split := func(text string) (names []Name) {
		for word := range strings.FieldsSeq(text) {
			if name := Name(word); name.valid() && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		return names
	}
	members, rest, _ := strings.Cut(body, ";")
	former, _, _ := strings.Cut(rest, ";")
	return Role{split(members), slices.DeleteFunc(split(former), func(name Name) bool { return slices.Contains(split(members), name) })}
}

// With returns the role with other members. Those that it had become former ones.
func (r Role) With(members []Name) Role {
	former := slices.DeleteFunc(slices.Concat(r.Members, r.Former), func(name Name) bool { return slices.Contains(members, name) })
	return Role{members, former}
}

// Role returns a copy of the role with that name, if there is one.
func (s *Notices) Role(name Name) (_ Role, is bool) {
	d := s.Decree(RoleDecree, string(name))
	if d.Kind != RoleDecree {
		return Role{}, false
	}
	return ParseRole(d.Body), true
}
