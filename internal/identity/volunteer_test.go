package identity

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

var (
	root, capeKeys = NewKeys(Seed{1}), NewKeys(Seed{2})
	cape           = Delegation{"cape", "cape-", capeKeys.Public().Verify}
)

func byCape(name Name, key byte) Certificate {
	return IssueAsVolunteer(capeKeys, name, PublicKeys{Exchange: ExchangeKey{key}})
}

func nodeWith(t *testing.T, decrees ...Decree) *Self {
	self := &Self{Authority: root.Public().Verify, Notices: NewNotices(root.Public().Verify)}
	for _, d := range decrees {
		if _, err := self.Notices.AddDecree(d); err != nil {
			t.Fatal(err)
		}
	}
	return self
}

func TestAVolunteersKeyGivesHerNamesAndNothingElse(t *testing.T) {
	self, keys := nodeWith(t, cape.Decree(root)), PublicKeys{Exchange: ExchangeKey{1}}
	if c := byCape("cape-1", 1); !self.Trusts(c) || nodeWith(t).Trusts(c) || len(c.Append(nil)) != len(Issue(root, c.Name, keys).Append(nil)) {
		t.Error("her certificate must hold with her delegation, only then, and at no cost in bytes")
	}
	if self.Trusts(byCape("clinic", 1)) || self.Trusts(byCape("cape", 1)) || self.Trusts(Issue(capeKeys, "cape-1", keys)) {
		t.Error("she has given another name, or signed as an authority")
	}
	_, notice := self.Notices.Add(IssueNotice(capeKeys, "cape-1", 1, keys))
	_, delegation := self.Notices.AddDecree(Delegation{"helper", "cape-a", VerifyKey{1}}.Decree(capeKeys))
	_, withdrawal := self.Notices.AddDecree(Withdraw(capeKeys, cape, nil, 1)[0])
	if notice == nil || delegation == nil || withdrawal == nil || IssuePermit(capeKeys, "cape-1", keys, 1).IssuedBy(self.Authority) {
		t.Error(notice, delegation, withdrawal)
	}
	self.Notices.Add(IssueNotice(root, "cape-1", 0, PublicKeys{}))
	if self.Trusts(byCape("cape-1", 2)) {
		t.Error("she has given a revoked name again")
	}
}

func TestAWithdrawalHoldsInAnyOrder(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, homes := range []int{0, 1, keptInPart, keptInPart + 1, 3 * keptInPart} {
		var listed []Certificate
		later := []Certificate{byCape("cape-0", 2), byCape("cape-late", 1)}
		for i := range homes {
			listed = append(listed, byCape(Name(fmt.Sprint("cape-", i)), 1))
		}
		parts := Withdraw(root, cape, listed, dice.Uint64())
		read, err := ParseAnnouncement(wrap(parts.String(), 70, "\r\n> "))
		if err != nil || !slices.Equal(read.Decrees, parts) || len(read.Remains) > 0 || strings.ContainsAny(parts.String(), " \n") {
			t.Fatalf("%d homes: %d parts of %d, %v", homes, len(read.Decrees), len(parts), err)
		}
		all, self := append(parts, cape.Decree(root)), nodeWith(t)
		for _, i := range dice.Perm(len(all)) {
			if self.Notices.AddDecree(all[i]); slices.ContainsFunc(listed, self.Notices.Overrule) {
				t.Fatalf("%d homes: one is shut out while parts are on their way", homes)
			}
		}
		self.Notices.AddDecree(cape.Decree(root))
		if slices.ContainsFunc(later, self.Trusts) || homes > 0 && !self.Trusts(listed[0]) || !self.Trusts(Issue(root, "cape-late", later[1].Keys)) {
			t.Errorf("%d homes: the wrong ones are trusted", homes)
		}
		for _, part := range Withdraw(root, cape, later[1:], dice.Uint64()) { // as from a backup that lacks the first list
			self.Notices.AddDecree(part)
		}
		if slices.ContainsFunc(listed, self.Notices.Overrule) || self.Trusts(later[0]) || !self.Trusts(later[1]) {
			t.Errorf("%d homes: two withdrawals do not keep what either keeps", homes)
		}
	}
}

