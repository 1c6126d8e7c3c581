package post

import (
	"bytes"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/relay"
)

func (d *desk) wrap(to *desk, text string) []byte {
	d.Found(0, directory.Finding{Address: relay.Address{ID: to.id}, Record: directory.Record{Certificate: to.self.Certificate}})
	return d.Wrap(to.self.Certificate.Name, []byte(text))
}

func TestOnlyTheAddresseeCanUnwrapAndCanThenAnswer(t *testing.T) {
	home, clinic, courier := newDesk(1, "home"), newDesk(1, "clinic"), newDesk(1, "courier")
	wrapped := home.wrap(clinic, "need insulin")
	opens := func(at *desk, from identity.Name, data []byte) bool {
		_, err := at.Unwrap(from, data)
		return err == nil
	}
	if clinic.CanWrap("home") || bytes.Contains(wrapped, []byte("insulin")) || bytes.Equal(wrapped, home.wrap(clinic, "need insulin")) {
		t.Fatal("a key is known too soon, the text is in the clear, or a nonce is used twice")
	}
	if opens(clinic, "home", newDesk(2, "home").wrap(clinic, "forged")) || opens(courier, "home", wrapped) || opens(clinic, "courier", wrapped) ||
		opens(home, "clinic", append(clinic.self.Certificate.Append(nil), wrapped[len(home.self.Certificate.Append(nil)):]...)) {
		t.Fatal("it opens from another network, at another node, as another's, or sent back")
	}
	for i := range wrapped {
		altered := bytes.Clone(wrapped)
		if altered[i] ^= 1; opens(clinic, "home", altered) || opens(clinic, "home", wrapped[:i]) {
			t.Fatalf("it opens when it is altered or cut at byte %d", i)
		}
	}
	if text, _ := clinic.Unwrap("home", wrapped); string(text) != "need insulin" {
		t.Fatalf("the clinic got %q", text)
	}
	if text, _ := home.Unwrap("clinic", clinic.Wrap("home", []byte("taken"))); string(text) != "taken" {
		t.Fatalf("home got %q", text)
	}
}
