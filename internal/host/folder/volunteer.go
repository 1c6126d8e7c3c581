package folder

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// A volunteer's folder is like an authority's, with a key of another name. Its network file has her delegation too.
const volunteerKeyFile = "volunteer.key"

// Delegate makes a volunteer's folder at out, and returns the decree that lets its key give a set of names.
// The same command gets the same decree again, and finishes a folder that a crash has cut short.
func Delegate(dir string, volunteer identity.Name, names identity.Prefix, out string) (decree identity.Decree, _ error) {
	err := asAuthority(dir, func(a authority) error {
		set, err := a.decrees()
		if err != nil {
			return err
		}
		d, keyPath := identity.Delegation{Volunteer: volunteer, Names: names}, filepath.Join(out, volunteerKeyFile)
		if seed, err := readKey(keyPath); err == nil {
			d.Key = identity.NewKeys(seed).Public().Verify
		}
		if !slices.Contains(inOffice(set), d) {
			if err := a.checkDelegation(set, d); err != nil {
				return err
			}
			if d.Key, err = newVolunteerKey(out); err != nil {
				return err
			}
		}
		decree = d.Decree(a.keys)
		if err := a.saveDecrees(set, decree); err != nil { // before the folder can give a name
			return err
		}
		return Save(filepath.Join(out, networkFile), fmt.Sprintf("version = %d\nname = %q\nauthority = \"%x\"\ndelegation = %q\n",
			settingsVersion, a.network.Name, a.network.Authority, decree))
	})
	return decree, err
}

func newVolunteerKey(out string) (key identity.VerifyKey, _ error) {
	if files, err := os.ReadDir(out); len(files) > 0 {
		return key, fmt.Errorf("%s is not empty: give --out a new folder", out)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := MakeDir(filepath.Join(out, issuedDir)); err != nil {
		return key, err
	}
	seed, err := ensureKey(filepath.Join(out, volunteerKeyFile))
	return identity.NewKeys(seed).Public().Verify, err
}

// checkDelegation refuses a set with any name that someone else has given, or can give.
func (a authority) checkDelegation(set *identity.Notices, d identity.Delegation) error {
	for _, other := range inOffice(set) {
		if other.Names.Overlaps(d.Names) {
			return fmt.Errorf("%s overlaps %s, which the volunteer %s has: choose other names", d.Names, other.Names, other.Volunteer)
		}
	}
	for _, other := range set.Delegations() { // one who is withdrawn can be withdrawn again, and that must not hit her successor
		if other.Volunteer == d.Volunteer {
			return fmt.Errorf("a volunteer called %s was given %s already: call this one something else", d.Volunteer, other.Names)
		}
	}
	for _, decree := range set.Decrees() {
		if decree.Kind == identity.RoleDecree && d.Names.Covers(identity.Name(decree.Subject)) {
			return fmt.Errorf("%s overlaps the role %s: choose other names", d.Names, decree.Subject)
		}
	}
	members, err := issued(a.dir)
	for _, m := range members {
		if d.Names.Covers(m.Certificate.Name) {
			return fmt.Errorf("%s overlaps the name %s, which is given already: choose other names", d.Names, m.Certificate.Name)
		}
	}
	for _, other := range set.Delegations() {
		if d.Names.Covers(identity.Name(other.Names)) { // her key may have given names that no list has
			return fmt.Errorf("%s has all the names of the withdrawn volunteer %s: choose a beginning that she has not used, such as '%sb-*'", d.Names, other.Volunteer, string(other.Names))
		}
	}
	return err
}

// Undelegate returns the decrees that end a volunteer's right, and counts the homes that they keep: those that Import has
// taken. A repeat gets the same decrees, unless it has more to keep.
func Undelegate(dir string, volunteer identity.Name) (parts identity.Decrees, homes int, _ error) {
	err := asAuthority(dir, func(a authority) error {
		set, err := a.decrees()
		if err != nil {
			return err
		}
		var d identity.Delegation
		for _, other := range slices.Concat(set.Delegations(), inOffice(set)) {
			if other.Volunteer == volunteer {
				d = other
			}
		}
		if d.Volunteer == "" {
			return fmt.Errorf(`there is no volunteer called %s. If this folder is from a backup, take in her list with "voltmesh network list --import" first`, volunteer)
		}
		members, err := issued(dir)
		if err != nil {
			return err
		}
		var kept []identity.Certificate
		for _, m := range members {
			if its, _ := m.Delegation.Delegation(); its == d {
				kept = append(kept, m.Certificate)
			}
		}
		if homes = len(kept); !set.Withdrawn(d) || slices.ContainsFunc(kept, set.ShutsOut) {
			var salt [8]byte
			rand.Read(salt[:])
			err = a.saveDecrees(set, identity.Withdraw(a.keys, d, kept, binary.BigEndian.Uint64(salt[:]))...)
		}
		parts = slices.DeleteFunc(slices.Clone(set.Decrees()), func(part identity.Decree) bool { return !part.Withdraws(d) })
		return err
	})
	return parts, homes, err
}
