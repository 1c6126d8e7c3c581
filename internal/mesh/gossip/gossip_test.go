package gossip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

var authority = identity.NewKeys(identity.Seed{1})

func notice(i int, generation identity.Generation) identity.Notice {
	return identity.IssueNotice(authority, identity.Name(fmt.Sprint("n", i)), generation, identity.PublicKeys{})
}

type end struct {
	Peer
	set *identity.Notices
}

func newEnd(notices ...identity.Notice) *end {
	e := &end{set: identity.NewNotices(authority.Public().Verify)}
	for _, n := range notices {
		e.set.Add(n)
	}
	return e
}

// talk lets two ends speak in any order until neither has more, and counts their messages.
func talk(t *testing.T, dice *rand.Rand, a, b *end) (messages int) {
	for a.Due(a.set) || b.Due(b.set) {
		if dice.IntN(2) == 0 {
			a, b = b, a
		}
		if a.Due(a.set) {
			m := a.Next(nil, LeastRoom, a.set)
			if _, err := b.Hear(wire.NewReader(m), b.set); err != nil || len(m) > LeastRoom {
				t.Fatal(len(m), err)
			}
			messages++
		}
	}
	return messages
}

func TestTwoEndsComeToAgree(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, names := range []int{1, 1, 1, 1, 2, 2, 2, 5, 5, 30, 200} {
		a, b, both := newEnd(), newEnd(), newEnd()
		for i := range names {
			for _, e := range []*end{a, b} {
				if g := dice.IntN(3); g > 0 {
					n := notice(i, identity.Generation(g))
					if date := dice.Uint64N(4); date > 0 {
						n = n.Dated(authority, date)
					}
					e.set.Add(n)
					both.set.Add(n)
				}
			}
		}
		talk(t, dice, a, b)
		for _, name := range both.set.Names() {
			if want := both.set.Of(name); !slices.Equal(a.set.Of(name), want) || !slices.Equal(b.set.Of(name), want) {
				t.Errorf("%d names: the ends differ on %s", names, name)
			}
		}
	}
}

func decree(i int, serial uint64) identity.Decree {
	const laterKind = 200
	return identity.IssueDecree(authority, laterKind, fmt.Sprint("n", i), serial, string(make([]byte, i*97%(identity.MaxDecreeBody+1))))
}

func TestTwoEndsComeToAgreeOnDecreesOfAnyKind(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, subjects := range []int{1, 1, 1, 1, 2, 2, 5, 30, 200} {
		a, b, both := newEnd(notice(1, 1)), newEnd(), newEnd()
		for i := range subjects {
			for _, e := range []*end{a, b} {
				if serial := dice.Uint64N(3); serial > 0 {
					e.set.AddDecree(decree(i, serial))
					both.set.AddDecree(decree(i, serial))
				}
			}
		}
		talk(t, dice, a, b)
		for _, d := range both.set.Decrees() {
			if a.set.Decree(d.Kind, d.Subject) != d || b.set.Decree(d.Kind, d.Subject) != d {
				t.Errorf("%d subjects: the ends differ on %s", subjects, d.Subject)
			}
		}
	}
}

func TestNoOlderWithdrawalShutsOutAnEndOfTheLinkOnItsWay(t *testing.T) {
	volunteer, dice := identity.NewKeys(identity.Seed{9}), rand.New(rand.NewPCG(1, 2))
	cape := identity.Delegation{Volunteer: "cape", Names: "cape-", Key: volunteer.Public().Verify}
	var homes []identity.Certificate
	for i := range 150 {
		homes = append(homes, identity.IssueAsVolunteer(volunteer, identity.Name(fmt.Sprint("cape-", i)), identity.PublicKeys{}))
	}
	ends := homes[:2]
	for range 60 {
		listed, leftOut := homes[:[]int{60, 150}[dice.IntN(2)]], 1+dice.IntN(2)
		all := slices.Concat(identity.Withdraw(authority, cape, listed[leftOut:], 1), identity.Withdraw(authority, cape, listed, 2))
		a, b := newEnd(), newEnd()
		a.set.AddDecree(cape.Decree(authority))
		b.set.AddDecree(cape.Decree(authority))
		for _, i := range dice.Perm(len(all)) {
			a.set.AddDecree(all[i])
			a.OfferDecree(all[i])
		}
		for a.Due(a.set) {
			b.Hear(wire.NewReader(a.Next(nil, LeastRoom, a.set, ends...)), b.set)
			if slices.ContainsFunc(ends, b.set.ShutsOut) {
				t.Fatal("the link is dropped")
			}
		}
		if got := len(b.set.Decrees()); got != 1+len(all) {
			t.Fatalf("%d have come", got)
		}
	}
}

func TestEndsThatAgreeSayNextToNothing(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	if none, some := talk(t, dice, newEnd(), newEnd()), talk(t, dice, newEnd(notice(1, 1)), newEnd(notice(1, 1))); none != 0 || some != 2 {
		t.Error(none, some)
	}
}

func TestAFriendCanAskOnlyOnce(t *testing.T) {
	e, sent := newEnd(notice(1, 1)), 0
	for range 10 {
		e.Hear(wire.NewReader([]byte{kindDigest, 8: 0}), e.set)
		e.Hear(wire.NewReader([]byte{kindBuckets}), e.set)
		for ; e.Due(e.set); sent++ {
			e.Next(nil, LeastRoom, e.set)
		}
	}
	if sent != 3 {
		t.Error(sent)
	}
}

func FuzzHear(f *testing.F) {
	held := notice(1, 1)
	f.Add([]byte{kindDigest, 8: 0})
	f.Add([]byte{kindBuckets, 63, 9: 1})
	f.Add(notice(2, 1).Append([]byte{kindNotices}))
	dated := notice(2, 1).Following(identity.Notice{}).Dated(authority, 1)
	f.Add(wire.AppendBytes(dated.Append([]byte{kindDated}), dated.Date.Append(nil)))
	f.Add(decree(1, 1).Append([]byte{kindDecrees}))
	f.Add([]byte{kindDecreeBuckets, 63, 9: 1})
	f.Add(decree(1, 1).Append([]byte{kindAgainst}))
	f.Add(conflict(0)[0].Append([]byte{kindNamesake}))
	f.Fuzz(func(t *testing.T, message []byte) {
		e := newEnd(held)
		news, _ := e.Hear(wire.NewReader(message), e.set)
		if len(e.owed) > 1 || slices.ContainsFunc(news.Notices, func(n identity.Notice) bool { return n != notice(2, 1) && n != dated }) ||
			slices.ContainsFunc(news.Decrees, func(d identity.Decree) bool { return d != decree(1, 1) }) {
			t.Fatal(e.owed, news)
		}
	})
}
