package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/identity"
)

// Entries of data/ besides the store.
const (
	AlertsDir         = "alerts" // of releases before format 3
	ConversationsFile = "conversations.jsonl"
	ownerPrefix       = "owner-"
)

// OwnerFile names the empty file by which data/, and the store in it, say whose they are. All is in the name, so it
// needs no room, and two folders that were copied into one show both owners.
func OwnerFile(name identity.Name, keys identity.PublicKeys) string {
	return fmt.Sprintf("%s%s-%x", ownerPrefix, name, keys.Verify[:8])
}

// ErrForeign refuses a data/ that is, or may be, another node's.
var ErrForeign = errors.New("it was left as it is. Put this node's own data/ there, or move all that is in it away")

// Foreign returns an [ErrForeign] that says what a folder's data/ holds.
func Foreign(dir, holds string) error {
	return fmt.Errorf("%s holds %s, so %w", filepath.Join(dir, DataDir), holds, ErrForeign)
}

// A survey says what the names in data/ tell.
type survey struct {
	owners []string
	mail   bool
}

func surveyData(dir string) (s survey, _ error) {
	for folders := []string{filepath.Join(dir, DataDir)}; len(folders) > 0; folders = folders[1:] {
		entries, err := os.ReadDir(folders[0])
		if err != nil && !errors.Is(err, fs.ErrNotExist) && len(s.owners) == 0 { // the store deals with its own folder
			return s, err
		}
		for _, entry := range entries {
			name := entry.Name()
			store, _ := filepath.Match("store-*.db", name)
			if store && entry.IsDir() {
				folders = append(folders, filepath.Join(folders[0], name))
			}
			if strings.HasPrefix(name, ownerPrefix) && !strings.Contains(name, ".") { // a friend's segment may begin so too
				s.owners = append(s.owners, name)
			}
			s.mail = s.mail || store || name == AlertsDir || name == ConversationsFile
		}
	}
	return s, nil
}

func (s survey) check(dir, owner string) error {
	i := slices.IndexFunc(s.owners, func(other string) bool { return other != owner })
	if i < 0 {
		return nil
	}
	name := strings.TrimPrefix(s.owners[i], ownerPrefix)
	if end := strings.LastIndex(name, "-"); end >= 0 {
		name = name[:end]
	}
	if strings.HasPrefix(owner, ownerPrefix+name+"-") {
		return Foreign(dir, "the mail of "+name+" under other keys")
	}
	return Foreign(dir, "the mail of another node, "+name)
}

// CheckOwner refuses a data/ that names another owner than the one whose [OwnerFile] is given. Releases before
// format 3 named none.
func CheckOwner(dir, owner string) error {
	s, err := surveyData(dir)
	if err != nil {
		return err
	}
	return s.check(dir, owner)
}

func holdsMail(dir string) bool {
	s, _ := surveyData(dir)
	return s.mail
}

// checkNewcomer is for a key that is about to enter the folder. It also refuses mail that names no owner.
func checkNewcomer(dir, owner string) error {
	s, err := surveyData(dir)
	if err != nil {
		return err
	}
	if s.mail && len(s.owners) == 0 {
		return Foreign(dir, "mail that may be another node's")
	}
	return s.check(dir, owner)
}

func ownerFileOf(name identity.Name, seed identity.Seed) string {
	return OwnerFile(name, identity.NewKeys(seed).Public())
}
