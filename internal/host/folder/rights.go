package folder

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Allow returns the permit that gives a name's present keys the right to send bulletins, or that takes it away.
// A repeated gift gets the same permit, since a new one would end the name's bulletins. To take the right away always makes
// a new one, since an authority that has gone back to a backup does not know what it gave since.
func Allow(dir string, name identity.Name, bulletins bool) (permit identity.Permit, _ error) {
	err := asAuthority(dir, func(a authority) error {
		keys, err := a.keysForRight(name, bulletins)
		if err != nil {
			return err
		}
		list, err := Permits(dir)
		if permit = permitOf(list, name); err != nil || bulletins && permit.Keys == keys {
			return err
		}
		// The time of day keeps the order if the authority has gone back to a backup.
		permit = identity.IssuePermit(a.keys, name, keys, max(permit.Serial+1, uint64(time.Now().Unix())))
		text, err := withPermit(list, permit)
		if err != nil {
			return err
		}
		return Save(permitsIn(dir).Path, string(text))
	})
	return permit, err
}

// AllowHealth returns the decree that lets a name's present keys ask how nodes are, or that takes the right away.
// It always makes a new one, since an authority that has gone back to a backup does not know what it gave since.
func AllowHealth(dir string, name identity.Name, allowed bool) (decree identity.Decree, _ error) {
	err := asAuthority(dir, func(a authority) error {
		keys, err := a.keysForRight(name, allowed)
		if err != nil {
			return err
		}
		key := ""
		if allowed {
			key = string(keys.Exchange[:])
		}
		decree, err = a.decree(identity.HealthDecree, string(name), key)
		return err
	})
	return decree, err
}

// LatestNotice returns the one that gave a name its present keys, if those are not its first. It goes with a right, or a node
// that has yet to hear of them could not tell them from keys that were replaced.
func LatestNotice(dir string, name identity.Name) (_ identity.Notice, replaced bool, _ error) {
	a, err := openAuthority(dir)
	if err != nil {
		return identity.Notice{}, false, err
	}
	history, err := a.history(name)
	if err != nil {
		return identity.Notice{}, false, err
	}
	last := history[len(history)-1]
	return last, last.Generation > 0, nil
}

// keysForRight returns a name's present keys if it is given a right, and none if that is taken away.
func (a authority) keysForRight(name identity.Name, given bool) (none identity.PublicKeys, _ error) {
	history, err := a.history(name)
	if err != nil || !given {
		return none, err
	}
	last := history[len(history)-1]
	if last.Revokes() {
		return none, fmt.Errorf("%s is revoked", name)
	}
	return last.Keys, nil
}
