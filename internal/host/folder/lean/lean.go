// Package lean is age's recipient and identity for a passphrase, within a given amount of memory. It writes and reads
// the same files as age, whose own scrypt takes more memory than a small router has.
package lean

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"
)

// These are from the section "The scrypt recipient type" of age-encryption.org/v1.
const (
	stanzaType  = "scrypt"
	saltLabel   = "age-encryption.org/v1/scrypt"
	saltSize    = 16
	fileKeySize = 16
)

// A Key is an [age.Recipient] and an [age.Identity].
type Key struct {
	Passphrase string
	// WorkFactor is that of a new file, and the highest of one that it opens.
	WorkFactor int
	// Memory is about the most bytes that it takes. With less it is slower.
	Memory int
}

// TooCostly refuses a file with that work factor.
type TooCostly int

func (factor TooCostly) Error() string {
	return fmt.Sprint("it was encrypted with work factor ", int(factor))
}

var errStanza = errors.New("its scrypt stanza is malformed")

// Wrap implements [age.Recipient]. The file must have no other recipient.
func (k Key) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	aead, err := k.cipher(salt, k.WorkFactor)
	if err != nil {
		return nil, err
	}
	return []*age.Stanza{{
		Type: stanzaType,
		Args: []string{base64.RawStdEncoding.EncodeToString(salt), strconv.Itoa(k.WorkFactor)},
		Body: aead.Seal(nil, make([]byte, aead.NonceSize()), fileKey, nil),
	}}, nil
}

// Unwrap implements [age.Identity].
func (k Key) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if !slices.ContainsFunc(stanzas, func(s *age.Stanza) bool { return s.Type == stanzaType }) {
		return nil, age.ErrIncorrectIdentity
	}
	s := stanzas[0]
	if len(stanzas) != 1 || len(s.Args) != 2 || len(s.Body) != fileKeySize+chacha20poly1305.Overhead {
		return nil, errStanza
	}
	salt, err := base64.RawStdEncoding.Strict().DecodeString(s.Args[0])
	factor, _ := strconv.Atoi(s.Args[1])
	if err != nil || len(salt) != saltSize || factor < 1 || strconv.Itoa(factor) != s.Args[1] {
		return nil, errStanza
	} else if factor > k.WorkFactor {
		return nil, TooCostly(factor)
	}
	aead, err := k.cipher(salt, factor)
	if err != nil {
		return nil, err
	}
	fileKey, err := aead.Open(nil, make([]byte, aead.NonceSize()), s.Body, nil)
	if err != nil {
		return nil, age.ErrIncorrectIdentity
	}
	return fileKey, nil
}

func (k Key) cipher(salt []byte, factor int) (cipher.AEAD, error) {
	key, err := scrypt(k.Passphrase, append([]byte(saltLabel), salt...), factor, k.Memory, chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.New(key)
}
