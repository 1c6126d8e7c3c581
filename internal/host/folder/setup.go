package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/identity"
)

// SetupFile has a node that has not joined serve a page that sets it up. It is removed once the node has joined.
const SetupFile = "setup.toml"

// The browser that sets a node up gets this token.
const (
	setupLabel  = "owner"
	setupRights = access.Send | access.Read | access.Metrics | access.Friends
)

// A Setup is what that file says.
type Setup struct {
	Code        string // the secret without which nobody can claim the node
	Address     string // of the page, and later of the listener for the Wi-Fi
	Listen, API string
}

// Joined reports whether the folder has a certificate.
func Joined(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, CertificateFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// PrepareSetup writes the file. The code, unless it was made elsewhere, and what is not given stay as they are.
func PrepareSetup(dir string, given Setup) (s Setup, err error) {
	if err := MakeDir(dir); err != nil {
		return s, err
	}
	err = editing(dir, func() error {
		if Joined(dir) {
			return fmt.Errorf(`the node in %s is set up already: for its page, run "voltmesh page"`, dir)
		}
		if _, err := renewIfImaged(dir); err != nil {
			return err
		}
		old, _ := ReadSetup(dir) // a damaged one is made anew
		s.Code = cmp.Or(old.Code, NewToken())
		var address, listen, api error
		s.Address, address = parseAPI(cmp.Or(given.Address, old.Address, DefaultWiFi))
		s.Listen, listen = parseListen(cmp.Or(given.Listen, old.Listen, DefaultListen))
		s.API, api = parseAPI(cmp.Or(given.API, old.API, DefaultAPI))
		if err := cmp.Or(address, listen, api); err != nil || s == old {
			return err
		}
		if named, err := readSettings(dir); err == nil && (given.Listen != "" && s.Listen != named.listen || given.API != "" && s.API != named.api) {
			return fmt.Errorf("%s already has its addresses: change them in %s", named.name, named.path)
		}
		if old.Code == "" {
			if err := saveOrigin(dir); err != nil {
				return err
			}
		}
		return s.save(dir)
	})
	return s, err
}

func (setup Setup) save(dir string) error {
	return Save(filepath.Join(dir, SetupFile), fmt.Sprintf("code = %q\naddress = %q\nlisten = %q\napi = %q\n", setup.Code, setup.Address, setup.Listen, setup.API))
}

// ReadSetup fails with fs.ErrNotExist if there is no such file.
func ReadSetup(dir string) (s Setup, _ error) {
	path := filepath.Join(dir, SetupFile)
	text, err := ReadText(path)
	if err != nil {
		return s, err
	}
	tables, err := parseTables(path, plainSpaces.Replace(text))
	if err != nil {
		return s, err
	}
	err = tables[0].read(
		setting{"code", required, quoted(parseSecret, &s.Code)},
		setting{"address", required, quoted(parseAPI, &s.Address)},
		setting{"listen", required, quoted(parseListen, &s.Listen)},
		setting{"api", required, quoted(parseAPI, &s.API)},
	)
	return s, err
}

// overheardFile has the digest of each setup code, and of each token of an owner, that has come without TLS.
const overheardFile = "setup.overheard"

// NoteOverheard has later runs know that others may have that secret.
func NoteOverheard(dir string, secret access.Digest) error {
	return editing(dir, func() error {
		text, err := ReadText(filepath.Join(dir, overheardFile))
		if Overheard(dir, secret) || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return Save(filepath.Join(dir, overheardFile), fmt.Sprintf("%s%x\n", text, secret))
	})
}

// Overheard is also true if the folder cannot tell.
func Overheard(dir string, secret access.Digest) bool {
	text, err := ReadText(filepath.Join(dir, overheardFile))
	return strings.Contains(text, fmt.Sprintf("%x", secret)) || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// watchedFile has the digest of the token that the setup has chosen. v0.6 wrote neither this nor overheardFile.
const watchedFile = "setup.watched"

func saveSetupToken(dir, token string) error {
	if err := Save(filepath.Join(dir, watchedFile), fmt.Sprintf("%x\n", access.DigestOf(token))); err != nil {
		return err
	}
	return saveToken(dir, setupLabel, setupRights, token)
}

// Watched reports whether [Overheard] knows of all a token's uses.
func Watched(dir string, token access.Digest) bool {
	text, _ := ReadText(filepath.Join(dir, watchedFile))
	return strings.TrimSpace(text) == fmt.Sprintf("%x", token)
}

// HoldSetup is for the node that serves the page. A restore does not return until it has let go.
func HoldSetup(dir string) (io.Closer, error) {
	return lock(filepath.Join(dir, SetupFile), unix.LOCK_EX)
}

// Request returns that of a node that has a name.
func Request(dir string) (identity.Request, error) {
	s, err := readSettings(dir)
	if err != nil {
		return identity.Request{}, err
	}
	seed, err := readKey(filepath.Join(dir, KeyFile))
	return identity.NewRequest(s.name, identity.NewKeys(seed)), err
}

// IsNew reports whether the folder has no key, or one that has never run. A restored one is not for the holder of a code.
func IsNew(dir string) bool {
	_, hasRun := os.Stat(filepath.Join(dir, NeverRunFile))
	return !hasKey(dir) || hasRun == nil
}

func hasKey(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, KeyFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// AwaitsSetup reports whether a folder that has a setup code is still for its holder.
func AwaitsSetup(dir string) bool { return !hasKey(dir) || !Joined(dir) && IsNew(dir) }

var errSetUp = errors.New("the node has been set up meanwhile")

// Name is Init, but it can also change the name, as when the authority has given that to another.
func (setup Setup) Name(dir string, name identity.Name) error {
	err := editing(dir, func() error {
		s, err := readSettings(dir)
		switch {
		case Joined(dir) || !IsNew(dir):
			return errSetUp
		case err != nil:
			return err
		}
		return s.replace(s.with("name", fmt.Sprintf("name = %q\n", name)))
	})
	if errors.Is(err, fs.ErrNotExist) {
		_, err = Init(dir, name, setup.Listen, setup.API)
	}
	return err
}

// Backup returns a sealed one that has the certificate and the settings which Finish is about to store.
func (setup Setup) Backup(dir string, m identity.Membership, passphrase string) (string, error) {
	b, err := NewBackup(dir)
	if err != nil {
		return "", err
	}
	if b.Joined() || !IsNew(dir) {
		return "", errSetUp
	}
	s, err := readSettings(dir)
	if err != nil {
		return "", err
	}
	s.wifi.Address = setup.Address
	b.Files[CertificateFile], b.Files[SettingsFile] = m.String()+"\n", s.withWiFi(s.wifi)
	return b.Seal(passphrase)
}

// Finish is Join, and lets the browser that has chosen a token go on where it is. The certificate is saved last, so a
// crash leaves either the code or the token in force.
func (setup Setup) Finish(dir string, m identity.Membership, token string) error {
	token, err := parseSecret(token)
	if err != nil {
		return err
	}
	return join(dir, m, func(s *settings) error {
		if Joined(dir) || !IsNew(dir) {
			return errSetUp
		}
		if err := saveSetupToken(dir, token); err != nil {
			return err
		}
		s.wifi.Address = setup.Address
		return s.replace(s.withWiFi(s.wifi))
	})
}
