package store

import (
	"maps"
	"slices"
	"sync"
)

// A patch is bytes that belong at an offset of a segment, within its file's length.
type patch struct {
	at    int64
	bytes []byte
}

// overlay puts patches into what was read from an offset.
func overlay(b []byte, offset int64, patches []patch) {
	for _, p := range patches {
		if from, to := max(p.at, offset), min(p.at+int64(len(p.bytes)), offset+int64(len(b))); from < to {
			copy(b[from-offset:to-offset], p.bytes[from-p.at:])
		}
	}
}

// arrears are the patches that only a shared file has synced, by their segments' names. Every read of a segment sees them.
// A log's next write of its own takes them along, so they are a few KiB for each friend.
type arrears struct {
	mu       sync.Mutex
	segments map[string]*owed
}

type owed struct {
	paying    sync.Mutex // held while the segment's file is written
	patches   []patch    // in order; it needs the arrears' mu
	postponed bool       // to another opening, as the segment cannot be read; it is set before the first write
}

func newArrears() *arrears { return &arrears{segments: map[string]*owed{}} }

func (a *arrears) add(segment string, p patch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segments[segment] == nil {
		a.segments[segment] = new(owed)
	}
	a.segments[segment].patches = append(a.segments[segment].patches, p)
}

func (a *arrears) find(segment string) (o *owed, patches []patch) {
	if a == nil {
		return nil, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if o = a.segments[segment]; o != nil {
		patches = o.patches
	}
	return o, patches
}

func (a *arrears) names() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.segments))
}

// pay gives write a segment's patches, and forgets them if that succeeds. It must have synced them by then.
func (a *arrears) pay(segment string, write func([]patch) error) error {
	o, _ := a.find(segment)
	if o == nil || o.postponed {
		return write(nil)
	}
	o.paying.Lock()
	defer o.paying.Unlock()
	_, patches := a.find(segment)
	if err := write(patches); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	o.patches = slices.Clone(o.patches[len(patches):])
	return nil
}

func (a *arrears) postpone(segment string) {
	o, _ := a.find(segment)
	o.postponed = true
}

// forgive comes before a segment is removed, as its file may go to another log.
func (a *arrears) forgive(segment string) {
	a.pay(segment, func([]patch) error { return nil })
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.segments, segment)
}

// apply leaves out what lies past the file's end, which only damage can have moved.
func (f file) apply(patches []patch) error {
	if len(patches) == 0 {
		return nil
	}
	info, err := f.Stat()
	for _, p := range patches {
		if err == nil && p.at < info.Size() {
			_, err = f.WriteAt(p.bytes[:min(int64(len(p.bytes)), info.Size()-p.at)], p.at)
		}
	}
	return err
}

// catchUp gives a segment's file its arrears.
func (f files) catchUp(segment string) error {
	return f.arrears.pay(segment, func(patches []patch) error {
		if len(patches) == 0 {
			return nil
		}
		file, err := f.open(f.path(segment), 0)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.apply(patches); err != nil {
			return err
		}
		return file.Sync()
	})
}
