package mail

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A bootID names one run of a node: 28 bits of generation, 35 random bits, and a bit that says that it was blind.
// A boot's generation is above that of every boot that it knew of.
type bootID uint64

const (
	generationShift = 36
	maxGeneration   = 1<<28 - 1
)

func newBootID(generation, random uint64, blind bool) bootID {
	id := bootID(min(generation, maxGeneration)<<generationShift | random>>(64-generationShift)&^1)
	if blind {
		id |= 1
	}
	return id
}

// twin names a second series of entries for a boot, and sorts beside it.
func (id bootID) twin() bootID { return id ^ 2 }

// among reports whether the boot that wrote that series is in a list.
func (id bootID) among(boots []bootID) bool {
	return slices.Contains(boots, id) || slices.Contains(boots, id.twin())
}

// blind reports whether the boot may have been unaware of an earlier one.
func (id bootID) blind() bool { return id&1 == 1 }

// precedes reports whether the ids alone prove that this boot came before the other: had it come after, it would
// have known the other, and taken a higher generation.
func (id bootID) precedes(other bootID) bool {
	return !id.blind() && id>>generationShift < other>>generationShift
}

func (id bootID) append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(id)) }

func (id bootID) key(prefix string) string { return string(id.append([]byte(prefix))) }

func readBoot(r *wire.Reader) bootID { return bootID(r.Uint64()) }

func bootOfKey(key, prefix string) bootID { return readBoot(wire.NewReader([]byte(key[len(prefix):]))) }

// A position numbers a letter, an inbox entry or an event within a boot, from 1. So none is ever used twice.
type position struct {
	boot bootID
	n    uint64
}

func (p position) append(b []byte) []byte { return binary.AppendUvarint(p.boot.append(b), p.n) }

func readPosition(r *wire.Reader) position { return position{readBoot(r), readNumber(r)} }

// key sorts as positions do.
func (p position) key(prefix string) string {
	return string(binary.BigEndian.AppendUint64(p.boot.append([]byte(prefix)), p.n))
}

func positionOfKey(key, prefix string) position {
	r := wire.NewReader([]byte(key[len(prefix):]))
	return position{readBoot(r), r.Uint64()}
}

func readNumber(r *wire.Reader) uint64 {
	n := r.Uvarint()
	if n > maxNumber {
		r.Fail()
		return 0
	}
	return n
}

// messageID is unique in the network, because it holds the sender's name.
func messageID(sender identity.Name, p position, t tag) string {
	if t.keyed() {
		return fmt.Sprintf("%s.%x", sender, t[:])
	}
	return fmt.Sprintf("%s.%016x.%d", sender, uint64(p.boot), p.n)
}

func parseMessageID(sender identity.Name, id string) (p position, t tag, ok bool) {
	_, rest, _ := strings.Cut(id, ".")
	// A part that does not parse gives another id below.
	if boot, n, found := strings.Cut(rest, "."); found {
		bits, _ := strconv.ParseUint(boot, 16, 64)
		p.n, _ = strconv.ParseUint(n, 10, 64)
		p.boot = bootID(bits)
	} else {
		raw, _ := hex.DecodeString(rest)
		copy(t[:], raw)
	}
	return p, t, messageID(sender, p, t) == id
}

func appendList[T ~uint64](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, v := range list {
		b = binary.BigEndian.AppendUint64(b, uint64(v))
	}
	return b
}

func readList[T ~uint64](r *wire.Reader, limit int) (list []T) {
	for range r.Int(limit) {
		list = append(list, T(r.Uint64()))
	}
	return list
}
