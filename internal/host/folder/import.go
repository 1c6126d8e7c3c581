package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"harborline.example/voltmesh/internal/identity"
)

// Import takes the certificates of a volunteer's list into the authority's record, or none if one is wrong. It counts all
// of them, and those that are new. It takes new ones of a volunteer who is withdrawn only if told to, since a thief may have her key.
func Import(dir, file, text string, withdrawn bool) (listed, added int, _ error) {
	list := identity.ParseMemberships(text)
	unsaved := map[string]string{}
	err := asAuthority(dir, func(a authority) error {
		set, err := a.decrees()
		if err != nil {
			return err
		}
		var faults []error
		for _, found := range list {
			err := found.Err
			if err == nil {
				err = a.importOne(set, found.Value, withdrawn, unsaved)
			}
			if err != nil {
				faults = append(faults, fmt.Errorf("%s:%d: %w", file, found.Line, err))
			}
		}
		if faults = append(faults, uncertified(file, text, list)...); len(faults) > 0 {
			return refuseAll("nothing was imported", faults)
		} else if len(list) == 0 && strings.TrimSpace(text) != "" {
			return fmt.Errorf(`%s has no certificate: give all that "voltmesh network list" prints in the volunteer's folder, with the lines that begin with #`, file)
		} else if err := a.saveDecrees(set); err != nil {
			return err
		}
		return saveTogether(filepath.Join(dir, issuedDir), unsaved)
	})
	return len(list), len(unsaved), err
}

// uncertified finds a volunteer's names that have lost their certificates, as in a list that was cut short. A withdrawal would shut those out.
func uncertified(file, text string, list []identity.Found[identity.Membership]) (faults []error) {
	certified, sets := map[identity.Name]bool{}, map[identity.Prefix]bool{}
	for _, found := range list {
		if found.Err != nil {
			return nil // that may be the one
		}
		if d, delegated := found.Value.Delegation.Delegation(); delegated {
			certified[found.Value.Certificate.Name], sets[d.Names] = true, true
		}
	}
	for i, line := range identity.Rows(text) {
		name, err := identity.ParseName(strings.TrimFunc(line, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })) // as in a quoted mail or a table
		if err != nil || certified[name] || !strings.Contains(string(name), "-") {                                                        // the end of a wrapped certificate has no hyphen
			continue
		}
		for names := range sets {
			if names.Covers(name) {
				faults = append(faults, fmt.Errorf("%s:%d: the certificate of %s is missing: copy all of the list again", file, i+1, name))
				break
			}
		}
	}
	return faults
}

func (a authority) importOne(set *identity.Notices, m identity.Membership, withdrawn bool, unsaved map[string]string) error {
	name := m.Certificate.Name
	if m.Network != a.network {
		return fmt.Errorf("%s is of the network %s, and not of %s", name, m.Network, a.network)
	}
	d, delegated := m.Delegation.Delegation()
	if !delegated {
		return fmt.Errorf("%s was enrolled by the authority, and not by a volunteer", name)
	}
	if _, err := set.AddDecree(m.Delegation); err != nil { // an authority that has gone back to a backup may lack it
		return err
	}
	path := issuedPath(a.dir, name, ".cert")
	text, twice := unsaved[path]
	if !twice {
		var err error
		if text, err = ReadText(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	switch old, err := identity.ParseMembership(text); {
	case text == "" && set.ShutsOut(m.Certificate) && !withdrawn:
		return fmt.Errorf("%s was not listed when the volunteer %s was withdrawn, so a thief may have enrolled it: if you know it to be genuine, add --withdrawn", name, d.Volunteer)
	case text == "":
		unsaved[path] = m.String() + "\n"
		return checkNoRole(set, name)
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case old.Certificate.Name != name:
		return errSameID(name, old.Certificate.Name)
	case old.Certificate.Keys != m.Certificate.Keys:
		return fmt.Errorf("the name %s is given to other keys too: if two nodes have it, give it to new keys with \"voltmesh network enroll --replace\"", name)
	case old.Delegation == identity.Decree{}: // Replace has taken this home for a new node, and a withdrawal keeps only hers
		unsaved[path] = m.String() + "\n"
	}
	return nil
}
