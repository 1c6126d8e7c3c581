package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// CheckOwner refuses, with a [folder.ErrForeign], a data/ that is another node's. It changes nothing. A store of an
// earlier release names no owner, and is judged by the traces that its node has left.
func CheckOwner(nodeDir string, owner identity.Certificate) error {
	_, err := checkOwner(nodeDir, owner)
	return err
}

// checkOwner also reports whether data/ has mail with no trace of any owner.
func checkOwner(nodeDir string, owner identity.Certificate) (unproven bool, _ error) {
	data, file := filepath.Join(nodeDir, folder.DataDir), folder.OwnerFile(owner.Name, owner.Keys)
	if err := folder.CheckOwner(nodeDir, file); err != nil {
		return false, explain(err)
	}
	entries, err := os.ReadDir(findDir(nodeDir, hooks{}).dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, explain(err)
	}
	logs := map[string]bool{}
	for _, entry := range entries {
		if entry.Name() == file {
			return false, nil
		}
		if name, _, _, ok := parseSegmentName(entry.Name()); ok {
			logs[name] = true
		}
	}
	mail := logs[disk.Own] || slices.ContainsFunc([]string{format1, folder.AlertsDir, folder.ConversationsFile}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(data, name))
		return err == nil
	})
	ours, others := cacheOwner(nodeDir, owner)
	sender, ranSince := pageSender(data), hasFormatFile(data)
	_, otherBuilder := BuiltBy(nodeDir, owner)
	switch {
	case otherBuilder && !exists(filepath.Join(data, format1)): // with that, the store is set aside
		return false, folder.Foreign(nodeDir, "a store that another node has made")
	case logs[string(owner.Name)]:
		return false, folder.Foreign(nodeDir, "the mail of a friend, with its copies of this node's")
	case ours:
	case sender != "" && sender != owner.Name:
		return false, folder.Foreign(nodeDir, "the mail of another node, "+string(sender))
	case mail && others && !ranSince: // a later cache may begin its checksums otherwise
		return false, folder.Foreign(nodeDir, "the mail of another node, or of other keys")
	case mail && hasSign(nodeDir, folder.NeverRunFile):
		return false, fmt.Errorf("%w. If it is this node's after all, remove %s", folder.Foreign(nodeDir, "mail, though this node's key has never run"),
			filepath.Join(nodeDir, folder.NeverRunFile))
	}
	proven := ours && !ranSince || sender == owner.Name || Vouched(nodeDir) // this release writes a cache on any store
	return mail && !proven, nil
}

// Vouched reports whether the node's folder has a [folder.VouchedFile].
func Vouched(nodeDir string) bool { return exists(filepath.Join(nodeDir, folder.VouchedFile)) }

// cacheOwner reads the checksums of the cache of release v0.3, which begin with its node's certificate. One that
// fails may be damage. Two that fail by the same difference in that beginning are another certificate's.
func cacheOwner(nodeDir string, owner identity.Certificate) (ours, others bool) {
	label, cache := crc32.ChecksumIEEE(owner.Append([]byte("voltmesh cache 1"))), NewCache(nodeDir)
	files := [][]byte{cache.Load("place"), cache.Load("book"), cache.Load("peers")}
	zeros, differences := make([]byte, max(len(files[0]), len(files[1]), len(files[2]))), map[uint32]bool{}
	for _, file := range files {
		n := len(file) - disk.SumSize
		if n <= 0 || !slices.ContainsFunc(file, func(b byte) bool { return b != 0 }) { // as a power cut leaves it
			continue
		}
		difference := binary.BigEndian.Uint32(file[n:]) ^ crc32.Update(label, crc32.IEEETable, file[:n])
		ours = ours || difference == 0
		// A CRC is linear, so zeros carry each difference on to the same length.
		difference = crc32.Update(^difference, crc32.IEEETable, zeros[n:])
		others, differences[difference] = others || differences[difference], true
	}
	return ours, others
}

var sentID = regexp.MustCompile(`"kind":"sent","id":"([a-z0-9-]+)\.`)

// pageSender returns the name in the ids of what the page has sent, if two of them agree. One alone may be damaged.
func pageSender(data string) identity.Name {
	file, err := os.Open(filepath.Join(data, folder.ConversationsFile))
	if err != nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 1<<20))
	if ids := sentID.FindAllSubmatch(text, 2); len(ids) == 2 && string(ids[0][1]) == string(ids[1][1]) {
		return identity.Name(ids[0][1])
	}
	return ""
}

// nameOwner puts the owner's file in data/ and in the store, either of which may be moved alone. A disk with no
// inode for them goes without until the next start, as its node must still be able to free room.
func (f files) nameOwner(name string) error {
	for _, dir := range []string{filepath.Dir(f.dir), f.dir} {
		if err := f.touch(filepath.Join(dir, name)); err != nil && !full(err) {
			return err
		}
	}
	return nil
}

// NameOwner is for a store that was [disk.Origin.Unproven], once its node has opened its mail. Any goroutine may call it.
func (s *Store) NameOwner(owner identity.Certificate) error {
	s.heads.overwrite(s.heads.mark, map[int][]byte{1 + maxLogs: {markEnd}}, false) // only a help
	return s.files.nameOwner(folder.OwnerFile(owner.Name, owner.Keys))
}
