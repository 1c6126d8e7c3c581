package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/identity"
)

// A node keeps the authority's notices, one a line, both in its folder and in data/, since either disk may be lost or
// turn read-only. Those of its own certificate and of its friends' cards are in those too. Any that it loses come from
// its friends again.
const (
	noticesFile = "notices"
	// maxNoticesFile fits two lines for each name that can have a notice.
	maxNoticesFile = 2 * identity.MaxNoticed * 2 * identity.MaxNotice
	// backupNotices about names that are no friends take a third of the largest backup at most.
	backupNotices = 512
)

// readNotices skips the lines that are damaged.
func readNotices(path string) (list []identity.Notice, _ error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, int64(maxNoticesFile)))
	for line := range strings.Lines(string(text)) {
		if notice, err := identity.ParseNotice(line); err == nil {
			list = append(list, notice)
		}
	}
	return list, err
}

func formatLines[T fmt.Stringer](list []T) string {
	var text strings.Builder
	for _, line := range list {
		text.WriteString(line.String() + "\n")
	}
	return text.String()
}

// Notices returns all that the node's folder holds. With an error, it returns those that it could read.
func (n Node) Notices(dir string) (*identity.Notices, error) {
	set, err := n.NoticesOutsideData(dir)
	list, dataErr := readNotices(filepath.Join(dir, DataDir, noticesFile))
	addNotices(set, list)
	return set, errors.Join(err, dataErr)
}

// NoticesOutsideData is like Notices, but does not touch the disk of data/.
func (n Node) NoticesOutsideData(dir string) (*identity.Notices, error) {
	list, err := readNotices(filepath.Join(dir, noticesFile))
	list = append(list, n.Membership.Notice)
	for _, f := range n.Friends {
		list = append(list, f.Notice)
	}
	set := identity.NewNotices(n.Membership.Network.Authority)
	addNotices(set, list)
	return set, err
}

func addNotices(set *identity.Notices, list []identity.Notice) {
	for _, notice := range list {
		if notice != (identity.Notice{}) {
			set.Add(notice) // one of another network is skipped like a damaged one
		}
	}
}

// Announce adds notices to a node's folder, and returns all that it then holds. It fails only if neither of the two
// files has taken them.
func (n Node) Announce(dir string, notices ...identity.Notice) (*identity.Notices, error) {
	set, _ := n.NoticesOutsideData(dir) // saveNotices reads that file again
	for _, notice := range notices {
		if _, err := set.Add(notice); err != nil {
			return nil, err
		}
	}
	data := filepath.Join(dir, DataDir)
	err := saveNotices(dir, set)
	dataErr := CheckOwner(dir, ownerFileOf(n.Membership.Certificate.Name, n.Seed))
	if dataErr == nil {
		dataErr = MakeDir(data)
	}
	if dataErr == nil {
		dataErr = saveNotices(data, set)
	}
	if err != nil && dataErr != nil {
		return nil, errors.Join(err, dataErr)
	}
	return set, nil
}

// saveNotices gives the set and a directory's file what each lacks of the other.
func saveNotices(dir string, set *identity.Notices) error {
	return editing(dir, func() error {
		path := filepath.Join(dir, noticesFile)
		had, err := readNotices(path)
		if addNotices(set, had); err != nil || slices.Equal(had, set.All()) {
			return err
		}
		return Save(path, formatLines(set.All()))
	})
}

// forBackup returns as many of the notices as a backup has room for, with those about friends first.
func (n Node) forBackup(set *identity.Notices) string {
	var friends, others []identity.Notice
	for _, notice := range set.All() {
		if slices.ContainsFunc(n.Friends, func(f Friend) bool { return f.Certificate.Name == notice.Name }) {
			friends = append(friends, notice)
		} else {
			others = append(others, notice)
		}
	}
	return formatLines(append(friends, others[max(0, len(others)-backupNotices):]...))
}

// restoreNotices adds to what the folder has. A start checks their signatures.
func restoreNotices(dir, text string) error {
	path := filepath.Join(dir, noticesFile)
	list, err := readNotices(path)
	if err != nil || text == "" {
		return err
	}
	return Save(path, formatLines(list)+text)
}
