package folder

import (
	"context"
	"errors"
	"fmt"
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
	// noticesRoom is for about 160 more.
	noticesRoom = 64 << 10
	// backupNotices about names that are no friends take half of the largest backup at most.
	backupNotices = 512
)

// ErrNoticesUnknown says that a file of notices cannot be read, and that the other has none.
var ErrNoticesUnknown = errors.New("the node cannot tell which keys are revoked")

func noticesIn(dir string) Small { return Small{filepath.Join(dir, noticesFile), noticesRoom} }

// dataNotices has no room set aside, since one file that takes them is enough.
func dataNotices(dir string) Small { return Small{Path: filepath.Join(dir, DataDir, noticesFile)} }

func readNotices(file Small) (list []identity.Notice, _ error) {
	err := briefly(func(ctx context.Context) error {
		text, err := file.Read(ctx)
		list = parseNotices(text)
		return err
	})
	return list, err
}

// parseNotices skips the lines that are damaged.
func parseNotices(text []byte) (list []identity.Notice) {
	for line := range strings.Lines(string(text)) {
		if notice, err := identity.ParseNotice(line); err == nil {
			list = append(list, notice)
		}
	}
	return list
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
	list, err := readNotices(noticesIn(dir))
	inData, dataErr := readNotices(dataNotices(dir))
	if err != nil && (dataErr != nil || len(inData) == 0) {
		err = fmt.Errorf("%w: %w; if that file is ruined, delete it, and friends send the notices again", ErrNoticesUnknown, err)
	}
	return n.noticesWith(append(list, inData...)), errors.Join(err, dataErr)
}

// NoticesOutsideData is like Notices, but does not touch the disk of data/.
func (n Node) NoticesOutsideData(dir string) (*identity.Notices, error) {
	list, err := readNotices(noticesIn(dir))
	return n.noticesWith(list), err
}

// NoticesInData touches only that disk.
func (n Node) NoticesInData(dir string) (*identity.Notices, error) {
	list, err := readNotices(dataNotices(dir))
	return n.noticesWith(list), err
}

// NoticesOnCards returns those of the node's own certificate, and of its friends'.
func (n Node) NoticesOnCards() *identity.Notices { return n.noticesWith(nil) }

func (n Node) noticesWith(list []identity.Notice) *identity.Notices {
	list = append(slices.Clip(list), n.Membership.Notice)
	for _, f := range n.Friends {
		list = append(list, f.Notice)
	}
	set := identity.NewNotices(n.Membership.Network.Authority)
	addNotices(set, list)
	return set
}

func addNotices(set *identity.Notices, list []identity.Notice) {
	for _, notice := range list {
		if notice != (identity.Notice{}) {
			set.Add(notice) // one of another network is skipped like a damaged one
		}
	}
}

// Announce adds notices to a node's folder, and returns all that it then holds. It fails only if neither of the two
// files has taken them. A node that runs copies them to data/ itself, so that no command waits for that disk.
func (n Node) Announce(dir string, notices ...identity.Notice) (*identity.Notices, error) {
	set, _ := n.NoticesOutsideData(dir) // saveNotices reads that file again
	for _, notice := range notices {
		if _, err := set.Add(notice); err != nil {
			return nil, err
		}
	}
	err := saveNotices(noticesIn(dir), set.All())
	if err == nil && Running(dir) {
		return set, nil
	}
	if dataErr := n.saveDataNotices(dir, set.All()); err != nil && dataErr != nil {
		return nil, errors.Join(err, dataErr)
	}
	inData, _ := readNotices(dataNotices(dir))
	addNotices(set, inData)
	return set, nil
}

// KeepNotices adds genuine notices to both files. It does not wait long for either disk.
func (n Node) KeepNotices(dir string, notices []identity.Notice) (inFolder, inData error) {
	return saveNotices(noticesIn(dir), notices), n.saveDataNotices(dir, notices)
}

func (n Node) saveDataNotices(dir string, notices []identity.Notice) error {
	data := filepath.Join(dir, DataDir)
	err := briefly(func(ctx context.Context) error {
		_, err := dataNotices(dir).inTurn(ctx, func() ([]byte, error) {
			if err := CheckOwner(dir, ownerFileOf(n.Membership.Certificate.Name, n.Seed)); err != nil {
				return nil, err
			}
			return nil, makeOwnersDir(data)
		})
		return err
	})
	if err != nil {
		return err
	}
	return saveNotices(dataNotices(dir), notices)
}

// saveNotices gives a file those that it lacks.
func saveNotices(file Small, notices []identity.Notice) error {
	return briefly(func(ctx context.Context) error {
		return file.Edit(ctx, func(old []byte) ([]byte, error) {
			return withLines(old, formatLines(notices)), nil
		})
	})
}

// withLines drops none of the old text's lines, so it need check no signature.
func withLines(text []byte, more string) []byte {
	had := map[string]bool{}
	for line := range strings.FieldsSeq(string(text)) {
		had[line] = true
	}
	for line := range strings.FieldsSeq(more) {
		if had[line] {
			continue
		}
		if len(text) > 0 && text[len(text)-1] != '\n' {
			text = append(text, '\n')
		}
		text = append(text, line+"\n"...)
	}
	return text
}

// ReserveForNotices sets room aside for notices and permits, as far as the disk has any.
func ReserveForNotices(dir string) {
	briefly(func(ctx context.Context) error {
		return errors.Join(noticesIn(dir).Reserve(ctx), permitsIn(dir).Reserve(ctx))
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
	return noticesIn(dir).edit(func(old []byte) ([]byte, error) { return withLines(old, text), nil })
}
