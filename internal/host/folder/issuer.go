package folder

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/identity"
)

// An authority is one whose folder has been read, or a volunteer.
type authority struct {
	dir        string
	keys       identity.Keys
	network    identity.Network
	delegation identity.Decree // a volunteer's
	// notesDecrees says that its network file has a setting which makes versions before 0.8 refuse it. Up to 0.6 they know no
	// decrees, and would give the name of a role or a volunteer again.
	notesDecrees bool
}

func (a authority) isVolunteer() bool { return a.delegation != identity.Decree{} }

// openAuthority refuses a volunteer's folder.
func openAuthority(dir string) (authority, error) {
	a, err := openIssuer(dir)
	if err == nil && a.isVolunteer() {
		err = fmt.Errorf("%s is a volunteer's folder, which can only enroll new names and list them: ask the authority", dir)
	}
	return a, err
}

// asAuthority runs edit with the lock of an authority's folder.
func asAuthority(dir string, edit func(authority) error) error {
	a, err := openAuthority(dir)
	if err != nil {
		return err
	}
	return editing(dir, func() error { return edit(a) })
}

func openIssuer(dir string) (a authority, err error) {
	if a, err = readNetwork(dir); err != nil {
		return a, err
	}
	if a.isVolunteer() {
		seed, err := readKey(filepath.Join(dir, volunteerKeyFile))
		a.keys = identity.NewKeys(seed)
		if d, _ := a.delegation.Delegation(); err == nil && (d.Key != a.keys.Public().Verify || !a.delegation.IssuedBy(a.network.Authority)) {
			err = fmt.Errorf("%s and %s in %s do not belong together: copy the volunteer's folder again", volunteerKeyFile, networkFile, dir)
		}
		return a, err
	}
	seed, err := readKey(filepath.Join(dir, authorityKeyFile))
	a.keys = identity.NewKeys(seed)
	a.network.Authority = a.keys.Public().Verify
	if err != nil {
		return a, err
	}
	return a, a.checkKey()
}

// checkKey looks for a certificate that the key has issued. Any 32 bytes are a key, so damage would make another authority.
func (a authority) checkKey() (mismatch error) {
	issued, err := os.Open(filepath.Join(a.dir, issuedDir))
	if err != nil {
		return nil // each command says what that means for it
	}
	defer issued.Close()
	for {
		files, err := issued.ReadDir(1)
		if err != nil {
			return mismatch
		}
		path := filepath.Join(issued.Name(), files[0].Name())
		text, _ := ReadText(path)
		if m, err := identity.ParseMembership(text); err == nil && m.Network.Authority == a.network.Authority {
			return nil
		} else if err == nil {
			mismatch = fmt.Errorf("%s was not issued with the key in %s: that is damaged or another's, so restore it from a backup", path, authorityKeyFile)
		}
	}
}

// readNetwork reads no key. So only a volunteer's folder gives the authority's.
func readNetwork(dir string) (a authority, err error) {
	path := filepath.Join(dir, networkFile)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return a, missing(`there is no authority in %s: run "voltmesh network create NAME", or name its folder with --dir`, dir)
	}
	if err != nil {
		return a, err
	}
	tables, err := parseTables(path, text)
	if err != nil {
		return a, err
	}
	if len(tables) > 1 {
		return a, tables[1].errorAt(tables[1].firstLine, "unknown section %.80q", tables[1].name)
	}
	var key []byte
	err = tables[0].read(
		setting{"version", required, number(checkVersion, new(int))},
		setting{"name", required, quoted(identity.ParseName, &a.network.Name)},
		setting{"authority", optional, quoted(hex.DecodeString, &key)},
		setting{"delegation", optional, quoted(identity.ParseDecree, &a.delegation)},
		setting{"decrees", optional, quoted(func(text string) (bool, error) { return text != "", nil }, &a.notesDecrees)},
	)
	copy(a.network.Authority[:], key)
	a.dir = dir
	return a, err
}
