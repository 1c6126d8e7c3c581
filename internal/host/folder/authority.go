package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// An authority's folder holds its key, the network's name, and each certificate that it has issued. A certificate is
// filed under its name's ID, so one look finds both a name that is taken and a name whose ID is.
const (
	authorityKeyFile = "authority.key"
	networkFile      = "network.toml"
	issuedDir        = "issued"
)

// CreateNetwork makes an authority's folder. It refuses a folder that holds one already.
func CreateNetwork(dir string, name identity.Name) (network identity.Network, err error) {
	if err := MakeDir(dir); err != nil {
		return network, err
	}
	err = editing(dir, func() error {
		if old, err := readNetworkName(dir); err == nil {
			return fmt.Errorf("%s already holds the authority of the network %s", dir, old)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// A key that is there may have given names, and an empty record must not pass for theirs.
		if _, err := os.Stat(filepath.Join(dir, authorityKeyFile)); errors.Is(err, fs.ErrNotExist) {
			if err := MakeDir(filepath.Join(dir, issuedDir)); err != nil {
				return err
			}
		}
		seed, err := ensureKey(filepath.Join(dir, authorityKeyFile))
		if err != nil {
			return err
		}
		network = identity.Network{Name: name, Authority: identity.NewKeys(seed).Public().Verify}
		return Save(filepath.Join(dir, networkFile), fmt.Sprintf("version = %d\nname = %q\n", settingsVersion, name))
	})
	return network, err
}

// Enroll gives a request its name. A name is given once: the same request gets the same certificate again.
func Enroll(dir string, request identity.Request) (identity.Membership, error) {
	a, err := openAuthority(dir)
	if err != nil {
		return identity.Membership{}, err
	}
	m := identity.Membership{Network: a.network, Certificate: identity.Issue(a.keys, request.Name(), request.Keys())}
	if err := editing(dir, func() error { return record(dir, &m, Save) }); err != nil {
		return identity.Membership{}, err
	}
	return m, nil
}

func record(dir string, m *identity.Membership, save func(path, text string) error) error {
	name := m.Certificate.Name
	if _, err := os.Stat(filepath.Join(dir, issuedDir)); err != nil {
		return fmt.Errorf("the record of the names that were given is gone, so restore it from a backup: %w", err)
	}
	path := issuedPath(dir, name, ".cert")
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return save(path, m.String()+"\n")
	}
	if err != nil {
		return err
	}
	old, err := identity.ParseMembership(text)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case old.Network.Authority != m.Network.Authority:
		return fmt.Errorf("%s was not issued with the key in %s", path, authorityKeyFile)
	case old.Certificate.Name != name:
		return fmt.Errorf("the name %s has the same short ID as %s, which is taken: choose another name", name, old.Certificate.Name)
	}
	holder := old.Certificate.Keys
	later, err := issuedNotices(dir, name)
	if len(later) > 0 {
		m.Notice = later[len(later)-1]
		holder = m.Notice.Keys
	}
	switch {
	case err != nil || holder == m.Certificate.Keys:
		return err
	case holder == identity.PublicKeys{}:
		return fmt.Errorf("the name %s is revoked: give it to new keys with --replace, or choose another name", name)
	}
	return fmt.Errorf("the name %s is already given to another node: choose another name, or use --replace if that node is lost or stolen", name)
}

// Roster returns the names that an authority has given and not revoked, in order.
func Roster(dir string) (names []identity.Name, _ error) {
	if _, err := readNetworkName(dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(filepath.Join(dir, issuedDir))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		path := filepath.Join(dir, issuedDir, file.Name())
		if filepath.Ext(path) != ".cert" {
			continue
		}
		text, err := ReadText(path)
		if err != nil {
			return nil, err
		}
		m, err := identity.ParseMembership(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		later, err := issuedNotices(dir, m.Certificate.Name)
		if err != nil {
			return nil, err
		}
		if len(later) == 0 || !later[len(later)-1].Revokes() {
			names = append(names, m.Certificate.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func readNetworkName(dir string) (name identity.Name, err error) {
	path := filepath.Join(dir, networkFile)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", missing(`there is no authority in %s: run "voltmesh network create NAME", or name its folder with --dir`, dir)
	}
	if err != nil {
		return "", err
	}
	tables, err := parseTables(path, text)
	if err != nil {
		return "", err
	}
	if len(tables) > 1 {
		return "", tables[1].errorAt(tables[1].firstLine, "unknown section %.80q", tables[1].name)
	}
	err = tables[0].read(
		setting{"version", required, number(checkVersion, new(int))},
		setting{"name", required, quoted(identity.ParseName, &name)},
	)
	return name, err
}
