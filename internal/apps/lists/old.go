package lists

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/sorts"
)

// oldDir is the folder in which format 2 kept a file for each alert.
const oldDir = "alerts"

// ErrDamaged is for a file that no further reading will mend.
var ErrDamaged = errors.New("it is damaged")

// An OldFile has an alert of format 2, or else Err.
type OldFile struct {
	mail.OldAlert
	Path string
	Err  error
}

// ReadOld returns the files in a node's data folder, oldest alert first.
func ReadOld(dataDir string) (files []OldFile) {
	dir := filepath.Join(dataDir, oldDir)
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return []OldFile{{Path: dir, Err: err}}
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		file := OldFile{Path: filepath.Join(dir, entry.Name())}
		text, err := os.ReadFile(file.Path)
		if file.Err = err; err == nil {
			file.OldAlert, file.Err = parseOld(text, time.Now())
		}
		files = append(files, file)
	}
	sorts.By(files, func(a, b OldFile) int { return a.At.Compare(b.At) })
	return files
}

// parseOld checks the names and the key by the id, which is their digest. The outbox checks the body.
func parseOld(text []byte, now time.Time) (mail.OldAlert, error) {
	var file struct {
		client.Alert
		Key string `json:"key"`
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return mail.OldAlert{}, fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	old := mail.OldAlert{Cancelled: file.Cancelled, Age: min(max(0, now.Sub(file.At)), 2*mail.MaxDeadline)}
	old.Alert = mail.Alert{ID: file.ID, Key: file.Key, Body: file.Body, Urgent: file.Urgent, Deadline: file.Until.Sub(file.At), At: file.At}
	for _, r := range file.Recipients {
		old.Names = append(old.Names, identity.Name(r.To))
		old.Saved = append(old.Saved, mail.Outcome{ID: r.ID, State: mail.State(r.State), Reason: mail.Reason(r.Reason)})
	}
	if old.ID != idOf(old.Key, old.Names) || len(old.Body) > mail.MaxBody || old.Deadline < mail.MinDeadline || old.Deadline > mail.MaxDeadline {
		return mail.OldAlert{}, fmt.Errorf("%w: its names, key or deadline have changed", ErrDamaged)
	}
	return old, nil
}
