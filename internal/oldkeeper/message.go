package keeper

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// A kind is the first byte of a message. Its high half is the protocol's version.
type kind byte

const (
	kindAsk    kind = 0x10 + iota // owner: what do you hold?
	kindReport                    // holder: this
	kindRoster                    // owner: you are, or are not, a keeper
	kindParcel                    // owner: a frame of changes
	kindPull                      // owner: send me a page of my facts
	kindPage                      // holder: a frame of that page
)

type message struct {
	kind   kind
	boot   uint64 // the sender's
	report report
	roster roster
	frame  frame
	pull   pull
}

func decodeMessage(b []byte) (message, error) {
	r := wire.NewReader(b)
	m := message{kind: kind(r.Byte()), boot: r.Uint64()}
	switch m.kind {
	case kindAsk:
	case kindReport:
		m.report = report{r.Uint64(), r.Uvarint(), readHolding(r), r.Bool(), nil}
		for range r.Int(mostParcels) {
			m.report.parcels = append(m.report.parcels, readProgress(r))
		}
	case kindRoster:
		m.roster = roster{readVersion(r), r.Bool(), int(r.Byte()), readPlace(r)}
	case kindParcel, kindPage:
		m.frame = frame{r.Uvarint(), r.Int(maxFrames), r.Int(maxFrames), r.Rest()}
		if m.frame.index >= m.frame.count || len(m.frame.data) == 0 || len(m.frame.data) > frameSize {
			r.Fail()
		}
	case kindPull:
		m.pull = pull{r.Uint32(), readMark(r), readSlot(r), r.Int(maxFrames)}
	default:
		r.Fail()
	}
	if m.boot == 0 {
		r.Fail()
	}
	return m, r.Close()
}

// readVersion leaves room above the highest version, so that the next one never wraps.
func readVersion(r *wire.Reader) uint64 {
	v := r.Uvarint()
	if v >= 1<<62 {
		r.Fail()
	}
	return v
}

// A place names one state of one keeper's copy. No place is used twice, so a parcel that names the place that it
// starts from cannot be replayed. The zero place is no copy.
type place struct {
	mark
	serial uint64
}

func (p place) append(b []byte) []byte { return binary.AppendUvarint(p.mark.append(b), p.serial) }

func readPlace(r *wire.Reader) place { return place{readMark(r), r.Uvarint()} }

// A holding is what a friend has of an owner's.
type holding struct {
	version   uint64 // of the last roster that it heard
	keeper    bool   // in that roster
	friends   int    // that the owner had then
	place     place
	whole     bool // the copy has every fact as of its place
	refilling bool // it had when its owner began it anew, and has lost none since
}

func (h holding) append(b []byte) []byte {
	b = append(wire.AppendBool(binary.AppendUvarint(b, h.version), h.keeper), byte(h.friends))
	return wire.AppendBool(wire.AppendBool(h.place.append(b), h.whole), h.refilling)
}

func readHolding(r *wire.Reader) holding {
	return holding{readVersion(r), r.Bool(), int(r.Byte()), readPlace(r), r.Bool(), r.Bool()}
}

// A report tells an owner what is durable at a friend.
type report struct {
	owner  uint64 // the boot that it answers
	serial uint64 // orders the reports of one boot of the holder
	holding
	refusing bool       // its disk or the quota is full
	parcels  []progress // of those that it is receiving
}

func (r report) progressOf(parcel uint64) (p progress, found bool) {
	for _, p := range r.parcels {
		if p.parcel == parcel {
			return p, true
		}
	}
	return progress{}, false
}

func (r report) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, r.owner), r.serial)
	b = append(wire.AppendBool(r.holding.append(b), r.refusing), byte(len(r.parcels)))
	for _, p := range r.parcels {
		b = p.append(b)
	}
	return b
}

type roster struct {
	version uint64
	keeper  bool
	friends int
	release place // a copy at this place is no longer needed
}

func (r roster) append(b []byte) []byte {
	return r.release.append(append(wire.AppendBool(binary.AppendUvarint(b, r.version), r.keeper), byte(r.friends)))
}

type pull struct {
	serial uint32
	since  mark // if not zero, only what that boot wrote after that ticket
	from   slot
	frame  int // the first frame wanted
}

func (p pull) append(b []byte) []byte {
	b = append(p.since.append(binary.BigEndian.AppendUint32(b, p.serial)), p.from[:]...)
	return binary.AppendUvarint(b, uint64(p.frame))
}

// A record is a sealed fact, or with nothing sealed, a deletion.
type record struct {
	slot   slot
	sealed []byte
}

func (rec record) append(b []byte) []byte {
	return wire.AppendBytes(append(b, rec.slot[:]...), rec.sealed)
}

func appendRecords(b []byte, records []record) []byte {
	for _, rec := range records {
		b = rec.append(b)
	}
	return b
}

func readRecords(r *wire.Reader) (records []record) {
	for r.Len() > 0 {
		records = append(records, record{readSlot(r), r.Bytes(maxSealed)})
	}
	return records
}

// A parcel moves a copy from one place to the next, all or nothing.
type parcel struct {
	from    place
	ticket  Ticket
	begins  bool // a new copy; the old one stays until the new one ends
	ends    bool
	records []record
}

func (p parcel) encode() []byte {
	b := binary.AppendUvarint(p.from.append(nil), uint64(p.ticket))
	return appendRecords(wire.AppendBool(wire.AppendBool(b, p.begins), p.ends), p.records)
}

func decodeParcel(b []byte) (parcel, error) {
	r := wire.NewReader(b)
	p := parcel{readPlace(r), Ticket(r.Uvarint()), r.Bool(), r.Bool(), readRecords(r)}
	return p, r.Close()
}

// A page is a run of a copy's records, in the order of their slots.
type page struct {
	more    bool
	next    slot
	records []record
}

func (p page) encode() []byte {
	return appendRecords(append(wire.AppendBool(nil, p.more), p.next[:]...), p.records)
}

func decodePage(b []byte) (page, error) {
	r := wire.NewReader(b)
	p := page{r.Bool(), readSlot(r), readRecords(r)}
	return p, r.Close()
}
