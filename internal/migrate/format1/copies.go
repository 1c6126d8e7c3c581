package format1

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

const (
	slotSize = 12
	// parcelSize is the size from which a parcel takes no further fact.
	parcelSize = 64 << 10
)

// A Store is what was read from one file.
type Store struct {
	Facts
	// Damage says why the store may lack what it once had, or is empty.
	Damage string
	// Damaged says that the file is not whole. If a Failure to read it is the cause, that may pass.
	Damaged bool
	Failure error
	// Copies is what the node held for its friends.
	Copies map[identity.Name]*Copy
	// Holds lists the nodes that it has held copies for, or would have. None of them is its owner.
	Holds []identity.Name
	// Sum tells the store from others, and Bytes is the size of its records in the file.
	Sum   uint64
	Bytes int64
}

type watchedFile struct {
	io.ReaderAt
	store *Store
}

func (f watchedFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(b, at)
	if err != nil && err != io.EOF {
		f.store.Failure = err
	}
	return n, err
}

// Read reads a store. The file must stay open while bodies and copies are read.
func Read(file io.ReaderAt, size int64) *Store {
	s := &Store{Copies: map[identity.Name]*Copy{}}
	file = watchedFile{file, s}
	entries := 0
	sound := Walk(file, size, func(rec Record) {
		if strings.HasPrefix(rec.Key, entryKeys) {
			entries++
		}
		s.Sum = wire.Mix(s.Sum + uint64(crc32.ChecksumIEEE([]byte(rec.Key)))<<32 + uint64(crc32.ChecksumIEEE(rec.Value)) + 1)
		s.Bytes += int64(len(rec.Key) + len(rec.Value) + headerSize + checksumSize)
	}) == ""
	s.entries = make([]Entry, 0, entries) // a list that grows would need twice the memory
	s.Damage = Walk(file, size, func(rec Record) {
		if s.Add(rec, sound) != nil || s.addCopy(rec, sound) != nil {
			sound = false
		}
	})
	if s.Damage == "" && s.Failure != nil {
		s.Damage = s.Failure.Error()
	}
	if s.Damage == "" && !sound {
		s.Damage = "a record cannot be decoded"
	}
	if s.Damaged = s.Damage != ""; !s.Damaged && s.suspect {
		s.Damage = "the node had found its disk empty or damaged, and had not yet caught up"
	}
	if s.Damage == "" && s.Unconfirmed() && !s.hadKeeper {
		s.Damage = "the node had opened on an empty disk, and no friend had answered"
	}
	return s
}

// A Copy is the sealed facts of one friend. It travels in parcels, which only their owner can open.
type Copy struct {
	// At is the owner's boot and change up to which the copy had come. It is zero if that is not known.
	At Position

	whole   bool
	parcels [][]sealedFact
	size    int // of the last parcel
}

type sealedFact struct {
	slot [slotSize]byte
	Body
}

func (s *Store) copyOf(name string) (*Copy, error) {
	owner, err := identity.ParseName(name)
	if err == nil && s.Copies[owner] == nil {
		s.Copies[owner] = &Copy{}
	}
	return s.Copies[owner], err
}

func (s *Store) addCopy(rec Record, sound bool) error {
	r := wire.NewReader(rec.Value)
	if owner, ok := strings.CutPrefix(rec.Key, shelfKeys); ok {
		_, _, _, at, _ := r.Uvarint(), r.Bool(), r.Byte(), ReadPosition(r), r.Uvarint() // its roster and place
		s.Holds = append(s.Holds, identity.Name(owner))
		if c := s.Copies[identity.Name(owner)]; c != nil { // its facts sort first
			c.At, c.whole = at, r.Bool() && sound
		}
		return r.Err()
	}
	rest, ok := strings.CutPrefix(rec.Key, copyKeys)
	if !ok {
		return nil
	}
	owner, slot, _ := strings.Cut(rest, "/")
	_, _, _ = r.Uvarint(), r.Uint64(), r.Uvarint() // when it came
	if r.Err() != nil || len(slot) != slotSize {
		return wire.ErrMalformed
	}
	c, err := s.copyOf(owner)
	if err != nil {
		return err
	}
	if len(c.parcels) == 0 || c.size >= parcelSize {
		c.parcels, c.size = append(c.parcels, nil), 0
	}
	last := &c.parcels[len(c.parcels)-1]
	*last, c.size = append(*last, sealedFact{[slotSize]byte([]byte(slot)), body(rec, r.Len())}), c.size+slotSize+r.Len()
	return nil
}

// Parcels is how many the copy has.
func (c *Copy) Parcels() int { return len(c.parcels) }

// Parcel returns one of them, or nil if the disk has failed.
func (c *Copy) Parcel(i int) []byte {
	b := wire.AppendBool(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(i)), uint64(len(c.parcels))), c.whole)
	for _, fact := range c.parcels[i] {
		sealed := fact.Read()
		if sealed == nil {
			return nil
		}
		b = wire.AppendBytes(append(b, fact.slot[:]...), sealed)
	}
	return b
}

// AddCopy takes the parcels that one friend held for the node with those keys. Each is read when it is needed, and may
// be nil. What cannot be opened is left out.
func (f *Facts) AddCopy(keys identity.Keys, parcels []func() []byte) {
	key := sealKey(keys)
	sound, seen := true, map[int]bool{}
	var total int
	for _, read := range parcels {
		p := openParcel(key, read())
		sound, seen[p.index], total = sound && p.whole && p.intact, true, p.count
	}
	for _, read := range parcels {
		for i, rec := range openParcel(key, read()).facts {
			rec.Source = factSource{key, read, i}
			_ = f.Add(rec, sound && len(seen) == total) // it is left out
		}
	}
}

func sealKey(keys identity.Keys) identity.Seed { return keys.Secret("voltmesh keepers").Derive("seal") }

// A factSource opens a parcel again for the value of one fact.
type factSource struct {
	key   identity.Seed
	read  func() []byte
	index int
}

func (s factSource) ReadAt(b []byte, at int64) (int, error) {
	facts := openParcel(s.key, s.read()).facts
	if s.index >= len(facts) {
		return 0, io.ErrUnexpectedEOF
	}
	return bytes.NewReader(facts[s.index].Value).ReadAt(b, at)
}

type parcel struct {
	index, count int
	whole        bool // so is its copy
	intact       bool // every fact in it could be opened
	facts        []Record
}

func openParcel(key identity.Seed, b []byte) parcel {
	aead, _ := chacha20poly1305.New(key[:]) // the key has the right length
	r := wire.NewReader(b)
	p := parcel{index: r.Int(1 << 30), count: r.Int(1 << 30), whole: r.Bool(), intact: true}
	for r.Len() > 0 {
		slot, sealed := r.Take(slotSize), r.Bytes(r.Len())
		if len(sealed) < aead.NonceSize() {
			r.Fail()
			break
		}
		plain, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], slot)
		fact := wire.NewReader(plain)
		version, name := fact.Byte(), string(fact.Bytes(len(plain)))
		if err != nil || version != 1 || !strings.HasPrefix(name, "f") {
			p.intact = false
			continue
		}
		p.facts = append(p.facts, Record{Key: name, Value: fact.Rest()})
	}
	p.intact = p.intact && r.Err() == nil
	return p
}
