// Package identity holds names, keys, and the certificates by which a network's authority joins the two.
package identity

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

// MaxName is the length of the longest name.
const MaxName = 63

// A Name is a node's name in its one true form: lower-case letters, digits and hyphens.
type Name string

// ParseName reads a name as a person may type it, in any letter case and with spaces around it.
func ParseName(text string) (Name, error) {
	name := Name(strings.ToLower(strings.TrimSpace(text)))
	if !name.valid() {
		return "", fmt.Errorf("%.80q is not a name: a name has 1 to %d letters (a to z), digits and hyphens", text, MaxName)
	}
	return name, nil
}

// ReadName reads a name that wire.AppendBytes wrote.
func ReadName(r *wire.Reader) Name {
	name := Name(r.Bytes(MaxName))
	if !name.valid() {
		r.Fail()
		return ""
	}
	return name
}

func (n Name) valid() bool {
	return len(n) > 0 && len(n) <= MaxName && !strings.ContainsFunc(string(n), func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-'
	})
}

// ID is the name's short form in packets. An authority refuses a name whose ID is taken.
func (n Name) ID() wire.ID {
	sum := sha256.Sum256([]byte(n))
	return wire.NewReader(sum[:]).ID() &^ 1
}
