package format1

import (
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A disk could be lost with an entry that no client had seen, and the next boot took that letter again or refused it.
// If a friend then brought the entry back, runs showed that it must stay hidden.

// A run is numbers of a stream that one boot of the destination took, or refused.
type run struct {
	stream    uint64
	boot      uint64   // 0 for a refusal
	eras      []uint64 // the one that they were taken under; for a refusal, those whose history was known
	overrules bool     // it rests on the clients' word, and so beats any run that does not
	span
}

// A source is all that the copies say of one sender.
type source struct {
	all   Streams
	sound Streams // without the copies that may have a verdict and lack its entry
	runs  []run
}

func (src *source) add(value []byte, sound bool) error {
	r := wire.NewReader(value)
	current, _, forgot := r.Uint64(), r.Uint64(), r.Uint64()
	s := Streams{current: current, forgot: forgot}
	var runs []run
	for range r.Int(maxList) {
		boot, floor, next, gaps := r.Uint64(), readNumber(r), readNumber(r), readSpans(r)
		s.list = append(s.list, stream{boot, floor, spans{{max(floor, 1), next}}.without(gaps), gaps})
		for range r.Int(min(maxList, r.Len())) {
			runs = append(runs, run{boot, r.Uint64(), readList(r), r.Bool(), span{readNumber(r), readNumber(r)}})
		}
		readNumber(r) // how far the sender had settled
	}
	if err := r.Close(); err != nil {
		return err
	}
	src.all.Merge(&s)
	src.runs = append(src.runs, runs...)
	if sound {
		src.sound.Merge(&s)
	}
	return nil
}

// hides reports whether a later boot took an entry's letter again, or promised never to.
func (src *source) hides(e Entry) bool {
	in := src.all.find(e.place.Boot)
	if in == nil {
		return false
	}
	var takings, refusals []run
	own := run{boot: e.At.Boot | 2} // mail to oneself had the boot with that bit flipped
	for _, r := range src.runs {
		switch {
		case r.stream != in.boot || !r.has(e.place.N):
		case r.boot == 0:
			refusals = append(refusals, r)
		default:
			takings = append(takings, r)
			own.overrules = own.overrules || r.overrules && r.boot == e.At.Boot
		}
	}
	later := func(r run) bool {
		return r.overrules && !own.overrules || r.overrules == own.overrules && r.boot > own.boot
	}
	firm := func(r run) bool {
		switch {
		case !in.refused.has(e.place.N):
			return e.place.N < in.floor && r.overrules && !own.overrules
		case !in.taken.has(e.place.N):
			return true
		case len(takings) == 0:
			return r.overrules || hasEra(r.eras, allEras)
		}
		// One copy took it, and one refused. The refusal stands if it was made in knowledge of each taking's era.
		return !slices.ContainsFunc(takings, func(t run) bool {
			return !(r.overrules && !t.overrules) && !(len(t.eras) > 0 && hasEra(r.eras, t.eras[0]))
		})
	}
	return slices.ContainsFunc(takings, later) || slices.ContainsFunc(refusals, firm)
}

// streams returns the verdicts of the sound copies. A number that one took and one refused counts as refused, until an
// entry shows otherwise.
func (src *source) streams() *Streams {
	for i := range src.sound.list {
		in := &src.sound.list[i]
		in.taken = in.taken.without(in.refused)
	}
	return &src.sound
}
