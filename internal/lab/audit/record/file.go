package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	maxFile    = 1 << 30 // bytes of JSON
	maxBody    = 64 << 10
	maxLetters = 1_000_000
	maxTime    = time.Hour
)

// Save writes the record as gzipped JSON.
func (n *Network) Save(path string) error {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	if err := errors.Join(json.NewEncoder(zip).Encode(n), zip.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o644)
}

// Load reads what Save wrote.
func Load(path string) (*Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	n, err := Decode(zip)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

// Decode reads a record's JSON, and makes sure that its sizes and indices can be used.
func Decode(r io.Reader) (*Network, error) {
	n := new(Network)
	if err := json.NewDecoder(io.LimitReader(r, maxFile)).Decode(n); err != nil {
		return nil, err
	}
	if len(n.Letters) > maxLetters {
		return nil, fmt.Errorf("a record has at most %d letters", maxLetters)
	}
	if n.End < 0 || n.End > maxTime || slices.ContainsFunc(n.Faults, func(f Fault) bool { return f.Begun < 0 || f.Done < f.Begun || f.Done > maxTime }) ||
		slices.ContainsFunc(n.Reads, func(r Read) bool { return r.At < 0 || r.At > maxTime }) ||
		slices.ContainsFunc(n.Acks, func(a Ack) bool { return a.At < 0 || a.At > maxTime }) {
		return nil, fmt.Errorf("a record's times are from 0 to %s", maxTime)
	}
	if slices.ContainsFunc(n.Reads, func(r Read) bool { return r.Reader < 0 || r.Reader > 1 }) {
		return nil, errors.New("an inbox has at most two readers")
	}
	for i, l := range n.Letters {
		if slices.ContainsFunc(l.Calls, func(c Call) bool { return c.Begun < 0 }) {
			return nil, fmt.Errorf("letter %d was offered before time 0", i)
		}
		if l.Size < MinSize || l.Size > maxBody {
			return nil, fmt.Errorf("letter %d has %d bytes, not %d to %d", i, l.Size, MinSize, maxBody)
		}
	}
	return n, nil
}

// WriteScenario writes the plan as a scenario of the lab, so that `voltmesh-lab sim` can play it too. That leaves
// out the repeats, the cancels and the kinds of client.
func (n *Network) WriteScenario(dir string) error {
	links := bytes.NewBufferString("a,b,kind,delay_ms,kbit_s,loss\n")
	for _, l := range n.Links {
		fmt.Fprintf(links, "%s,%s,radio,%d,%d,%.3f\n", l.A, l.B, l.DelayMs, l.KbitS, l.Loss)
	}
	traffic := bytes.NewBufferString("at_ms,from,to,bytes,deadline_s\n")
	for _, l := range n.Letters {
		fmt.Fprintf(traffic, "%d,%s,%s,%d,%.0f\n", l.At.Milliseconds(), l.From, l.To, l.Size, l.Deadline.Seconds())
	}
	faults := bytes.NewBufferString("at_ms,action,a,b\n")
	for _, f := range n.Faults {
		fmt.Fprintf(faults, "%d,%s,%s,%s\n", f.At.Milliseconds(), f.Action, f.A, f.B)
	}
	write := func(name string, text *bytes.Buffer) error {
		return os.WriteFile(filepath.Join(dir, name), text.Bytes(), 0o644)
	}
	return errors.Join(os.MkdirAll(dir, 0o755), write("links.csv", links), write("traffic.csv", traffic), write("faults.csv", faults))
}
