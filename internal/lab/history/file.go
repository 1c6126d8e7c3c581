package history

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	formatName    = "voltmesh-history"
	formatVersion = 2
	maxHeader     = 1 << 30
	maxRecords    = 4 * scenario.MaxRows // of each kind
)

// header is the line of JSON that starts a file.
type header struct {
	Format   string           `json:"format"`
	Version  int              `json:"version"`
	Mode     string           `json:"mode"`
	Scenario uint64           `json:"scenario,string"`
	Faults   int              `json:"faults"`
	End      time.Duration    `json:"end_ns"`
	Clients  scenario.Clients `json:"clients"`
	Unasked  bool             `json:"unasked,omitempty"`
	Measures Measures         `json:"measures"`
}

// Save replaces a file with the history, in one step, so that a crash leaves the old file or the new one.
func (h *History) Save(path string) error {
	out, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer out.Cleanup()
	if err := h.Write(out); err != nil {
		return err
	}
	return out.CloseAtomicallyReplace()
}

// Load reads and merges history files.
func Load(paths ...string) (*History, error) {
	var parts []*History
	for _, path := range paths {
		in, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		h, err := ReadFrom(in)
		in.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		parts = append(parts, h)
	}
	return Merge(parts...)
}

// Write encodes the history as one gzip stream, of about 44 bytes a message. A line of JSON comes first. Then each list is a
// count and its records, as records lays them out. Every number is a zigzag varint, and times are nanoseconds.
func (h *History) Write(w io.Writer) error {
	zipped := gzip.NewWriter(w)
	e := &encoder{out: bufio.NewWriter(zipped), seen: map[ID]int{}}
	if err := json.NewEncoder(e.out).Encode(header{formatName, formatVersion, h.Mode, h.Scenario, h.Faults, h.End, h.Clients, h.Unasked, h.Measures}); err != nil {
		return err
	}
	h.records(e)
	return errors.Join(e.out.Flush(), zipped.Close())
}

// ReadFrom decodes what Write wrote.
func ReadFrom(r io.Reader) (*History, error) {
	zipped, err := gzip.NewReader(r)
	if err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	return decode(zipped)
}

func decode(r io.Reader) (*History, error) {
	var head header
	text := json.NewDecoder(io.LimitReader(r, maxHeader))
	err := text.Decode(&head)
	switch {
	case head.Format == formatName && head.Version != formatVersion:
		return nil, fmt.Errorf("the history has version %d, but this program reads version %d", head.Version, formatVersion)
	case err != nil:
		return nil, fmt.Errorf("the history's header is damaged: %w", err)
	case head.Format != formatName:
		return nil, errors.New("not a history file")
	}
	h := &History{Mode: head.Mode, Scenario: head.Scenario, Faults: head.Faults, End: head.End, Clients: head.Clients, Unasked: head.Unasked, Measures: head.Measures}
	d := &decoder{in: bufio.NewReader(io.MultiReader(text.Buffered(), r))}
	if b, _ := d.in.ReadByte(); b != '\n' {
		d.fail(errors.New("no newline after the header"))
	}
	h.records(d)
	if _, err := d.in.ReadByte(); err == nil { // reaching the end makes gzip check its sum
		d.fail(errors.New("bytes after the last record"))
	} else if err != io.EOF {
		d.fail(err)
	}
	if d.err != nil {
		return nil, fmt.Errorf("the history is damaged or cut short: %w", d.err)
	}
	return h, nil
}

// A codec moves values in one direction: an encoder writes what it is given, and a decoder replaces it.
// So records states the layout once for both.
type codec interface {
	number(v *int64)
	id(v *ID)
	// length gives the length of a list, and more says whether it may go on.
	length(n int) int
	more() bool
}

func (h *History) records(c codec) {
	offer := func(o, previous *Offer) {
		field(c, &o.Row, previous.Row)
		field(c, &o.At, previous.At)
		field(c, &o.Answered, o.At)
		o.flags(c)
		c.id(&o.ID)
		field(c, &o.Copies, 0)
	}
	list(c, &h.Offers, offer)
	list(c, &h.Reads, func(r, previous *Read) {
		field(c, &r.Node, 0)
		field(c, &r.At, previous.At)
		c.id(&r.ID)
		field(c, &r.From, r.Node)
		field(c, &r.Hops, 0)
		field(c, &r.Bytes, 0)
		field(c, &r.Digest, 0)
		r.flags(c)
	})
	list(c, &h.Outcomes, func(o, previous *Outcome) {
		field(c, &o.Node, 0)
		field(c, &o.At, previous.At)
		c.id(&o.ID)
		o.flags(c)
	})
	list(c, &h.Applied, func(a, previous *Applied) {
		field(c, &a.Fault, previous.Fault)
		field(c, &a.At, previous.At)
	})
	list(c, &h.Acks, func(a, previous *Ack) {
		field(c, &a.Node, 0)
		field(c, &a.At, previous.At)
		field(c, &a.Answered, a.At)
		c.id(&a.ID)
	})
	list(c, &h.FollowUps, func(f, previous *FollowUp) {
		offer(&f.Offer, &previous.Offer)
		field(c, &f.Call, 0)
	})
}

