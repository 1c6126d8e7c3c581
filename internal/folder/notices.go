package folder

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/voltmesh/internal/identity"
)

// A node keeps the authority's notices in data/, one a line. Those of its own certificate and of its friends' cards
// are in those too, and so in its backups. Any that it loses come from its friends again.
const (
	noticesFile = "notices"
	// maxNoticesFile fits two lines for each name that can have a notice.
	maxNoticesFile = 2 * identity.MaxNoticed * 2 * identity.MaxNotice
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

func formatNotices(list []identity.Notice) string {
	var text strings.Builder
	for _, notice := range list {
		text.WriteString(notice.String() + "\n")
	}
	return text.String()
}

// Notices returns all that the node's folder holds. With an error, it returns those that it could read.
func (n Node) Notices(dir string) (*identity.Notices, error) {
	list, err := readNotices(filepath.Join(dir, DataDir, noticesFile))
	list = append(list, n.Membership.Notice)
	for _, f := range n.Friends {
		list = append(list, f.Notice)
	}
	set := identity.NewNotices(n.Membership.Network.Authority)
	for _, notice := range list {
		if notice != (identity.Notice{}) {
			set.Add(notice) // one of another network is skipped like a damaged one
		}
	}
	return set, err
}

// Announce adds notices to a node's folder, and returns all that it then holds.
func (n Node) Announce(dir string, notices ...identity.Notice) (set *identity.Notices, err error) {
	err = editing(dir, func() error {
		if set, err = n.Notices(dir); err != nil {
			return err
		}
		for _, notice := range notices {
			if _, err := set.Add(notice); err != nil {
				return err
			}
		}
		if err := MakeDir(filepath.Join(dir, DataDir)); err != nil {
			return err
		}
		return Save(filepath.Join(dir, DataDir, noticesFile), formatNotices(set.All()))
	})
	return set, err
}
