package gossip

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

func certificate(by identity.Keys, i int, home byte) identity.Certificate {
	return identity.Issue(by, identity.Name(fmt.Sprint("n", i)), identity.NewKeys(identity.Seed{home}).Public())
}

func conflict(i int) identity.Conflict {
	return identity.Conflict{certificate(authority, i, 2), certificate(authority, i, 3)}
}

func TestTwoEndsComeToAgreeOnTheConflictsThatNoNoticeSettles(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	for _, names := range []int{1, 1, 1, 2, 2, 5, 5, 40} {
		ends, open := [2]*end{newEnd(), newEnd()}, 0
		for i := range names {
			ends[dice.IntN(2)].set.AddConflict(conflict(i))
			if open++; dice.IntN(3) == 0 {
				ends[dice.IntN(2)].set.Add(notice(i, 1))
				open--
			}
		}
		talk(t, dice, ends[0], ends[1])
		ends[dice.IntN(2)].set.AddConflict(conflict(names)) // while the session lasts
		talk(t, dice, ends[0], ends[1])
		for _, e := range ends {
			if e.Peer = (Peer{}); e.set.OpenConflicts() != open+1 {
				t.Fatalf("an end has %d conflicts, and not %d", e.set.OpenConflicts(), open+1)
			}
		}
		if messages := talk(t, dice, ends[0], ends[1]); messages > 4 {
			t.Errorf("the next session takes %d messages, and not only the digests", messages)
		}
	}
}

func TestNoMemberCanMakeUpAConflict(t *testing.T) {
	genuine, altered := certificate(authority, 0, 2), certificate(authority, 0, 2)
	altered.Keys.Exchange[0]++
	for name, other := range map[string]identity.Certificate{
		"the same": genuine, "other keys under its signature": altered, "another name's": certificate(authority, 1, 3),
		"another authority's": certificate(identity.NewKeys(identity.Seed{9}), 0, 3),
	} {
		for _, c := range []identity.Conflict{{genuine, other}, {other, genuine}} {
			e := newEnd()
			if _, err := e.Hear(wire.NewReader(c.Append([]byte{kindConflicts})), e.set); err == nil || e.set.OpenConflicts() > 0 {
				t.Errorf("a certificate and %s pass for one", name)
			}
		}
	}
}

func FuzzConflicts(f *testing.F) {
	genuine := conflict(0)
	f.Add(genuine.Append([]byte{kindConflicts}))
	f.Add([]byte{kindConflictDigest, 8: 1})
	f.Add([]byte{kindAskConflicts})
	f.Fuzz(func(t *testing.T, message []byte) {
		e := newEnd()
		e.Hear(wire.NewReader(message), e.set)
		for _, c := range e.set.Conflicts(0) {
			if c != genuine && c != (identity.Conflict{genuine[1], genuine[0]}) {
				t.Errorf("%+v was taken", c)
			}
		}
		talk(t, rand.New(rand.NewPCG(1, 1)), e, newEnd())
	})
}
