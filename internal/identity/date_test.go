package identity

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOnlyKeysOfTheHighestAndLatestNoticeHaveTheNameInAnyOrder(t *testing.T) {
	signer, dice := NewKeys(Seed{1}), rand.New(rand.NewPCG(1, 2))
	keys := []PublicKeys{{}, NewKeys(Seed{2}).Public(), NewKeys(Seed{3}).Public(), NewKeys(Seed{4}).Public()}
	for range 200 {
		all := make([]Notice, 1+dice.IntN(6))
		for i := range all {
			all[i] = IssueNotice(signer, "a", Generation(dice.IntN(3)), keys[dice.IntN(len(keys))])
			if date := dice.Uint64N(5); date > 0 {
				all[i] = all[i].Dated(signer, date)
			}
		}
		var sets [2]*Notices
		for s := range sets {
			sets[s] = NewNotices(signer.Public().Verify)
			for _, i := range dice.Perm(len(all)) {
				sets[s].Add(all[i])
			}
		}
		held := sets[0].Of("a")
		beaten := slices.ContainsFunc(all, func(n Notice) bool {
			return !n.Is(held[0]) && (n.rank() >= held[0].rank() || held[0].Date.Micros > 0 && n.Date.Micros > held[0].Date.Micros)
		})
		if !slices.Equal(held, sets[1].Of("a")) || len(held) > MaxOfName || sets[0].Revoked("a") != (beaten || held[0].Revokes()) {
			t.Fatal(all, held)
		}
	}
}

func TestLinesCarryTheirOwnDate(t *testing.T) {
	signer, m := NewKeys(Seed{1}), replaced(1, "a", 1)
	undated, revocation := m, IssueNotice(signer, "a", 0, PublicKeys{}).Dated(signer, 1)
	m.Notice = m.Notice.Following(revocation).Dated(signer, 2)
	for _, want := range []Membership{m, undated} {
		text := wrap(want.String()+" after "+revocation.String(), 40, "> ")
		if got, err := ParseMembership(text); err != nil || got != want {
			t.Error(got, err)
		}
		if got, err := ParseNotice(text); err != nil || got != revocation {
			t.Error(got, err)
		}
		if got, err := ParseCard(Card{want, "a.example:1"}.String()); err != nil || got.Membership != want {
			t.Error(got, err)
		}
		if got, err := ParseAnnouncement(text); err != nil || !slices.Equal(got.Notices, []Notice{want.Notice, revocation}) || got.Remains != nil {
			t.Error(got, err)
		}
	}
	_, err := ParseMembership(m.String()[:len(m.String())-20])
	wantError(t, err, "cut short")
	m.Notice.Date.Micros++
	_, err = ParseMembership(m.String())
	wantError(t, err, "not signed")
}

func FuzzDate(f *testing.F) {
	signer, undated := NewKeys(Seed{1}), replaced(1, "a", 1).Notice
	dated := undated.Following(Notice{}).Dated(signer, 1)
	f.Add(dated.Date.suffix())
	f.Fuzz(func(t *testing.T, suffix string) {
		if n, err := ParseNotice(undated.String() + suffix); err == nil && n != dated && n != undated && n.IssuedBy(signer.Public().Verify) {
			t.Fatal(n)
		}
	})
}

func TestTheEarliestGenerationNeverFalls(t *testing.T) {
	signer, keys := NewKeys(Seed{1}), replaced(1, "a", 1).Notice
	set, revocation := NewNotices(signer.Public().Verify), IssueNotice(signer, "a", 0, PublicKeys{})
	for i, n := range []Notice{keys, revocation, keys} {
		if set.Add(n.Dated(signer, uint64(1+i))); set.Earliest("a") != 1 || set.Moves() != 1+i {
			t.Errorf("after notice %d it is %d, with %d moves", i, set.Earliest("a"), set.Moves())
		}
	}
	if set.Add(IssueNotice(signer, "a", 1, PublicKeys{})); set.Earliest("a") != 2 {
		t.Error("revoked keys may return")
	}
}

// An authority issues some notices, and then two copies of it go on, with any clocks.
func TestKeysOutlastOnlyTheRevocationsThatTheirAuthorityKnew(t *testing.T) {
	signer, dice := NewKeys(Seed{1}), rand.New(rand.NewPCG(3, 4))
	extend := func(history []Notice, more int) []Notice {
		for history = slices.Clone(history); more > 0; more-- {
			last := history[len(history)-1]
			n := IssueNotice(signer, "a", last.Generation, PublicKeys{})
			if dice.IntN(2) == 0 {
				n = IssueNotice(signer, "a", last.Generation+1, NewKeys(Seed{byte(dice.Int()), byte(dice.Int()), 1}).Public())
			}
			history = append(history, n.Following(last).Dated(signer, last.Date.Micros+1+dice.Uint64N(1<<40)))
		}
		return history
	}
	for range 300 {
		backup := extend([]Notice{{}}, dice.IntN(5)*dice.IntN(6))
		pasts := [][]Notice{extend(backup, 1+dice.IntN(4)), extend(backup, dice.IntN(3))}
		all, set := slices.Concat(pasts[0][1:], pasts[1][len(backup):]), NewNotices(signer.Public().Verify)
		for _, i := range dice.Perm(len(all)) {
			set.Add(all[i])
		}
		top := set.Of("a")[0]
		if !slices.Contains(pasts[0], top) {
			slices.Reverse(pasts)
		}
		beaten := slices.ContainsFunc(pasts[1][len(backup):], func(n Notice) bool {
			return n.Revokes() || n.rank() == top.rank() || n.Date.Micros > top.Date.Micros
		})
		if set.Revoked("a") != (beaten || top.Revokes()) || len(set.Of("a")) > MaxOfName {
			t.Fatal(pasts, set.Of("a"))
		}
		for _, n := range all {
			if news, err := set.Add(n); news || err != nil {
				t.Fatal("a second hearing is news:", n, err)
			}
		}
	}
}
