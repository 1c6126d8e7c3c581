package lean

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"filippo.io/age"
	library "golang.org/x/crypto/scrypt"
)

func TestScryptGivesTheLibrarysKeyInAnyMemory(t *testing.T) {
	for factor := 1; factor <= 9; factor++ {
		want, _ := library.Key([]byte("gull"), []byte("salt"), 1<<factor, 8, 1, 32)
		for _, memory := range []int{0, 3 << 10, 64 << 10, 1 << 30} {
			if got, err := scrypt("gull", []byte("salt"), factor, memory, 32); err != nil || !bytes.Equal(got, want) {
				t.Errorf("work factor %d in %d bytes: %x, %v", factor, memory, got, err)
			}
		}
	}
}

func roundTrip(t *testing.T, to age.Recipient, with age.Identity) error {
	var file bytes.Buffer
	w, err := age.Encrypt(&file, to)
	if err != nil {
		t.Fatal(err)
	}
	io.WriteString(w, "the key")
	w.Close()
	r, err := age.Decrypt(&file, with)
	if err != nil {
		return err
	}
	if plain, err := io.ReadAll(r); string(plain) != "the key" {
		t.Fatalf("%q, %v", plain, err)
	}
	return nil
}

func TestItsFilesAreThoseOfAge(t *testing.T) {
	key := Key{"gull", 10, 64 << 10}
	recipient, _ := age.NewScryptRecipient("gull")
	recipient.SetWorkFactor(10)
	identity, _ := age.NewScryptIdentity("gull")
	if err := errors.Join(roundTrip(t, key, identity), roundTrip(t, recipient, key)); err != nil {
		t.Error(err)
	}
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](roundTrip(t, key, Key{"tern", 10, 64 << 10})); !wrong {
		t.Error("another passphrase is not called wrong")
	}
	if err := roundTrip(t, key, Key{"gull", 9, 64 << 10}); !errors.Is(err, TooCostly(10)) {
		t.Error(err)
	}
}

func FuzzUnwrapTakesWhatAgeTakes(f *testing.F) {
	key := Key{"gull", 3, 2 << 10}
	stanzas, _ := key.Wrap(make([]byte, fileKeySize))
	for _, factor := range []string{"3", "03", "+3", "0", "-1", "99999999999999999999"} {
		f.Add(stanzas[0].Args[0], factor, stanzas[0].Body)
	}
	identity, _ := age.NewScryptIdentity("gull")
	identity.SetMaxWorkFactor(3)
	f.Fuzz(func(t *testing.T, salt, factor string, body []byte) {
		if bytes.ContainsAny([]byte(salt), "\r\n") { // age's parser of headers gives no such argument
			return
		}
		stanzas := []*age.Stanza{{Type: stanzaType, Args: []string{salt, factor}, Body: body}}
		got, err := key.Unwrap(stanzas)
		if want, refusal := identity.Unwrap(stanzas); !bytes.Equal(got, want) || (err == nil) != (refusal == nil) {
			t.Errorf("%x, %v; age gives %x, %v", got, err, want, refusal)
		}
	})
}
