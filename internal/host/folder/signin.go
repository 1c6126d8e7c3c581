package folder

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// ErrNoProof refuses a sign-in.
var ErrNoProof = errors.New("that signs nobody in")

// SignIn replaces the token of the browser that set the node up, for whoever has the node's key. The proof is a backup with
// its passphrase, or the key's own file, which takes the node's card to read.
func SignIn(dir, proof, passphrase, token string) error {
	token, err := parseSecret(token)
	if err == nil && !strings.HasPrefix(strings.TrimSpace(proof), keyPrefix) {
		var b Backup
		b, err = OpenBackup(proof, passphrase)
		proof = b.Files[KeyFile]
	}
	if err != nil {
		return fmt.Errorf("%w: %v", ErrNoProof, err)
	}
	return editing(dir, func() error {
		own, err := readKey(filepath.Join(dir, KeyFile))
		if err != nil {
			return err
		}
		if given, err := parseKey(KeyFile, proof); err != nil || subtle.ConstantTimeCompare(given[:], own[:]) != 1 {
			return fmt.Errorf("%w: the file does not have this node's key", ErrNoProof)
		}
		return saveSetupToken(dir, token)
	})
}
