package folder

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/identity"
)

// Each limited token has a file, so that one can be revoked on a full disk, and damage costs only one. The files are in
// no backup, or a restore would undo a revocation.
const (
	tokenPrefix, tokenSuffix = register.OfToken, ".toml"
	// MaxTokens is the most limited tokens of a node.
	MaxTokens = 1024
)

func tokenPath(dir, label string) string { return filepath.Join(dir, tokenPrefix+label+tokenSuffix) }

func parseLabel(text string) (string, error) {
	label, err := identity.ParseName(text)
	if err != nil {
		return "", fmt.Errorf("%.80q is not a label: a label has 1 to %d letters (a to z), digits and hyphens", text, identity.MaxName)
	}
	return string(label), nil
}

func tokenLabels(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noNode(dir)
	}
	return labelsAmong(entries, tokenPrefix), err
}

func labelsAmong(entries []fs.DirEntry, prefix string) (labels []string) {
	for _, entry := range entries {
		label, err := parseLabel(strings.TrimSuffix(strings.TrimPrefix(entry.Name(), prefix), tokenSuffix))
		if err == nil && entry.Name() == prefix+label+tokenSuffix {
			labels = append(labels, label)
		}
	}
	return labels
}

// Tokens returns the limited tokens that can be read, and an error for the others.
func Tokens(dir string) (tokens []access.Token, _ error) {
	labels, failures := tokenLabels(dir)
	for _, label := range labels {
		token, err := readTokenFile(dir, tokenPrefix, label)
		if failures = errors.Join(failures, err); err == nil {
			tokens = append(tokens, token)
		}
	}
	return tokens, failures
}

func readTokenFile(dir, prefix, label string) (access.Token, error) {
	token, path := access.Token{Label: label}, filepath.Join(dir, prefix+label+tokenSuffix)
	text, err := ReadText(path)
	if err == nil {
		err = parseToken(path, text, &token)
	}
	return token, err
}

// parseToken refuses what it does not know, since a later version may narrow a token by it.
func parseToken(path, text string, token *access.Token) error {
	tables, err := parseTables(path, plainSpaces.Replace(text))
	if err != nil {
		return err
	}
	if len(tables) > 1 {
		return tables[1].errorAt(tables[1].firstLine, "a token has no sections")
	}
	scope := setting{"can", required, quoted(access.ParseRights, &token.Rights)}
	if strings.HasPrefix(filepath.Base(path), personPrefix) {
		scope, token.Rights = setting{"tray", required, quoted(parseTray, &token.Tray)}, access.Person
	}
	return tables[0].read(scope, setting{"sha256", required, quoted(parseDigest, &token.Digest)})
}

func parseDigest(text string) (access.Digest, error) {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != len(access.Digest{}) {
		return access.Digest{}, errors.New("the value must be 64 hexadecimal digits")
	}
	return access.Digest(digest), nil
}

// AddToken makes a token, and returns its secret, which is not kept.
func AddToken(dir, label string, rights access.Rights) (secret string, err error) {
	if label, err = parseLabel(label); err != nil {
		return "", err
	}
	secret = NewToken()
	return secret, editing(dir, func() error {
		if _, err := os.Stat(filepath.Join(dir, SettingsFile)); errors.Is(err, fs.ErrNotExist) {
			return noNode(dir)
		}
		passes, _ := Register(dir).read() // one that cannot be read is no reason to lock the owner out
		switch labels, err := tokenLabels(dir); {
		case err != nil:
			return err
		case register.SaysFull(string(passes)):
			return register.ErrFull
		case slices.Contains(labels, label):
			return fmt.Errorf("there is already a token called %s: revoke it first, or choose another label", label)
		case len(labels) >= MaxTokens:
			return fmt.Errorf("a node can have at most %d tokens: revoke one first", MaxTokens)
		}
		return saveToken(dir, label, rights, secret)
	})
}

func saveToken(dir, label string, rights access.Rights, secret string) error {
	return Save(tokenPath(dir, label), fmt.Sprintf("can = %q\n", rights)+digestLine(dir, secret))
}

// newerSign marks a token that was added to a folder of an earlier release, before this one had run there.
const newerSign = " # made after the upgrade"

// digestLine needs the lock of an edit.
func digestLine(dir, secret string) string {
	line := fmt.Sprintf(`sha256 = "%x"`, access.DigestOf(secret))
	if awaitsUpgrade(dir) || UnderEarlyCopy(dir) {
		line += newerSign
	}
	return line + "\n"
}

// RevokeToken removes a token.
func RevokeToken(dir, label string) (err error) {
	if label, err = parseLabel(label); err != nil {
		return err
	}
	return editing(dir, func() error {
		beforeRevoking(dir, tokenPath(dir, label))
		err := os.Remove(tokenPath(dir, label))
		if errors.Is(err, fs.ErrNotExist) {
			return missing(`there is no token called %s: see "voltmesh token list"`, label)
		}
		return err
	})
}
