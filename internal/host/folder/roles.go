package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// SetRole returns the decree that gives a role to those nodes, in that order. With none, it ends the role, whose name stays taken.
func SetRole(dir string, name identity.Name, members []identity.Name) (decree identity.Decree, _ error) {
	err := asAuthority(dir, func(a authority) error {
		decrees, err := a.decrees()
		if err != nil {
			return err
		}
		role, known := decrees.Role(name)
		if !known && len(members) == 0 {
			return fmt.Errorf("there is no role %s", name)
		} else if !known {
			err = a.checkRoleName(decrees, name)
		}
		if err = cmp.Or(err, a.checkMembers(members)); err != nil {
			return err
		}
		role = role.With(members)
		if len(role.Members)+len(role.Former) > identity.MaxEverMembers { // nobody asks a revoked node
			role.Former = slices.DeleteFunc(role.Former, a.hasRevoked)
		}
		if len(role.Members)+len(role.Former) > identity.MaxEverMembers {
			return fmt.Errorf("a role can have %d members, counting its former ones: revoke those that are gone for good, or make another role", identity.MaxEverMembers)
		}
		decree, err = a.decree(identity.RoleDecree, string(name), role.Body())
		return err
	})
	return decree, err
}

func (a authority) checkRoleName(decrees *identity.Notices, name identity.Name) error {
	if _, err := os.Stat(filepath.Join(a.dir, issuedDir)); err != nil {
		return fmt.Errorf("the record of the names that were given is gone, so restore it from a backup: %w", err)
	}
	if _, err := os.Stat(issuedPath(a.dir, name, ".cert")); err == nil {
		return fmt.Errorf("the name %s is a node's, or has the same short ID as one: choose another name for the role", name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if checkFree(decrees, name) != nil {
		return fmt.Errorf("a volunteer may give the name %s to a node: choose another name for the role", name)
	}
	return nil
}

func (a authority) checkMembers(members []identity.Name) error {
	if len(members) > identity.MaxMembers {
		return fmt.Errorf("a role can have %d members", identity.MaxMembers)
	}
	for i, name := range members {
		switch _, err := a.history(name); {
		case slices.Contains(members[:i], name):
			return fmt.Errorf("%s is listed twice", name)
		case err != nil:
			return err
		case a.hasRevoked(name):
			return fmt.Errorf("%s is revoked", name)
		}
	}
	return nil
}

func (a authority) hasRole(name identity.Name) bool {
	decrees, err := a.decrees()
	if err != nil {
		return false
	}
	_, is := decrees.Role(name)
	return is
}

func (a authority) hasRevoked(name identity.Name) bool {
	history, err := a.history(name)
	return err == nil && history[len(history)-1].Revokes()
}

// Roles returns the decrees of an authority's roles, also of those that have ended.
func Roles(dir string) ([]identity.Decree, error) {
	a, err := openAuthority(dir)
	if err != nil {
		return nil, err
	}
	decrees, err := a.decrees()
	return slices.DeleteFunc(slices.Clone(decrees.Decrees()), func(d identity.Decree) bool { return d.Kind != identity.RoleDecree }), err
}
