//go:build linux

// Package journal keeps one machine's record of a run in a file as the run goes, so that the lab can carry on after
// it has been killed. The file is lines of JSON: a header, and then an Entry each.
package journal

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/lab/history"
)

const (
	formatName    = "voltmesh-journal"
	formatVersion = 1
	maxLine       = 1 << 28
)

type header struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Share   string `json:"share"`
}

// An Entry is one step of a run. It is in the journal whole or not at all, so a cursor never parts from its page.
type Entry struct {
	At time.Duration `json:"at_ns"`

	RelayPort uint16            `json:"relay_port,omitempty"` // a lab has started, and the nodes' folders are synced
	Offering  *int              `json:"offering,omitempty"`   // the row that is about to be offered
	Offer     *history.Offer    `json:"offer,omitempty"`
	Reads     []history.Read    `json:"reads,omitempty"`    // a page of one node's inbox
	Outcomes  []history.Outcome `json:"outcomes,omitempty"` // a page of one node's outcomes
	Cursor    string            `json:"cursor,omitempty"`   // after that page
	Acks      []history.Ack     `json:"acks,omitempty"`
	Applied   *history.Applied  `json:"applied,omitempty"`

	Dark     *int              `json:"dark,omitempty"`     // the faults up to this one are done, and leave every node killed
	Finished bool              `json:"finished,omitempty"` // the run ended at At
	Measures *history.Measures `json:"measures,omitempty"` // with either of those: all since this lab started
}

// A Journal is safe for concurrent use.
type Journal struct {
	file *os.File
	mu   sync.Mutex
	err  error // once a write has failed, no entry may follow its remains
}

// Open starts the journal at path, or else gives its entries to replay and goes on after them. share names the run
// and the machine. A last line that was cut short is dropped.
func Open(path, share string, replay func(Entry) error) (_ *Journal, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
			err = fmt.Errorf("%s: %w", path, err)
		}
	}()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another lab is using this journal: %w", err)
	}
	whole, err := read(file, share, replay)
	if err != nil {
		return nil, err
	}
	j := &Journal{file: file}
	if whole > 0 {
		return j, file.Truncate(whole)
	}
	return j, errors.Join(j.write(header{formatName, formatVersion, share}), j.Sync(), folder.SyncDir(filepath.Dir(path)))
}

// read returns the length of the whole lines, which is zero only for an empty file.
func read(r io.Reader, share string, replay func(Entry) error) (whole int64, err error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxLine)
	lines.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		length, line, err := bufio.ScanLines(data, false)
		if whole += int64(length); atEnd && whole == 0 && len(data) > 0 {
			err = errors.New("it is not a journal")
		}
		return length, line, err
	})
	if !lines.Scan() {
		return 0, lines.Err()
	}
	var head header
	switch err := json.Unmarshal(lines.Bytes(), &head); {
	case err != nil || head.Format != formatName:
		return 0, errors.New("it is not a journal")
	case head.Version != formatVersion:
		return 0, fmt.Errorf("the journal has version %d, but this program reads version %d", head.Version, formatVersion)
	case head.Share != share:
		return 0, errors.New("the journal is of another run: the scenario, seed, start time, number of machines or index differs")
	}
	for line := 2; lines.Scan(); line++ {
		var e Entry
		if err = json.Unmarshal(lines.Bytes(), &e); err == nil {
			err = replay(e)
		}
		if err != nil {
			return 0, fmt.Errorf("line %d is damaged: %w", line, err)
		}
	}
	return whole, lines.Err()
}

// Append returns once the entry would outlive the lab. Only Sync makes it outlive the machine.
func (j *Journal) Append(e Entry) error { return j.write(e) }

func (j *Journal) write(v any) error {
	line, err := json.Marshal(v)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err = cmp.Or(j.err, err); j.err == nil {
		_, j.err = j.file.Write(append(line, '\n'))
	}
	return j.err
}

// Sync makes all entries so far survive a power cut.
func (j *Journal) Sync() error { return j.file.Sync() }

// Close lets another lab open the journal.
func (j *Journal) Close() error { return j.file.Close() }
