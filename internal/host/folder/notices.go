package folder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"time"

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
	// backupDecrees take a tenth.
	backupDecrees = 64
)

// ErrNoticesUnknown says that a file of notices cannot be read, and that the other has none.
var ErrNoticesUnknown = errors.New("the node cannot tell which keys are revoked")

func noticesIn(dir string) Small { return Small{filepath.Join(dir, noticesFile), noticesRoom} }

// dataNotices has no room set aside, since one file that takes them is enough.
func dataNotices(dir string) Small { return Small{Path: filepath.Join(dir, DataDir, noticesFile)} }

// Known reports whether the caller has a notice already, so that it need be neither kept nor checked again.
type Known func(identity.Notice) bool

// readNotices skips the lines that are damaged, and the notices that are known.
func readNotices(file Small, known ...Known) (list identity.Announcement, _ error) {
	err := briefly(func(ctx context.Context) error {
		text, err := file.Read(ctx)
		for line := range bytes.Lines(text) {
			if notice, err := identity.ParseNotice(string(line)); err == nil {
				if !slices.ContainsFunc(known, func(has Known) bool { return has(notice) }) {
					list.Notices = append(list.Notices, notice)
				}
			} else if decree, err := identity.ParseDecree(string(line)); err == nil {
				list.Decrees = append(list.Decrees, decree)
			}
		}
		return err
	})
	return list, err
}

// linesOf formats one at a time, since all of a large network's take megabytes.
func linesOf(notices iter.Seq[identity.Notice], decrees []identity.Decree) iter.Seq[string] {
	return func(yield func(string) bool) {
		for notice := range notices {
			if !yield(notice.String()) {
				return
			}
		}
		strings.Lines(formatLines(decrees))(yield)
	}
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
	if err != nil && (dataErr != nil || len(inData.Notices)+len(inData.Decrees) == 0) {
		err = fmt.Errorf("%w: %w; if that file is ruined, delete it, and friends send the notices again", ErrNoticesUnknown, err)
	}
	return n.noticesWith(list, inData), errors.Join(err, dataErr)
}

// NoticesOutsideData is like Notices, but does not touch the disk of data/.
func (n Node) NoticesOutsideData(dir string, but ...Known) (*identity.Notices, error) {
	list, err := readNotices(noticesIn(dir), but...)
	return n.noticesWith(list), err
}

// NoticesInData touches only that disk.
func (n Node) NoticesInData(dir string, but ...Known) (*identity.Notices, error) {
	list, err := readNotices(dataNotices(dir), but...)
	return n.noticesWith(list), err
}

// NoticesOnCards returns those of the node's own certificate, and of its friends'.
func (n Node) NoticesOnCards() *identity.Notices { return n.noticesWith() }

func (n Node) noticesWith(lists ...identity.Announcement) *identity.Notices {
	onCards := identity.Announcement{Notices: []identity.Notice{n.Membership.Notice}, Decrees: []identity.Decree{n.Membership.Delegation}}
	for _, f := range n.Friends {
		onCards.Notices, onCards.Decrees = append(onCards.Notices, f.Notice), append(onCards.Decrees, f.Delegation)
	}
	set := identity.NewNotices(n.Membership.Network.Authority)
	for _, list := range append(lists, onCards) {
		addNotices(set, list)
	}
	return set
}

func addNotices(set *identity.Notices, list identity.Announcement) {
	for _, decree := range list.Decrees {
		if decree != (identity.Decree{}) {
			set.AddDecree(decree)
		}
	}
	for _, notice := range list.Notices {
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
	return n.saveAnnounced(dir, set)
}

// Proclaim is Announce for decrees.
func (n Node) Proclaim(dir string, decrees []identity.Decree) (*identity.Notices, error) {
	set, _ := n.NoticesOutsideData(dir)
	for _, decree := range decrees {
		if _, err := set.AddDecree(decree); err != nil {
			return nil, err
		}
	}
	return n.saveAnnounced(dir, set)
}

func (n Node) saveAnnounced(dir string, set *identity.Notices) (*identity.Notices, error) {
	lines := linesOf(set.Snapshot(), slices.Clone(set.Decrees()))
	err := saveNotices(noticesIn(dir), lines, HangsAfter)
	if err == nil && Running(dir) {
		return set, nil
	}
	if dataErr := n.saveDataNotices(dir, lines); err != nil && dataErr != nil {
		return nil, errors.Join(err, dataErr)
	}
	inData, _ := readNotices(dataNotices(dir))
	addNotices(set, inData)
	return set, nil
}

// KeepNotices adds genuine notices to both files. It does not wait long for either disk.
func (n Node) KeepNotices(dir string, notices iter.Seq[identity.Notice], decrees ...identity.Decree) (inFolder, inData error) {
	lines := linesOf(notices, decrees)
	return saveNotices(noticesIn(dir), lines, patience), n.saveDataNotices(dir, lines)
}

func (n Node) saveDataNotices(dir string, lines iter.Seq[string]) error {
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
	return saveNotices(dataNotices(dir), lines, patience)
}

// saveNotices gives a file those that it lacks.
func saveNotices(file Small, lines iter.Seq[string], limit time.Duration) error {
	return within(limit, func(ctx context.Context) error {
		return file.Edit(ctx, func(old []byte) ([]byte, error) {
			return withLines(old, lines), nil
		})
	})
}

// withLines drops none of the old text's lines, so it need check no signature.
func withLines(text []byte, more iter.Seq[string]) []byte {
	had, seed := map[uint64]bool{}, maphash.MakeSeed()
	for line := range bytes.FieldsSeq(text) {
		had[maphash.Bytes(seed, line)] = true
	}
	for line := range more {
		if line = strings.TrimSpace(line); had[maphash.String(seed, line)] {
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
	decrees := set.Decrees()
	return formatLines(append(friends, others[max(0, len(others)-backupNotices):]...)) + formatLines(decrees[max(0, len(decrees)-backupDecrees):])
}

// restoreNotices adds to what the folder has. A start checks their signatures.
func restoreNotices(dir, text string) error {
	return noticesIn(dir).edit(func(old []byte) ([]byte, error) { return withLines(old, strings.FieldsSeq(text)), nil })
}