func TestNoPartOfAWithdrawalShutsAHomeOut(t *testing.T) {
	var listed, others []Certificate
	for i := range 3 * keptInPart {
		listed, others = append(listed, byCape(Name(fmt.Sprint("cape-", i)), 1)), append(others, byCape(Name(fmt.Sprint("cape-new-", i)), 1))
	}
	parts := Withdraw(root, cape, listed, 7)
	for missing, last := range parts {
		set := nodeWith(t, append(slices.Delete(slices.Clone(parts), missing, missing+1), cape.Decree(root))...).Notices
		if slices.ContainsFunc(others, set.Judge) || !set.LacksPart(parts[0]) {
			t.Errorf("it counts without part %d", missing)
		}
		if set.AddDecree(last); slices.ContainsFunc(others, func(c Certificate) bool { return !set.Judge(c) || !set.Out(c.Name) }) || set.LacksPart(last) {
			t.Errorf("part %d does not complete it", missing)
		}
		if set.AddDecree(Withdraw(root, cape, others[:1], 8)[0]); set.Out(others[0].Name) || !set.Out(others[1].Name) {
			t.Error("a second withdrawal lets the wrong names back in")
		}
	}
}

func TestAWithdrawalSettlesTheConflictsThatHerKeyMade(t *testing.T) {
	self, twins := nodeWith(t, cape.Decree(root)), Conflict{byCape("cape-1", 1), byCape("cape-1", 2)}
	if news, err := self.Notices.AddConflict(twins); !news {
		t.Fatal(err)
	}
	self.Notices.AddDecree(Withdraw(root, cape, twins[:1], 1)[0])
	if news, _ := self.Notices.AddConflict(twins); news || self.Notices.OpenConflicts() > 0 {
		t.Error("the conflict is still open")
	}
}

func TestAVolunteersCardProvesItself(t *testing.T) {
	m := Membership{Network: Network{"harborline", root.Public().Verify}, Certificate: byCape("cape-1", 1), Delegation: cape.Decree(root)}
	card := Card{m, "192.0.2.1:7117"}
	if got, err := ParseCard(wrap(card.String(), 60, "\n")); err != nil || got != card {
		t.Fatal(got, err)
	}
	for _, forge := range []func(*Membership){
		func(m *Membership) { m.Certificate = byCape("clinic", 1) },
		func(m *Membership) { m.Delegation = cape.Decree(capeKeys) },
		func(m *Membership) { m.Delegation = Decree{} },
		func(m *Membership) { m.Delegation = Withdraw(root, cape, nil, 1)[0] },
	} {
		forged := m
		forge(&forged)
		_, err := ParseMembership(forged.String())
		wantError(t, err, "was not signed")
	}
}

func TestSetsOfNames(t *testing.T) {
	for text, want := range map[string]Prefix{"cape-*": "cape-", " 'Cape*' ": "cape", "*": "", "cape": "", "*-cape": "", "a*b*": ""} {
		if got, err := ParsePrefix(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}

// FuzzDecree signs whatever it reads, so that the bodies are read too.
func FuzzDecree(f *testing.F) {
	f.Add(cape.Decree(root).Append(nil))
	f.Add(Withdraw(root, cape, []Certificate{byCape("cape-1", 1)}, 1)[0].Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		r := wire.NewReader(encoded)
		d := ReadDecree(r)
		if r.Err() != nil {
			return
		}
		if again, err := ParseDecree(d.String()); err != nil || again != d || len(d.Append(nil)) > MaxDecree {
			t.Fatal(again, err)
		}
		if nodeWith(t, cape.Decree(root), IssueDecree(root, d.Kind, d.Subject, d.Serial, d.Body)).Notices.ShutsOut(Issue(root, "cape-1", PublicKeys{})) {
			t.Fatal("the authority's own certificate is shut out")
		}
	})
}