// These bits lie above a read's reader, an outcome's state or an offer's answer.
const recoveredBit, warnedBit, polledBit, partialBit = 2, 16, 32, 16

// flags moves the answer and the mark as one number.
func (o *Offer) flags(c codec) {
	before := int(o.Answer) | bit(o.Partial, partialBit)
	moved := before
	if field(c, &moved, 0); moved != before {
		o.Answer, o.Partial = Answer(moved&^partialBit), moved&partialBit != 0
	}
}

// flags moves the reader and the marks as one number.
func (r *Read) flags(c codec) {
	before := r.Reader | bit(r.Recovered, recoveredBit) | bit(r.Warned, warnedBit)
	moved := before
	if field(c, &moved, 0); moved != before {
		r.Reader, r.Recovered, r.Warned = moved&^(recoveredBit|warnedBit), moved&recoveredBit != 0, moved&warnedBit != 0
	}
}

// flags moves the state and the marks as one number.
func (o *Outcome) flags(c codec) {
	before := int(o.State) | bit(o.Warned, warnedBit) | bit(o.Polled, polledBit)
	moved := before
	if field(c, &moved, 0); moved != before {
		o.State, o.Warned, o.Polled = State(moved&^(warnedBit|polledBit)), moved&warnedBit != 0, moved&polledBit != 0
	}
}

func bit(set bool, value int) int {
	if set {
		return value
	}
	return 0
}

// list grows the items only as their bytes arrive, so a false length costs no memory.
func list[T any](c codec, items *[]T, each func(item, previous *T)) {
	var previous T
	for i, n := 0, c.length(len(*items)); i < n && c.more(); i++ {
		if i == len(*items) {
			*items = append(*items, *new(T))
		}
		each(&(*items)[i], &previous)
		previous = (*items)[i]
	}
}

// field moves a value as its difference from base. Encoding writes nothing to the history, which may be shared.
func field[T ~int | ~int64 | ~uint8 | ~uint32](c codec, v *T, base T) {
	difference := int64(*v) - int64(base)
	c.number(&difference)
	if moved := T(int64(base) + difference); moved != *v {
		*v = moved
	}
}

type encoder struct {
	out  *bufio.Writer // keeps its first error for Flush
	seen map[ID]int
	last int // the place in seen of the last id that was named again
}

func (e *encoder) number(v *int64) { e.out.Write(binary.AppendVarint(e.out.AvailableBuffer(), *v)) }
func (e *encoder) more() bool      { return true }

func (e *encoder) length(n int) int {
	e.number(new(int64(n)))
	return n
}

// id writes a new id as a zero and its eight bytes. One seen before is an odd number, 2d+1, where d is how far its
// place among the new ids is from that of the last such id.
func (e *encoder) id(v *ID) {
	place, seen := e.seen[*v]
	if seen {
		e.number(new(int64(2*(place-e.last) + 1)))
		e.last = place
		return
	}
	e.seen[*v] = len(e.seen)
	e.out.Write(binary.LittleEndian.AppendUint64(append(e.out.AvailableBuffer(), 0), uint64(*v)))
}

type decoder struct {
	in   *bufio.Reader
	seen []ID
	last int64
	err  error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *decoder) more() bool { return d.err == nil }

func (d *decoder) number(v *int64) {
	var err error
	*v, err = binary.ReadVarint(d.in)
	d.fail(err)
}

func (d *decoder) length(int) int {
	var n int64
	if d.number(&n); n < 0 || n > maxRecords {
		d.fail(fmt.Errorf("a list of %d records; the limit is %d", n, maxRecords))
	}
	return int(n)
}

func (d *decoder) id(v *ID) {
	var code int64
	if d.number(&code); code == 0 {
		var raw [8]byte
		_, err := io.ReadFull(d.in, raw[:])
		d.fail(err)
		*v = ID(binary.LittleEndian.Uint64(raw[:]))
		d.seen = append(d.seen, *v)
		return
	}
	if d.last += code >> 1; code&1 == 0 || d.last < 0 || d.last >= int64(len(d.seen)) {
		d.fail(errors.New("a reference to an id that was not given"))
		return
	}
	*v = d.seen[d.last]
}
