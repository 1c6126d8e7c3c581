package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/sorts"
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
		if old, err := readNetwork(dir); err == nil {
			return fmt.Errorf("%s already holds the authority of the network %s", dir, old.network.Name)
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
	a, err := openIssuer(dir)
	if err != nil {
		return identity.Membership{}, err
	}
	m := a.certify(request)
	if err := editing(dir, func() error {
		decrees, err := a.decrees()
		if err != nil {
			return err
		}
		return a.record(decrees, &m, Save)
	}); err != nil {
		return identity.Membership{}, err
	}
	return m, nil
}

func (a authority) certify(request identity.Request) identity.Membership {
	issue := identity.Issue
	if a.isVolunteer() {
		issue = identity.IssueAsVolunteer
	}
	return identity.Membership{Network: a.network, Certificate: issue(a.keys, request.Name(), request.Keys()), Delegation: a.delegation}
}

func checkNoRole(decrees *identity.Notices, name identity.Name) error {
	if decrees.Decree(identity.RoleDecree, string(name)) != (identity.Decree{}) {
		return fmt.Errorf("%s is the name of a role: choose another name", name)
	}
	return nil
}

func errSameID(name, taken identity.Name) error {
	return fmt.Errorf("the name %s has the same short ID as %s, which is taken: choose another name", name, taken)
}

func (a authority) record(decrees *identity.Notices, m *identity.Membership, save func(path, text string) error) error {
	dir, name := a.dir, m.Certificate.Name
	if d, ok := a.delegation.Delegation(); ok && !d.Names.Covers(name) {
		return fmt.Errorf("this folder gives only the names %s: choose such a name, or send the request of %s to the authority", d.Names, name)
	}
	if _, err := os.Stat(filepath.Join(dir, issuedDir)); err != nil {
		return fmt.Errorf("the record of the names that were given is gone, so restore it from a backup: %w", err)
	}
	path := issuedPath(dir, name, ".cert")
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := cmp.Or(checkFree(decrees, name), checkNoRole(decrees, name)); err != nil {
			return err
		} else if d, may := mayHaveGiven(decrees, name); may {
			return fmt.Errorf(`the key of the withdrawn volunteer %s may have given the name %s. To let a home of hers back in, `+
				`take its certificate with "voltmesh network list --import FILE --withdrawn". Only for a node that has never joined, add --replace`, d.Volunteer, name)
		}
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
		return errSameID(name, old.Certificate.Name)
	}
	holder := old.Certificate.Keys
	later, err := issuedNotices(dir, name)
	if len(later) > 0 {
		m.Notice = later[len(later)-1]
		holder = m.Notice.Keys
	} else if holder == m.Certificate.Keys {
		*m = old // which may be a volunteer's
	}
	switch {
	case err != nil || holder == m.Certificate.Keys:
		return err
	case a.isVolunteer():
		return fmt.Errorf("the name %s is already given to another node: choose another name, or ask the authority if that node is lost or stolen", name)
	case holder == identity.PublicKeys{}:
		return fmt.Errorf("the name %s is revoked: give it to new keys with --replace, or choose another name", name)
	}
	return fmt.Errorf("the name %s is already given to another node: choose another name, or use --replace if that node is lost or stolen", name)
}

// List returns the names that an authority has given and not revoked, in order, as lines of text.
// In a volunteer's, a comment after each name has the certificate, for Import.
func List(dir string) (lines []string, _ error) {
	a, err := readNetwork(dir)
	if err != nil {
		return nil, err
	}
	members, err := issued(dir)
	for _, m := range members {
		later, err := issuedNotices(dir, m.Certificate.Name)
		if err != nil {
			return nil, err
		}
		if len(later) == 0 || !later[len(later)-1].Revokes() {
			lines = append(lines, string(m.Certificate.Name))
		}
		if a.isVolunteer() {
			lines = append(lines, "# "+m.String())
		}
	}
	return lines, err
}

// issued returns the first certificate of each name that was ever given, in order.
func issued(dir string) (members []identity.Membership, _ error) {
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
		members = append(members, m)
	}
	sorts.By(members, func(a, b identity.Membership) int { return cmp.Compare(a.Certificate.Name, b.Certificate.Name) })
	return members, nil
}
