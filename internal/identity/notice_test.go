package identity

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func replaced(authority byte, name Name, generation Generation) Membership {
	signer, keys := NewKeys(Seed{authority}), NewKeys(Seed{authority, byte(generation)}).Public()
	return Membership{Network{"harborline", signer.Public().Verify}, Issue(signer, name, keys), IssueNotice(signer, name, generation, keys), Decree{}}
}

func TestNoticesComeOutTheSameInAnyOrder(t *testing.T) {
	signer := NewKeys(Seed{1})
	_, first := member(1, "a")
	one, two := replaced(1, "a", 1), replaced(1, "a", 2)
	clash := func(seed byte) Notice { return IssueNotice(signer, "a", 1, NewKeys(Seed{seed}).Public()) }
	steps := []struct {
		notice Notice
		holder *Membership
	}{
		{IssueNotice(signer, "a", 0, PublicKeys{}), nil}, {one.Notice, &one},
		{clash(8), nil}, {clash(9), nil}, {IssueNotice(signer, "a", 1, PublicKeys{}), nil}, {two.Notice, &two},
	}
	dice := rand.New(rand.NewPCG(1, 2))
	for last, step := range steps {
		var want []Notice
		for range 10 {
			set := NewNotices(signer.Public().Verify)
			for _, i := range slices.Concat(dice.Perm(last+1), dice.Perm(last+1)) {
				if _, err := set.Add(steps[i].notice); err != nil {
					t.Fatal(err)
				}
			}
			for _, m := range []*Membership{&first, &one, &two} {
				if out := set.Overrule(m.Certificate); out == (m == step.holder) {
					t.Errorf("step %d: generation %d is overruled: %v", last, m.Notice.Generation, out)
				}
			}
			if want == nil {
				want = set.Of("a")
			} else if !slices.Equal(want, set.Of("a")) {
				t.Errorf("step %d: the order matters", last)
			}
		}
	}
}

func TestOnlyTheAuthoritysNoticesCountAndOnlySoMany(t *testing.T) {
	signer := NewKeys(Seed{1})
	set := NewNotices(signer.Public().Verify)
	raised := replaced(1, "a", 1).Notice
	raised.Generation++
	for _, forged := range []Notice{replaced(2, "a", 1).Notice, raised} {
		if news, err := set.Add(forged); news || err != ErrForgedNotice {
			t.Error(news, err)
		}
	}
	for i := range MaxNoticed + 1 {
		if news, err := set.Add(IssueNotice(signer, Name(fmt.Sprint("n", i)), 0, PublicKeys{})); news != (i < MaxNoticed) || (err == nil) != news {
			t.Fatal(i, news, err)
		}
	}
	if news, err := set.Add(replaced(1, "n0", 1).Notice); !news {
		t.Error("a full set took no later notice:", err)
	}
}

func TestCertificatesAndCardsCarryTheirNotice(t *testing.T) {
	m := replaced(1, "a", 3)
	if card, err := ParseCard(Card{m, "a.example:1"}.String()); err != nil || card.Membership != m {
		t.Error(card, err)
	}
	for _, line := range []string{m.String(), m.Notice.String()} {
		if n, err := ParseNotice("here: " + wrap(line, 40, "> ")); err != nil || n != m.Notice {
			t.Error(n, err)
		}
	}
	_, first := member(1, "a")
	_, err := ParseNotice(first.String())
	wantError(t, err, "nothing to announce")
	_, err = ParseMembership(m.Notice.String())
	wantError(t, err, "voltmesh announce")
	first.Notice = m.Notice
	_, err = ParseMembership(first.String())
	wantError(t, err, "damaged")
	m.Notice.Generation++
	_, err = ParseMembership(m.String())
	wantError(t, err, "not signed")
}

func FuzzNotice(f *testing.F) {
	f.Add(replaced(1, "a", 1).Notice.Append(nil))
	f.Add(replaced(1, "a", 1).appendNotice(replaced(1, "a", 1).append(nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, k := range []kind{noticeKind, certificateKind} {
			if n, err := ParseNotice(k.format(payload)); err == nil {
				if again, err := ParseNotice(n.String()); err != nil || again != n || n.Generation > LastGeneration {
					t.Fatal(n, again, err)
				}
			}
		}
	})
}
