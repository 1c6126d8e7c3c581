package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/wire"
)

// MarkFile lies in the node's folder. It is a copy of the heads that is never ahead of the store, so a store that is
// behind it, or is not the one that it names, has been put back.
const MarkFile = folder.MarkFile

// A cause is what the header says of the store's past. The numbers are part of the format.
type cause uint64

const (
	trusted cause = iota
	neverRun
	empty
	damaged
	copied
	old
	restored
)

var causes = [...]disk.Origin{
	trusted:  {},
	neverRun: {New: true},
	empty:    {Suspect: "data/ was missing or empty"},
	damaged:  {Suspect: "the store was damaged"},
	copied:   {Suspect: "data/ is a copy, not the files that this node made"},
	old:      {Suspect: "data/ is older than what this node last wrote"},
	restored: {Suspect: "the node was restored from a backup", Restored: true},
}

// Copied reports whether the store is suspect as a copy.
func (s *Store) Copied() bool { return s.Origin().Suspect == causes[copied].Suspect }

// A fileID tells a file from its copies. A part that the file system does not keep across restarts is zero.
type fileID struct{ inode, born uint64 }

func (a fileID) differs(b fileID) bool {
	differ := func(x, y uint64) bool { return x != 0 && y != 0 && x != y }
	return differ(a.inode, b.inode) || differ(a.born, b.born)
}

func (a fileID) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, a.inode), a.born)
}

// markIsACopy reports whether the node's folder has been put back or moved since its last run.
func (v *survey) markIsACopy() bool {
	path := filepath.Join(v.node, MarkFile)
	whole, _ := os.ReadFile(path)
	in := wire.NewReader(whole[min(len(whole), folder.MarkSize):])
	return fileID{in.Uint64(), in.Uint64()}.differs(identify(path)) && in.Err() == nil && writable(path)
}

// watermarkSize is more than a file system adds to a small file for its own use.
const watermarkSize = 16 << 10

func hasWatermark(path string) bool {
	info, err := os.Stat(path)
	return err == nil && allocated(info) >= headsSize+watermarkSize
}

// claimFile returns the header as that of this very file. The file systems that keep inodes also keep a watermark.
func (h header) claimFile(heads file) (header, error) {
	h.file, h.watermarked = identify(heads.Name()), hasWatermark(heads.Name())
	if h.file == (fileID{}) {
		h.watermarked = false
		return h, nil
	}
	h.watermarked = h.watermarked || addWatermark(heads.File) == nil && hasWatermark(heads.Name())
	return h, heads.File.Sync()
}

// judge says what to think of the store. A suspicion in the header stands until the own log is written.
func (v *survey) judge() cause {
	own, ok := v.logs[disk.Own]
	ownEmpty := !ok || own.empty()
	headsPath := v.files.headsPath()
	bare := v.segments == 0 && v.header.cause <= neverRun
	switch {
	case bare && slices.Contains(v.signs, folder.NeverRunFile) && !v.behindMark():
		return neverRun // the heads may be half made, as the sign stays until they are whole
	case slices.Contains(v.signs, folder.RestoredFile) && !(v.readOnly && v.standInStamp(v.header.stamp) == v.header.stamp):
		return restored
	case bare && !exists(headsPath) && v.markIsACopy(): // so are the settings, which may lack a friend
		return restored
	case bare && !exists(headsPath):
		return empty
	case v.header.cause > neverRun:
		return v.header.cause
	case v.ownDamage:
		return damaged
	case v.header.file.differs(identify(headsPath)), v.header.watermarked && !hasWatermark(headsPath):
		return copied
	case v.behindMark():
		return old
	case ownEmpty && v.header.cause == neverRun:
		return neverRun
	case ownEmpty:
		return empty
	}
	return trusted
}

// outlivedFolder reports whether only the node's folder was put back, as at a firmware upgrade. The store is on a disk of its
// own, and is known to be the very files that the node wrote.
func (v *survey) outlivedFolder() bool {
	unsigned := *v
	unsigned.signs = nil
	sign, _ := os.ReadFile(filepath.Join(v.node, folder.RestoredFile))
	return string(sign) == folder.FolderOnlyText && unsigned.judge() == trusted && v.damage == "" && v.marked() && v.header.file != fileID{} && folder.DataIsMounted(v.node)
}

// findSigns heeds a restore even in a read-only folder. The store's stamp then shows that it has done so once.
func (v *survey) findSigns() {
	if v.signs, v.readOnly = nil, !writable(v.node); hasSign(v.node, folder.NeverRunFile) {
		v.signs = append(v.signs, folder.NeverRunFile)
	}
	if exists(filepath.Join(v.node, folder.RestoredFile)) {
		v.signs = append(v.signs, folder.RestoredFile)
	}
}

