package legacy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A book's files lie in data/, or in a person's folder there. A node without its data disk kept a stand-in beside data/.
const (
	peopleDir = "people"
	linesFile = folder.ConversationsFile
	// erasedFile has the cursor up to which the inbox had been copied when the conversations were last stopped.
	erasedFile = "conversations.erased"
	// owedFile lists the hashes of the names whose conversations were erased in the stand-in.
	owedFile = "conversations.owed"
	// unnotedFile has the notes of erasures for which the log had no room.
	unnotedFile   = "conversations.unnoted"
	freeLaterFile = "conversations.free-later"
	// partsDir has the end of linesFile while an import is short of room. See parts.go.
	partsDir = "conversations.parts"
)

var allFiles = []string{linesFile + ".new", linesFile, partsDir, erasedFile, owedFile, unnotedFile, freeLaterFile}

// folders returns that of a tray's book, and that of its stand-in.
func folders(dir string, tray mail.Tray) [2]string {
	var hers string
	if tray.Personal() {
		hers = filepath.Join(peopleDir, fmt.Sprintf("%x", tray))
	}
	return [2]string{filepath.Join(dir, folder.DataDir, hers), filepath.Join(dir, hers)}
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// traysWithFiles returns those that may have any.
func traysWithFiles(dir string) (trays map[mail.Tray]bool, failure error) {
	trays = map[mail.Tray]bool{}
	for _, own := range folders(dir, mail.OwnTray) {
		for _, name := range allFiles {
			if !isAbsent(filepath.Join(own, name)) {
				trays[mail.OwnTray] = true
			}
		}
		entries, err := os.ReadDir(filepath.Join(own, peopleDir))
		if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
		for _, entry := range entries {
			if tray, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil && mail.Tray(tray) > mail.PorterTray {
				trays[mail.Tray(tray)] = true
			}
		}
	}
	return trays, failure
}

// removeFiles takes the lines first, since the other files say which of those are erased. If a crash brings some back, they are imported again.
func removeFiles(dir string, tray mail.Tray) (failure error) {
	for _, name := range allFiles {
		for _, in := range folders(dir, tray) {
			if path := filepath.Join(in, name); failure == nil && !isAbsent(path) {
				failure = os.RemoveAll(path)
			}
		}
	}
	for _, in := range folders(dir, tray) {
		if tray.Personal() && failure == nil {
			failure = os.RemoveAll(in)
			os.Remove(filepath.Dir(in)) // if she was the last
		}
	}
	return failure
}

// A file is what a first pass has learned of one folder of a book.
type file struct {
	dir       string
	exists    bool
	parts     []part
	size      int64
	messages  int
	byV06     bool // that release has written to it
	gap       bool
	rewritten bool

	cursor         string // all before it is in the file, is lost, or was let go on purpose
	received, lost map[hash]bool
	removed        map[hash]bool
	spans          map[uint64]span
	copies         []copying
	lastErased     map[string]int // by name: the offset of the last line that an erasure names

	owed       map[hash]bool
	freesLater bool
}

// scan visits the lines with their offsets.
func (f *file) scan(visit func(offset int, l *line) error) error {
	for _, p := range f.parts {
		if err := p.scan(visit); err != nil {
			return err
		}
	}
	return nil
}

func (f *file) text(name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(f.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.TrimSpace(string(text)), err
}

// openFile reads all but the lines, and adds the erasures that have no notes to e.
func openFile(dir string, e *erasures) (*file, error) {
	f := &file{
		dir: dir, received: map[hash]bool{}, lost: map[hash]bool{}, removed: map[hash]bool{}, spans: map[uint64]span{}, lastErased: map[string]int{}, owed: map[hash]bool{},
		freesLater: !isAbsent(filepath.Join(dir, freeLaterFile)),
	}
	erasedTo, err1 := f.text(erasedFile)
	owed, err2 := f.text(owedFile)
	unnoted, err3 := f.text(unnotedFile)
	for name := range strings.FieldsSeq(owed) {
		number, _ := strconv.ParseUint(name, 10, 64)
		f.owed[hash(number)] = true
	}
	var notes []mail.Note
	json.Unmarshal([]byte(unnoted), &notes) // nothing can mend a damaged one
	for _, note := range notes {
		e.add(note.Key, note.Data, mark.Mark{})
	}
	f.cursor = erasedTo
	return f, errors.Join(err1, err2, err3, f.findParts())
}

// survey is the first pass. A cursor past damage does not count, unless it comes with a list of all that should be there.
func (f *file) survey(e *erasures, see func(*line)) error {
	var listed []hash
	damaged := false
	err := f.scan(func(offset int, l *line) error {
		damaged, f.gap = damaged || l.damaged, f.gap || l.Kind == client.EntryGap
		if l.Holds != nil {
			listed, f.rewritten = l.Holds, true
		}
		if l.Copied != "" && (l.Holds != nil || !damaged) {
			f.cursor = l.Copied
		}
		if to, known := placeOf(l.Copied); known && offset > 0 { // a list at the top is not behind its lines
			f.copies = append(f.copies, copying{offset, to})
		}
		f.byV06 = f.byV06 || l.Inherited != nil
		for _, key := range l.Removed {
			f.removed[key] = true
		}
		for run, s := range l.Spans {
			f.widen(run, s)
		}
		if l.Run != 0 && !l.Apart {
			f.widen(l.Run, span{l.Number, l.Number})
		}
		if l.Kind == client.EntryReceived {
			f.received[l.key()] = true
		}
		if l.isMessage() && e.has(l) {
			f.lastErased[l.With] = offset
		} else if l.isMessage() {
			f.messages++
		}
		see(l)
		return nil
	})
	for _, key := range listed {
		if !f.received[key] {
			f.lost[key] = true
		}
	}
	return err
}

func (f *file) widen(run uint64, s span) {
	if old, known := f.spans[run]; known {
		s = span{min(old.From, s.From), max(old.To, s.To)}
	}
	f.spans[run] = s
}
