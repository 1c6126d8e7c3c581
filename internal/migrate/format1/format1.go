// Package format1 reads what the first release wrote: its store, its cursors, and the sealed copies that friends held.
// It changes nothing. Package migrate says what becomes of each part.
//
// A store was an ordered map. The keys that begin with "f" were its facts: friends held those, and copies merge by union.
package format1

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// FileName is the store's file in data/.
const FileName = "store-1.db"

// The keys that are read, and what follows each prefix.
const (
	lineageKey  = "fl"
	damagedKey  = "fd"
	ledgerKey   = "kl"
	clockKeys   = "fb" // boot
	letterKeys  = "fm" // position
	noteKeys    = "fn" // position of the letter
	resultKeys  = "fr" // likewise
	archiveKeys = "a"  // likewise; an older result
	restateKeys = "t"  // likewise; a result that needs a new event
	eventKeys   = "e"  // position
	repeatKeys  = "i"  // the part of a tag that stands for the idempotency key
	entryKeys   = "fi" // position
	ackedKeys   = "fa" // boot
	sourceKeys  = "fs" // sender
	shownKeys   = "g"  // tag, sender
	orderKeys   = "o"  // position of the entry; its value is a key of shownKeys
	shelfKeys   = "kh" // owner
	copyKeys    = "kc" // owner, "/", slot
)

const (
	maxNumber = 1 << 40
	maxList   = 1 << 12 // above the length of every list that format 1 wrote
	keySize   = 10      // of a tag's bytes, those that stand for the idempotency key
)

// A Record is one key of a store, or one fact of a copy.
type Record struct {
	Key   string
	Value []byte
	// Source has the value at that offset, so that bodies need not stay in memory.
	Source io.ReaderAt
	At     int64
}

// A Position numbers a letter, an entry or an outcome within a boot, from 1. It also names a number of a stream,
// which was the letters of one boot to one name.
type Position struct{ Boot, N uint64 }

// addedBoot has the entries and outcomes that format 1 still owed. It sorts last, and no cursor has passed it.
const addedBoot = 1<<64 - 1

// Compare is the order in which clients read.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Boot, q.Boot), cmp.Compare(p.N, q.N))
}

// Append encodes the position.
func (p Position) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, p.Boot), p.N)
}

// ReadPosition decodes one.
func ReadPosition(r *wire.Reader) Position { return Position{r.Uint64(), readNumber(r)} }

func keyPosition(rest string) Position {
	r := wire.NewReader([]byte(rest))
	return Position{r.Uint64(), r.Uint64()}
}

// A Tag stands for an idempotency key, and then for the destination and the body. It is zero if there was no key.
type Tag [16]byte

func readTag(r *wire.Reader) (t Tag) {
	if r.Bool() {
		copy(t[:], r.Take(len(t)))
	}
	return t
}

// An ID names a message among its sender's: by its tag if it has one, and otherwise by its position.
type ID struct {
	Position
	Tag Tag
}

func newID(p Position, t Tag) ID {
	if t != (Tag{}) {
		return ID{Tag: t}
	}
	return ID{Position: p}
}

// Text is the id that clients know.
func (id ID) Text(sender identity.Name) string {
	if id.Tag != (Tag{}) {
		return fmt.Sprintf("%s.%x", sender, id.Tag[:])
	}
	return fmt.Sprintf("%s.%016x.%d", sender, id.Boot, id.N)
}

func readNumber(r *wire.Reader) uint64 {
	n := r.Uvarint()
	if n > maxNumber {
		r.Fail()
		return 0
	}
	return n
}

func readMillis(r *wire.Reader) time.Duration { return time.Duration(readNumber(r)) * time.Millisecond }

// readList reads a list of boots or eras.
func readList(r *wire.Reader) (list []uint64) {
	for range r.Int(maxList) {
		list = append(list, r.Uint64())
	}
	return list
}
