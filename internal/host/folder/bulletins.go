package folder

import (
	"context"
	"fmt"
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

func permitsIn(dir string) Small { return Small{filepath.Join(dir, permitsFile), 24 << 10} }

// Permits returns those in a folder. With an error, it returns those that it could read.
func Permits(dir string) ([]identity.Permit, error) {
	text, err := permitsIn(dir).read()
	list, damage := parsePermits(text)
	if err == nil && damage != nil {
		err = fmt.Errorf("%s: %w", permitsIn(dir).Path, damage)
	}
	return list, err
}

func parsePermits(text []byte) (list []identity.Permit, damage error) {
	for line := range strings.FieldsSeq(string(text)) {
		if p, err := identity.ParsePermit(line); err == nil {
			list = append(list, p)
		} else {
			damage = err
		}
	}
	return list, damage
}

func permitOf(list []identity.Permit, name identity.Name) identity.Permit {
	if i := slices.IndexFunc(list, func(p identity.Permit) bool { return p.Name == name }); i >= 0 {
		return list[i]
	}
	return identity.Permit{}
}

// withPermit is the text of a list with a permit in place of its name's.
func withPermit(list []identity.Permit, p identity.Permit) ([]byte, error) {
	list = append(slices.DeleteFunc(list, func(had identity.Permit) bool { return had.Name == p.Name }), p)
	if len(list) > identity.MaxPermits {
		return nil, identity.ErrManyPermits
	}
	return []byte(formatLines(list)), nil
}

// AnnouncePermit adds a permit to a node's folder. It fails if that has a later one which says otherwise, or if the node has heard one.
func AnnouncePermit(dir string, p identity.Permit, heard ...identity.Permit) error {
	return permitsIn(dir).Edit(context.Background(), func(old []byte) ([]byte, error) {
		list, _ := parsePermits(old) // any that is damaged comes from friends again
		had := permitOf(list, p.Name)
		if later := permitOf(heard, p.Name); later.Replaces(had) && later != p {
			had = later
		}
		switch {
		case p.Replaces(had):
			return withPermit(list, p)
		case had.Keys != p.Keys:
			return nil, fmt.Errorf(`this node has a later notice about the bulletins of %s, which stands: to change that, %s, `+
				`run "voltmesh network allow %[1]s --none" there, and then give the right again if it is due`, p.Name, SetClockPast(time.Unix(int64(had.Serial), 0)))
		}
		return old, nil
	})
}