// hasSign does not count a sign that cannot be removed, which would outlive the start that it is for.
func hasSign(nodeDir, name string) bool {
	return exists(filepath.Join(nodeDir, name)) && writable(nodeDir)
}

// behindMark does not count a mark that cannot be written while the store can, as nothing could ever reset it.
func (v *survey) behindMark() bool {
	path := filepath.Join(v.node, MarkFile)
	if !writable(path) && writable(v.files.dir) {
		return false
	}
	if mark, ok := decodeHeader(v.mark); ok && (mark.stamp != 0 && mark.stamp != v.header.stamp || mark.stamp == 0 && mark.file.differs(v.header.file)) {
		return true
	}
	heads, _ := decodeHeads(v.mark, nil)
	for _, h := range heads {
		l, ok := v.logs[h.name]
		if !ok {
			l = emptyLog(h.name, 0)
		}
		if h.generation > l.generation || h.generation == l.generation && h.next > l.next {
			return true
		}
	}
	return false
}

// marked reports whether the mark names this store, or the one that it is a copy of.
func (v *survey) marked() bool {
	mark, ok := decodeHeader(v.mark)
	return ok && mark.stamp != 0 && mark.stamp == v.header.stamp && writable(filepath.Join(v.node, MarkFile))
}

// reachesMark reports whether a copy has all that the node last wrote. The mark is not synced, so it shows that only
// in the boot of the system in which it was written.
func (v *survey) reachesMark() bool {
	_, intact := decodeHeads(v.mark, nil)
	boots, _ := v.files.kernelSigns()
	return intact && v.marked() && !v.behindMark() && v.header.cause == trusted && v.damage == "" &&
		slices.Equal(boots, []string{kernelPrefix + systemBoot()})
}

// standInStamp replaces half of a provisional store's stamp with a digest of the signs that it leaves alone. A run on
// any other store changes those, so the stamp tells this absence of the disk from an earlier one.
func (v *survey) standInStamp(stamp uint64) uint64 {
	signs := slices.Clone(v.mark)
	for _, name := range []string{MarkFile, folder.RestoredFile} {
		if info, err := os.Stat(filepath.Join(v.node, name)); err == nil {
			signs = binary.AppendVarint(signs, info.ModTime().UnixNano())
		}
	}
	return stamp>>32<<32 | uint64(crc32.ChecksumIEEE(signs)|1) // never 0
}

func writable(path string) bool { return folder.Writable(path) }

// Adopt makes a data/ that was copied into a node's folder look like the node's own, as if the whole machine had been
// restored from an image. It is for testing that fault, and hides no damage.
func Adopt(nodeDir string) error {
	f := findDir(nodeDir, hooks{}).findHeads()
	if err := removeMark(nodeDir); err != nil {
		return err
	}
	image, err := f.readHeads(f.headsPath())
	header, ok := decodeHeader(image)
	if !ok {
		return err
	}
	file, err := f.open(f.headsPath(), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if header, err = header.claimFile(file); err != nil {
		return err
	}
	return writeAndSync(file, header.encode())
}

func removeMark(nodeDir string) error {
	err := os.Remove(filepath.Join(nodeDir, MarkFile))
	if errors.Is(err, os.ErrNotExist) || !writable(nodeDir) {
		return nil
	}
	return errors.Join(err, folder.SyncDir(nodeDir))
}

// markEnd follows the heads in a mark of format 3 or later. The node then also notes on which disk data/ lies.
// While the store may be another node's, it is unprovenEnd.
const markEnd, unprovenEnd = '3', '?'

// ownEarlier reports whether the store, which only an earlier release has opened, is a copy of the very files that
// the node has since run on as its own.
func (v *survey) ownEarlier() bool {
	mark, _ := decodeHeader(v.mark)
	if v.header.stamp != 0 || v.header.file.born == 0 || v.header.file != mark.file {
		return false
	}
	whole, _ := os.ReadFile(filepath.Join(v.node, MarkFile))
	return len(whole) > headsSize && whole[headsSize] == markEnd
}

// strayed reports whether nothing in the folder shows that an earlier release last ran on this store here.
func (v *survey) strayed() bool {
	return v.header.stamp == 0 && writable(v.node) && folder.PutBesideKey(v.node, MarkFile)
}

// LastEarlierRun is when the node last wrote its store, if that was with a release whose mark was only the heads. It is zero otherwise.
func LastEarlierRun(nodeDir string) time.Time {
	info, err := os.Stat(filepath.Join(nodeDir, MarkFile))
	if err == nil && info.Size() == headsSize && !hasFormatFile(filepath.Join(nodeDir, folder.DataDir)) { // a provisional store leaves the mark
		return info.ModTime()
	}
	return time.Time{}
}
