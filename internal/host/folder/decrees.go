package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// decreesFile has those of an authority's decrees that stand, one a line. Each is saved before it is printed.
const decreesFile = "decrees"

// decrees fails on damage, which could make the authority give a name or a set of names twice.
func (a authority) decrees() (*identity.Notices, error) {
	set, path := identity.NewNotices(a.network.Authority), filepath.Join(a.dir, decreesFile)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return set, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := ReadRequests(path, file)
	for line := range strings.FieldsSeq(text) {
		d, err := identity.ParseDecree(line)
		if err == nil {
			_, err = set.AddDecree(d)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return set, err
}

// saveDecrees adds to the set that decrees gave, and saves it. It needs the folder's lock.
func (a authority) saveDecrees(set *identity.Notices, more ...identity.Decree) error {
	for _, d := range more {
		if _, err := set.AddDecree(d); err != nil {
			return err
		}
	}
	if err := a.noteDecrees(set); err != nil {
		return err
	}
	return Save(filepath.Join(a.dir, decreesFile), formatLines(set.Decrees()))
}

func (a authority) noteDecrees(set *identity.Notices) error {
	if a.notesDecrees || len(set.Decrees()) == 0 {
		return nil
	}
	return Save(filepath.Join(a.dir, networkFile), fmt.Sprintf("version = %d\nname = %q\ndecrees = %q\n", settingsVersion, a.network.Name, decreesFile))
}

// decree issues and saves one that replaces the last on its subject. It needs the folder's lock.
func (a authority) decree(kind identity.DecreeKind, subject, body string) (identity.Decree, error) {
	set, err := a.decrees()
	if err != nil {
		return identity.Decree{}, err
	}
	// The time of day keeps the order if the authority has gone back to a backup.
	d := identity.IssueDecree(a.keys, kind, subject, max(set.Decree(kind, subject).Serial+1, uint64(time.Now().UnixMilli())), body)
	return d, a.saveDecrees(set, d)
}

// SetClockPast is the remedy for a notice that an authority has forgotten. Once it has issued a later one, it counts on from that.
func SetClockPast(issued time.Time) string {
	return fmt.Sprintf("see that the authority's clock is past %s for that one command", issued.UTC().Add(time.Minute).Format("2006-01-02 15:04 UTC"))
}

// checkFree refuses a name that is a volunteer's to give.
func checkFree(decrees *identity.Notices, name identity.Name) error {
	for _, d := range inOffice(decrees) {
		if d.Names.Covers(name) {
			return fmt.Errorf("the names %s are the volunteer %s's to give: have %s enrolled there, or choose another name", d.Names, d.Volunteer, name)
		}
	}
	return nil
}

// mayHaveGiven returns a volunteer whose key can sign a name, whatever the authority's record says.
func mayHaveGiven(decrees *identity.Notices, name identity.Name) (identity.Delegation, bool) {
	for _, d := range decrees.Delegations() {
		if d.Names.Covers(name) {
			return d, true
		}
	}
	return identity.Delegation{}, false
}

// inOffice returns the delegations that are not withdrawn.
func inOffice(decrees *identity.Notices) []identity.Delegation {
	return slices.DeleteFunc(slices.Clone(decrees.Delegations()), decrees.Withdrawn)
}
