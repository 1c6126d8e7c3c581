package keeper

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A frame is the part of a parcel or page that fits a datagram.
type frame struct {
	id           uint64
	index, count int
	data         []byte
}

const maxFrames = maxParcel/frameSize + 1

func frameCount(whole []byte) int { return (len(whole) + frameSize - 1) / frameSize }

func appendFrame(b []byte, id uint64, whole []byte, index int) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, id), uint64(index))
	b = binary.AppendUvarint(b, uint64(frameCount(whole)))
	return append(b, whole[index*frameSize:min(len(whole), (index+1)*frameSize)]...)
}

// An assembly joins the frames of one parcel or page. A frame of another starts it afresh.
type assembly struct {
	id     uint64
	frames [][]byte
	have   int // frames from the first, with none missing
	count  int // frames in all
}

// add returns the whole once the last frame is in, and then starts afresh.
func (a *assembly) add(f frame) []byte {
	if a.put(f); !a.complete() {
		return nil
	}
	whole := slices.Concat(a.frames...)
	*a = assembly{}
	return whole
}

// put reports whether the frame is new.
func (a *assembly) put(f frame) (fresh bool) {
	if f.id != a.id || f.count != len(a.frames) {
		*a = assembly{id: f.id, frames: make([][]byte, f.count)}
	}
	if fresh = a.frames[f.index] == nil; fresh {
		a.count++
	}
	a.frames[f.index] = f.data
	for a.have < f.count && a.frames[a.have] != nil {
		a.have++
	}
	return fresh
}

func (a *assembly) complete() bool { return a.have == len(a.frames) }

// progress says which frames of a parcel have arrived.
type progress struct {
	parcel uint64
	have   int    // from the first, with none missing
	beyond string // a bit for each of the next, lowest first
}

func (a *assembly) progress() progress {
	var bits []byte
	for i, data := range a.frames[a.have:min(len(a.frames), a.have+frameSpan)] {
		if data != nil {
			bits = append(bits, make([]byte, i/8+1-len(bits))...)
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return progress{a.id, a.have, string(bits)}
}

func (p progress) has(index int) bool {
	i := index - p.have
	return i < 0 || i/8 < len(p.beyond) && p.beyond[i/8]>>(i%8)&1 == 1
}

func (p progress) append(b []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(b, p.parcel), uint64(p.have)), p.beyond)
}

func readProgress(r *wire.Reader) progress {
	return progress{r.Uvarint(), r.Int(maxFrames), string(r.Bytes(frameSpan / 8))}
}
