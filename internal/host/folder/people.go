package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A person's token has a file like any other. It names her tray, so an old copy opens nothing of a later person with her name.
const personPrefix = register.OfPerson

func personPath(dir string, name identity.Name) string {
	return filepath.Join(dir, personPrefix+string(name)+tokenSuffix)
}

func parseTray(text string) (mail.Tray, error) {
	tray, err := strconv.ParseUint(text, 16, 64)
	if err != nil || !mail.Tray(tray).Personal() {
		return 0, errors.New("the value must be the id of a person")
	}
	return mail.Tray(tray), nil
}

// SetPersonToken gives a person a token in place of any that she had, and returns its secret. Her old one goes even if the
// disk has no room for the new. The tray is on loan if the node is half open.
func SetPersonToken(dir string, name identity.Name, id string, onLoan bool) (secret string, _ error) {
	tray, err := parseTray(id)
	if err != nil {
		return "", err
	}
	if onLoan {
		tray |= mail.OnLoan
	}
	secret, path := NewToken(), personPath(dir, name)
	err = editing(dir, func() error {
		text := func(aside string) []byte {
			return fmt.Appendf(nil, "tray = \"%x\"\n%s%s", uint64(tray), digestLine(dir, secret), originalSign(aside))
		}
		return saveBy(path, func(target string) error { return replaceBy(target, text, os.Geteuid() == 0, 0) })
	})
	if err != nil && RevokePersonToken(dir, name) == nil {
		err = fmt.Errorf(`%s has no token until "voltmesh person renew" succeeds: %w`, name, err)
	}
	return secret, err
}

// originalSign is a comment that is true only of that very file in that very folder, and until the system stops.
func originalSign(path string) string {
	return fmt.Sprint("# made as ", birth(filepath.Dir(path)).UnixMicro(), " ", freshSign(path))
}

// ProvenHolder returns the tray of the last person who was given a name here, or 0. A token that may have come back with a
// copy or an image proves nothing, as the name may have passed on since.
func ProvenHolder(dir string, name identity.Name) mail.Tray {
	path := personPath(dir, name)
	text, _ := ReadText(path)
	var token access.Token
	if SystemBoot() == "" || birth(path).IsZero() || !strings.HasSuffix(text, originalSign(path)) || parseToken(path, text, &token) != nil || token.Tray&mail.OnLoan != 0 {
		return 0
	}
	return token.Tray
}

// LastHolder is ProvenHolder, or else the tray that the name's token has, with [mail.OnLoan].
func LastHolder(dir string, name identity.Name) mail.Tray {
	if tray := ProvenHolder(dir, name); tray != 0 {
		return tray
	}
	text, _ := ReadText(personPath(dir, name))
	var token access.Token
	if parseToken(personPath(dir, name), text, &token) != nil {
		return 0
	}
	return token.Tray | mail.OnLoan
}

// RevokePersonToken removes it, if she has one.
func RevokePersonToken(dir string, name identity.Name) error {
	if err := os.Remove(personPath(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return settle(dir)
}

// A Tray is the id of a person.
type Tray = mail.Tray
