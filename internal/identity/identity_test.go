package identity

import (
	"bytes"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func member(authority byte, name Name) (Keys, Membership) {
	signer, keys := NewKeys(Seed{authority}), NewKeys(Seed{authority}.Derive(string(name)))
	return keys, Membership{Network{"harborline", signer.Public().Verify}, Issue(signer, name, keys.Public()), Notice{}, Decree{}}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got error %v, want one that says %q", err, words)
	}
}

func wrap(line string, width int, margin string) string {
	var b strings.Builder
	for ; len(line) > width; line = line[width:] {
		b.WriteString(line[:width] + margin)
	}
	return b.String() + line
}

func TestNames(t *testing.T) {
	if name, err := ParseName(" Clinic-17\r\n"); name != "clinic-17" || err != nil {
		t.Errorf("got %q, %v", name, err)
	}
	for _, bad := range []string{"", " ", "a b", "a_b", "é", "a\x00", strings.Repeat("a", MaxName+1)} {
		_, err := ParseName(bad)
		wantError(t, err, "is not a name")
	}
	if a, b := Name("a").ID(), Name("b").ID(); a == b || a.Landmark() || b.Landmark() {
		t.Errorf("IDs %v and %v must differ and be even", a, b)
	}
}

func TestKeys(t *testing.T) {
	a, b := NewKeys(Seed{1}), NewKeys(Seed{2})
	ab, _ := a.Shared(b.Public().Exchange)
	ba, _ := b.Shared(a.Public().Exchange)
	if len(ab) != 32 || !bytes.Equal(ab, ba) {
		t.Error("the two ends derive different secrets")
	}
	if _, err := a.Shared(ExchangeKey{}); err == nil {
		t.Error("a key of low order gave a secret")
	}
	signature := a.Sign("one", []byte("text"))
	if key := a.Public().Verify; !key.Verify("one", []byte("text"), signature) || key.Verify("two", []byte("text"), signature) {
		t.Error("a signature must hold for its purpose alone")
	}
	if a.Secret("one") == a.Secret("two") || a.Secret("one") == b.Secret("one") || a.Secret("one") != NewKeys(Seed{1}).Secret("one") {
		t.Error("a secret must depend on the seed and the purpose, and on nothing else")
	}
}

func TestLinesSurviveChat(t *testing.T) {
	keys, m := member(1, "clinic-17")
	request, card := NewRequest("clinic-17", keys), Card{m, "clinic.example:7117"}
	for name, mangle := range map[string]func(string) string{
		"clean":      func(s string) string { return s },
		"wrapped":    func(s string) string { return wrap(s, 11, "\r\n") },
		"hyphenated": func(s string) string { return wrap(s, 40, "-\n") },
		"quoted":     func(s string) string { return "> " + wrap(s, 60, "\n> ") },
		"invisible":  func(s string) string { return "\ufeff" + wrap(s, 30, "\u200b") },
		"shouted":    strings.ToUpper,
		"in a talk":  func(s string) string { return "my Voltmesh card via chat: “" + s + "” thanks, see you at 18:00" },
		"announced":  func(s string) string { return "My Voltmesh " + strings.Split(s, "-")[1] + ": " + s },
		"in code":    func(s string) string { return "```\n" + s + "\n```\nbye" },
	} {
		if got, err := ParseRequest(mangle(request.String())); got != request || err != nil {
			t.Errorf("%s request: %v", name, err)
		}
		if got, err := ParseMembership(mangle(m.String())); got != m || err != nil {
			t.Errorf("%s certificate: %v", name, err)
		}
		if got, err := ParseCard(mangle(card.String())); got != card || err != nil {
			t.Errorf("%s card: %v", name, err)
		}
	}
}

func TestNoDamageGivesAnotherCard(t *testing.T) {
	_, m := member(1, "clinic-17")
	card := Card{m, "192.0.2.7:7117"}
	line, refused := card.String(), 0
	for i := range line {
		for _, damaged := range []string{line[:i], line[:i] + line[i+1:], line[:i] + "q" + line[i+1:], line[:i] + "q" + line[i:]} {
			if got, err := ParseCard(damaged); err != nil {
				refused++
			} else if got != card {
				t.Fatalf("%q gave another card", damaged)
			}
		}
	}
	if refused < 3*len(line) {
		t.Errorf("only %d of %d were refused", refused, 4*len(line))
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	keys, m := member(1, "a")
	_, friend := member(1, "b")
	_, stranger := member(2, "b")
	line := Card{Membership: m}.String()
	forged := Membership{m.Network, stranger.Certificate, Notice{}, Decree{}}
	for text, words := range map[string]string{
		"hello":                            "no card found",
		m.String():                         `this is a certificate, not a card: it is meant for "voltmesh join"`,
		NewRequest("a", keys).String():     "this is a request",
		line[:100]:                         "damaged or cut short",
		line + "\n" + line:                 "holds 2 cards",
		strings.Replace(line, "1", "3", 1): "of version 3",
		Card{Membership: forged}.String():  "not signed by the network",
		strings.Repeat(" ", MaxText+1):     "longer than",
	} {
		_, err := ParseCard(text)
		wantError(t, err, words)
	}
	_, err := ParseRequest(Request{m.Certificate}.String())
	wantError(t, err, "not signed by the keys")
	wantError(t, m.CanBefriend(m), "own name")
	wantError(t, m.CanBefriend(stranger), "belongs to the network")
	if err := m.CanBefriend(friend); err != nil {
		t.Error(err)
	}
}

func roundTrip[T interface {
	comparable
	String() string
}](t *testing.T, text string, parse func(string) (T, error)) {
	if first, err := parse(text); err == nil {
		if again, err := parse(first.String()); again != first || err != nil {
			t.Errorf("%q does not survive being written again: %v", text, err)
		}
	}
}

func FuzzLines(f *testing.F) {
	keys, m := member(1, "a")
	f.Add(NewRequest("a", keys).String(), m.Certificate.Append(nil))
	f.Add(m.String(), m.append(nil))
	f.Add(Card{m, "a:1"}.String(), append(m.append(nil), 0))
	f.Fuzz(func(t *testing.T, text string, payload []byte) {
		// The payload gets a true checksum, or the fuzzer would never reach the decoders behind it.
		for _, text := range []string{text, requestKind.format(payload), certificateKind.format(payload), cardKind.format(payload)} {
			roundTrip(t, text, ParseRequest)
			roundTrip(t, text, ParseMembership)
			roundTrip(t, text, ParseCard)
		}
	})
}

func FuzzCertificate(f *testing.F) {
	_, m := member(1, "a")
	f.Add(m.Certificate.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		c := ReadCertificate(r)
		if r.Close() != nil {
			return
		}
		if name, err := ParseName(string(c.Name)); name != c.Name || err != nil {
			t.Errorf("%q is not in its one true form", c.Name)
		}
		if c.IssuedBy(m.Network.Authority) != (c == m.Certificate) {
			t.Error("only the certificate that was issued may verify")
		}
	})
}
