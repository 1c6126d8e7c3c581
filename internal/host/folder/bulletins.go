package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

const (
	// BulletinsFile has a node's bulletins. It lies outside data/, since they do not wait for that disk.
	BulletinsFile = "bulletins"
	// permitsFile has each name's latest permit that was announced at this node, or issued by this authority.
	permitsFile = "permits"
)

// Permits returns those in a folder. With an error, it returns those that it could read.
func Permits(dir string) (list []identity.Permit, _ error) {
	path := filepath.Join(dir, permitsFile)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, line := range strings.Fields(text) {
		if p, damage := identity.ParsePermit(line); damage == nil {
			list = append(list, p)
		} else {
			err = fmt.Errorf("%s: %w", path, damage)
		}
	}
	return list, err
}

func permitOf(list []identity.Permit, name identity.Name) identity.Permit {
	if i := slices.IndexFunc(list, func(p identity.Permit) bool { return p.Name == name }); i >= 0 {
		return list[i]
	}
	return identity.Permit{}
}

// savePermit puts a permit in place of its name's on the list.
func savePermit(dir string, list []identity.Permit, p identity.Permit) error {
	list = append(slices.DeleteFunc(list, func(had identity.Permit) bool { return had.Name == p.Name }), p)
	if len(list) > identity.MaxPermits {
		return identity.ErrManyPermits
	}
	return Save(filepath.Join(dir, permitsFile), formatLines(list))
}

// AnnouncePermit adds a permit to a node's folder, unless that has a later one.
func AnnouncePermit(dir string, p identity.Permit) error {
	return editing(dir, func() error {
		list, _ := Permits(dir) // any that is lost comes from friends again
		if !p.Replaces(permitOf(list, p.Name)) {
			return nil
		}
		return savePermit(dir, list, p)
	})
}

// Allow returns the permit that gives a name's present keys the right to send bulletins, or that takes it away.
// The same request gets the same permit again.
func Allow(dir string, name identity.Name, bulletins bool) (permit identity.Permit, _ error) {
	a, err := openAuthority(dir)
	if err != nil {
		return permit, err
	}
	err = editing(dir, func() error {
		history, err := a.history(name)
		if err != nil {
			return err
		}
		var keys identity.PublicKeys
		if last := history[len(history)-1]; bulletins && last.Revokes() {
			return fmt.Errorf("%s is revoked", name)
		} else if bulletins {
			keys = last.Keys
		}
		list, err := Permits(dir)
		if permit = permitOf(list, name); err != nil || permit.Name == name && permit.Keys == keys {
			return err
		}
		// The time of day keeps the order if the authority has gone back to a backup.
		permit = identity.IssuePermit(a.keys, name, keys, max(permit.Serial+1, uint64(time.Now().Unix())))
		return savePermit(dir, list, permit)
	})
	return permit, err
}
