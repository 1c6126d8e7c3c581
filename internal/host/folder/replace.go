package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Beside a name's first certificate lie all the notices that were issued for it, oldest first. Each is saved before it is printed.
const noticesExt = ".notices"

func issuedPath(dir string, name identity.Name, ext string) string {
	return filepath.Join(dir, issuedDir, name.ID().String()+ext)
}

// issuedNotices fails on damage, which could make the authority give a generation twice.
func issuedNotices(dir string, name identity.Name) (list []identity.Notice, _ error) {
	path := issuedPath(dir, name, noticesExt)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, line := range strings.Fields(text) {
		notice, err := identity.ParseNotice(line)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		list = append(list, notice)
	}
	return list, err
}

// history lists who has had a name. The first entry stands for the first certificate, and is not signed.
func (a authority) history(name identity.Name) ([]identity.Notice, error) {
	path := issuedPath(a.dir, name, ".cert")
	text, err := ReadText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	first, damage := identity.ParseMembership(text)
	switch {
	case err != nil && a.hasRole(name):
		return nil, fmt.Errorf("%s is a role, and this takes the name of a node", name)
	case err != nil || damage == nil && first.Certificate.Name != name:
		return nil, fmt.Errorf(`the name %s has not been given: "voltmesh network list" prints those that have. `+
			`If a volunteer has given it, first take in her list with --import`, name)
	case damage != nil:
		return nil, fmt.Errorf("%s: %w", path, damage)
	case first.Network.Authority != a.network.Authority:
		return nil, fmt.Errorf("%s was not issued with the key in %s", path, authorityKeyFile)
	}
	later, err := issuedNotices(a.dir, name)
	return append([]identity.Notice{{Name: name, Keys: first.Certificate.Keys}}, later...), err
}

// issue dates the notice later than after, and than all of the history. Dates tell revocations apart, so a clock that is
// behind must not give the same one again after a restore.
func (a authority) issue(history []identity.Notice, notice identity.Notice, after uint64) (identity.Notice, error) {
	date := max(after+1, uint64(time.Now().UnixMicro()))
	if latest := identity.LatestDate(history); date <= latest {
		date = latest + 1 + rand.Uint64N(1<<24)
	}
	notice = notice.Dated(a.keys, date)
	if len(history) == 1 {
		files, err := os.ReadDir(filepath.Join(a.dir, issuedDir))
		if err != nil {
			return notice, err
		}
		if len(slices.DeleteFunc(files, func(f fs.DirEntry) bool { return filepath.Ext(f.Name()) != noticesExt })) >= identity.MaxNoticed {
			return notice, identity.ErrManyNotices
		}
	}
	return notice, Save(issuedPath(a.dir, notice.Name, noticesExt), formatLines(append(slices.DeleteFunc(history[1:], notice.Is), notice)))
}

// Replace gives a name that is taken or revoked to the keys of a request. Keys that have lost it never get it back.
// The same request gets the same certificate again.
func Replace(dir string, request identity.Request) (m identity.Membership, _ error) {
	name, keys := request.Name(), request.Keys()
	err := asAuthority(dir, func(a authority) error {
		m = a.certify(request)
		if given, err := a.replaceUnlisted(&m); given || err != nil {
			return err
		}
		history, err := a.history(name)
		if err != nil {
			return err
		}
		switch last := history[len(history)-1]; {
		case last.Keys == keys && len(history) > 1:
			m.Notice = last
		case slices.ContainsFunc(history, func(n identity.Notice) bool { return n.Keys == keys }):
			return fmt.Errorf(`these keys have had the name %s before: make new ones with "voltmesh init" in an empty folder`, name)
		case last.Generation == identity.LastGeneration:
			return fmt.Errorf("a name can be replaced %d times: choose another name", identity.LastGeneration)
		default:
			m.Notice, err = a.issue(history, identity.IssueNotice(a.keys, name, last.Generation+1, keys).Following(last), 0)
		}
		return err
	})
	return m, err
}

// replaceUnlisted gives a name that only a withdrawn volunteer can have given before, and reports whether this is one.
// Nodes may have mail of the keys that are shut out, and mail tells keys apart only by their generations.
func (a authority) replaceUnlisted(m *identity.Membership) (given bool, _ error) {
	c := m.Certificate
	path := issuedPath(a.dir, c.Name, ".cert")
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	decrees, err := a.decrees()
	if err != nil {
		return false, err
	} else if _, may := mayHaveGiven(decrees, c.Name); !may || checkFree(decrees, c.Name) != nil {
		return false, nil
	} else if err := checkNoRole(decrees, c.Name); err != nil {
		return false, err
	}
	text, first := m.String()+"\n", identity.Notice{Name: c.Name, Keys: c.Keys}
	if m.Notice, err = a.issue([]identity.Notice{first}, identity.IssueNotice(a.keys, c.Name, 1, c.Keys).Following(first), 0); err != nil {
		return false, err
	}
	return true, Save(path, text) // last, so that a crash leaves the name not given
}

// Revoke returns the notice that takes a name from its keys. Only Replace gives it again. An authority that has gone back
// to a backup must be told the generation that nodes have reached, and their latest date if its clock is behind that.
// A repeat has a new date, since the authority may have forgotten keys that it gave in between.
func Revoke(dir string, name identity.Name, reached identity.Generation, after uint64) (notice identity.Notice, _ error) {
	err := asAuthority(dir, func(a authority) error {
		history, err := a.history(name)
		if err != nil {
			return err
		}
		last := history[len(history)-1]
		notice = identity.IssueNotice(a.keys, name, max(last.Generation, reached), identity.PublicKeys{})
		if reached == 0 && after == 0 { // or else it follows the forgotten ones too
			notice = notice.Following(last)
		}
		notice, err = a.issue(history, notice, after)
		return err
	})
	return notice, err
}
