package relay

import (
	"encoding/binary"
	"hash/maphash"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// An envelope is a byte of flags, the hop count, any options, the two addresses, the payload's head, and the length of
// the rest of the payload. An address or a head begins with a code:
//
//	0 to 3      in full, with no number; an address has that many anchors, and a head is absent (0) or follows its length (1)
//	4 + 2n      phrase n
//	4 + 2n + 1  in full, and from now on phrase n; an address's anchors follow their count, and are phrases themselves
const (
	kindMask     = 0x0f
	upkeepBit    = 1 << 4
	congestedBit = 1 << 5
	nearBit      = 1 << 6
	optionsBit   = 1 << 7

	// previewsKind stands in place of an envelope's flags, before adverts.
	previewsKind = kindMask

	firstPhraseCode = MaxAnchors + 1
	mostCode        = firstPhraseCode + 2*mostPhrases - 1

	plainAddress = wire.IDSize + MaxAnchorsSize
	// plainEnvelope has no phrases and no options.
	plainEnvelope = 1 + 2 + 2*plainAddress + 2 + 2
	maxEnvelope   = plainEnvelope + 1 + maxOptions
)

func (p *Packet) source() Address { return Address{p.From, p.FromAnchors} }

// plainSize is the most that the packet takes with no phrases.
func (p *Packet) plainSize() int {
	return maxEnvelope + p.dateSize() + len(p.deadEnds)*deadEndSize + len(p.crossing())
}

// size is the most that the packet needs in a parcel.
func (t *phrases) size(p *Packet) int {
	if p.onAir || p.gateSize > 0 { // a radio's frame must not go half empty
		return t.exactSize(p)
	}
	size, unsealed := p.plainSize(), p.thin && p.Unsealed
	if unsealed || t.ours[addresses].known(maphash.Comparable(phraseSeed, p.source())) {
		size -= plainAddress - 2
	}
	if unsealed || p.direct || t.ours[addresses].known(maphash.Comparable(phraseSeed, p.To)) {
		size -= plainAddress - 2
	}
	if t.ours[heads].known(maphash.Bytes(phraseSeed, p.Payload[:p.Head])) {
		size -= p.Head
	}
	return size
}

func (t *phrases) exactSize(p *Packet) int {
	var space [link.MaxPacket]byte
	return len((&speller{phrases: t, p: p, roomy: true, dry: true}).packet(space[:0]))
}

// append encodes a packet as it will be after one more hop. The parcel must have room for its size.
func (t *phrases) append(b []byte, p *Packet, now, life time.Duration) []byte {
	w := speller{phrases: t, p: p, now: now, life: life, roomy: true}
	if longer := w.packet(b); len(longer) <= link.MaxParcel {
		return longer
	}
	w.roomy = false
	return w.packet(b)
}

// A speller encodes one packet.
type speller struct {
	*phrases
	p         *Packet
	now, life time.Duration
	roomy     bool // it has room for spare options, and to give new numbers
	brief     bool // its front is
	dry       bool // it only measures, and gives none
}

func (w *speller) packet(b []byte) []byte {
	p := w.p
	if p.spelt = nil; p.Unsealed {
		return w.unsealed(b)
	}
	if p.direct {
		return w.direct(b)
	}
	var space [mostOptions]byte
	options := p.appendOptions(space[:0])
	if w.roomy {
		options = p.appendSpare(options, w.now)
	}
	return w.payload(w.address(w.address(w.front(b, p.Hops+1, options), p.source()), p.To))
}

// front encodes all that comes before the addresses.
func (w *speller) front(b []byte, hops int, options []byte) []byte {
	p := w.p
	if p.thin {
		if brief, ok := p.appendBrief(b, hops, options); ok {
			w.brief = true
			return brief
		}
	}
	b = append(b, p.kindByte()|wire.Bit(p.Upkeep, upkeepBit)|wire.Bit(p.Congested, congestedBit)|wire.Bit(p.near, nearBit)|
		wire.Bit(len(options) > 0, optionsBit))
	if b = binary.AppendUvarint(b, uint64(hops)); len(options) > 0 {
		b = wire.AppendBytes(b, options)
	}
	return b
}

func (w *speller) payload(b []byte) []byte {
	b, rest := w.head(b, w.p.Payload[:w.p.Head]), w.p.crossing()[w.p.Head:]
	if w.brief {
		return appendBriefRest(b, rest)
	}
	return wire.AppendBytes(b, rest)
}

// code appends a phrase's code, or else plain. It reports whether the text must follow, and whether that has a number.
func (w *speller) code(b []byte, sort int, hash uint64, plain int) (_ []byte, spell, numbered bool) {
	if w.dry {
		number, known := w.ours[sort].peek(hash)
		return binary.AppendUvarint(b, firstPhraseCode+2*uint64(number)), !known, true
	}
	switch number, known := w.ours[sort].use(hash, w.now, w.life); {
	case known:
		return binary.AppendUvarint(b, firstPhraseCode+2*uint64(number)), false, true
	case number >= 0 && w.roomy:
		w.p.spelt = append(w.p.spelt, spelling{sort, hash})
		return binary.AppendUvarint(b, firstPhraseCode+2*uint64(number)+1), true, true
	}
	return append(b, byte(plain)), true, false
}

func (w *speller) address(b []byte, a Address) []byte {
	anchors := a.Anchors.List()
	b, spell, numbered := w.code(b, addresses, maphash.Comparable(phraseSeed, a), len(anchors))
	if !spell {
		return b
	}
	if b = wire.AppendID(b, a.ID); numbered {
		b = append(b, byte(len(anchors)))
	}
	for _, anchor := range anchors {
		if numbered {
			b, spell, _ = w.code(b, landmarks, maphash.Comparable(phraseSeed, anchor), 0)
		}
		if spell {
			b = wire.AppendID(b, anchor)
		}
	}
	return b
}

func (w *speller) head(b, head []byte) []byte {
	if len(head) == 0 {
		return append(b, 0)
	}
	b, spell, _ := w.code(b, heads, maphash.Bytes(phraseSeed, head), 1)
	if spell {
		b = append(append(b, byte(len(head))), head...)
	}
	return b
}

// read decodes a packet of the parcel with that number. It returns nil if the packet is malformed, or has a phrase that is gone.
func (t *phrases) read(flags byte, in *wire.Reader, seq uint32) *Packet {
	var hops int
	var options []byte
	r := listener{phrases: t, in: in, seq: seq, brief: flags&kindMask == briefKind}
	if r.brief {
		flags, hops, options = readBrief(flags, in)
	} else if hops = in.Int(HopLimit); flags&optionsBit != 0 {
		options = in.Bytes(mostOptions)
	}
	p := &Packet{Kind: Kind(flags & kindMask), Hops: hops, Upkeep: flags&upkeepBit != 0, Congested: flags&congestedBit != 0, near: flags&nearBit != 0}
	if p.Kind == leisurelyKind {
		p.Kind, p.Leisurely = Signal, true
	}
	if p.readOptions(options) != nil {
		in.Fail()
	}
	from := r.address()
	if p.From, p.FromAnchors = from.ID, from.Anchors; p.Hops != directHops {
		p.To = r.address()
	}
	return r.payload(p)
}

func (r *listener) payload(p *Packet) *Packet {
	head := r.head()
	var rest []byte
	if r.brief {
		rest = readBriefRest(r.in, MaxPayload-len(head))
	} else {
		rest = r.in.Bytes(MaxPayload - len(head))
	}
	if r.in.Err() != nil || r.lost || p.Kind >= unsealedKind { // passed on, those kinds would speak for this node
		return nil
	}
	p.Payload, p.Head = append(append(make([]byte, 0, len(head)+len(rest)), head...), rest...), len(head)
	return p
}

// A listener decodes the phrases of one packet.
type listener struct {
	*phrases
	in    *wire.Reader
	seq   uint32
	brief bool // the packet's front is
	lost  bool // one of them is gone
}

// hear reads a code, and calls spelt for the text unless the code alone says it.
func hear[T any](r *listener, g *glossary[T], spelt func(code int) T) (text T) {
	code := r.in.Int(mostCode)
	number, known := (code-firstPhraseCode)/2, true
	switch {
	case code < firstPhraseCode:
		text = spelt(code)
	case (code-firstPhraseCode)%2 == 0:
		text, known = g.look(number, r.seq)
	default:
		if text = spelt(code); !r.lost {
			g.learn(number, text, r.seq)
		}
	}
	r.lost = r.lost || !known
	return text
}

func (r *listener) address() Address {
	return hear(r, &r.theirAddresses, func(code int) Address {
		a, count := Address{ID: r.in.ID()}, code
		if code >= firstPhraseCode {
			count = r.in.Int(MaxAnchors)
		}
		for i := range count {
			if code >= firstPhraseCode {
				a.Anchors[i] = hear(r, &r.theirLandmarks, r.landmark)
			} else {
				a.Anchors[i] = r.landmark(0)
			}
		}
		return a
	})
}

func (r *listener) landmark(int) wire.ID {
	id := r.in.ID()
	if !id.Landmark() {
		r.in.Fail()
	}
	return id
}

func (r *listener) head() string {
	return hear(r, &r.theirHeads, func(code int) string {
		if code == 0 {
			return ""
		}
		return string(r.in.Take(int(r.in.Byte())))
	})
}
