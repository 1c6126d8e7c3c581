package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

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
// disk has no room for the new.
func SetPersonToken(dir string, name identity.Name, tray string) (secret string, _ error) {
	secret = NewToken()
	err := editing(dir, func() error {
		return Save(personPath(dir, name), fmt.Sprintf("tray = %q\n", tray)+digestLine(dir, secret))
	})
	if err != nil && RevokePersonToken(dir, name) == nil {
		err = fmt.Errorf(`%s has no token until "voltmesh person renew" succeeds: %w`, name, err)
	}
	return secret, err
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
