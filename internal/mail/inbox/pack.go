package inbox

import (
	"iter"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A verdict is kept until its sender has settled that letter and all before it, which may be never. So a crowded inbox packs
// those that have no entry. Each then takes a few bytes, on disk and in memory, and gives the same answers.

const (
	leastPacked = 2 * several
	packGap     = time.Second // a verdict that settles sooner is not packed
)

// A pack has verdicts of one sort, on one sender's letters.
type pack struct {
	packSort
	record          mark.Mark
	lowest, highest mark.Mark // of the numbers
	rows            []byte    // the number and the mark of each, by number
	cost            int
}

type packSort struct {
	refused, keyed bool
	era            mark.Term
}

// packing says when verdicts are next packed, and up to which key.
type packing struct {
	at   time.Duration
	upTo mark.Mark
}

func (v *verdict) packSort() packSort { return packSort{v.refused, v.tag.Keyed(), v.era} }

// encodePack has the sender's oldest, as the verdicts' own records had.
func encodePack(verdicts []*verdict) []byte {
	s, sort := verdicts[0].from, verdicts[0].packSort()
	b := s.oldest.Append(wire.AppendBytes([]byte{kindPack}, s.name), none)
	b = sort.era.Append(wire.AppendBool(wire.AppendBool(b, sort.refused), sort.keyed))
	var number, made mark.Mark
	for _, v := range verdicts {
		b = maillog.MarkOf(v.Key).Append(v.number.Mark.Append(b, number), made)
		number, made = v.number.Mark, maillog.MarkOf(v.Key)
	}
	return b
}

func parsePack(data []byte) (from identity.Name, oldest mark.Mark, p *pack) {
	r := wire.NewReader(data)
	r.Byte()
	from, oldest = identity.ReadName(r), mark.Read(r, none)
	p = &pack{packSort: packSort{r.Bool(), r.Bool(), mark.ReadTerm(r)}, rows: slices.Clone(r.Rest()), cost: len(data) + maillog.RecordOverhead}
	for number := range p.all() {
		if p.highest = number; p.lowest.None() {
			p.lowest = number
		}
	}
	if r.Err() != nil || p.lowest.None() {
		return "", none, nil
	}
	return from, oldest, p
}

// all yields the number and the mark of each verdict.
func (p *pack) all() iter.Seq2[mark.Mark, mark.Mark] {
	return func(yield func(mark.Mark, mark.Mark) bool) {
		var number, made mark.Mark
		for r := wire.NewReader(p.rows); r.Len() > 0; {
			if number, made = mark.Read(r, number), mark.Read(r, made); r.Err() != nil || !yield(number, made) {
				return
			}
		}
	}
}

func (in *Inbox) unpack(s *source, p *pack, number, made mark.Mark) *verdict {
	return &verdict{Item: feed.Item{Key: in.log.Key(made)}, from: s, number: mark.Ticket{Mark: number}, refused: p.refused, era: p.era}
}

// lookUpPacked visits copies of the packed verdicts on a letter.
func (in *Inbox) lookUpPacked(s *source, number mark.Mark, visit func(*verdict)) {
	for _, p := range s.packs {
		if number.Less(mark.Max(p.lowest, s.oldest)) || p.highest.Less(number) {
			continue
		}
		for n, made := range p.all() {
			if n == number {
				visit(in.unpack(s, p, n, made))
			}
		}
	}
}

// packVerdicts follows report. A crowded inbox needs no timer for it, as it prompts.
func (in *Inbox) packVerdicts(now time.Duration) {
	if in.unsettled < leastPacked || now < in.packing.at || in.log.Failing() || !in.owesTooMuch() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(in.sources)) {
		s := in.sources[name]
		for rest := slices.DeleteFunc(slices.Clone(s.verdicts), in.staysWhole); len(rest) >= leastPacked; {
			sort := rest[0].packSort()
			alike := slices.DeleteFunc(slices.Clone(rest), func(v *verdict) bool { return v.packSort() != sort })
			rest = slices.DeleteFunc(rest, func(v *verdict) bool { return v.packSort() == sort })
			for some := range slices.Chunk(alike, marksInRecord) {
				if len(some) >= leastPacked {
					in.dropPacked(s, in.notePack(in.log.AppendLazily(now, encodePack(some))))
				}
			}
		}
	}
	in.packing = packing{now + packGap, in.log.Key(in.log.LastDurable())}
}

func (in *Inbox) staysWhole(v *verdict) bool {
	return v.unread || v.bar || v.uncopied || v == v.from.last || !v.Alias.None() || in.packing.upTo.Less(v.Key) ||
		!in.log.Reached(maillog.Kept, v.Key) || in.log.Past.Spliced(v.Key.Term)
}

// notePack returns nil for a record that is damaged or known.
func (in *Inbox) notePack(r maillog.Record) *pack {
	from, oldest, p := parsePack(r.Data)
	if p == nil || in.source(from).hasPack(r.Mark) {
		return nil
	}
	s := in.source(from)
	p.record, s.oldest, s.packs, in.live = r.Mark, mark.Max(s.oldest, oldest), append(s.packs, p), in.live+p.cost
	return p
}

func (s *source) hasPack(record mark.Mark) bool {
	return s != nil && slices.ContainsFunc(s.packs, func(p *pack) bool { return p.record == record })
}

// dropPacked lets go of the whole verdicts that a pack stands for.
func (in *Inbox) dropPacked(s *source, p *pack) {
	before := in.unsettled
	for _, made := range p.all() {
		if v := in.byKey[in.log.Key(made)]; v != nil && v.unsettled && !v.unread {
			in.settle(v)
		}
	}
	if in.unsettled < before {
		s.verdicts = slices.Clone(slices.DeleteFunc(s.verdicts, func(v *verdict) bool { return !v.unsettled }))
	}
}

// replayPack is like shed. Where the log was spliced, Open needs the verdicts whole, unless their ids stand for them.
func (in *Inbox) replayPack(r maillog.Record) {
	p := in.notePack(r)
	if p == nil {
		return
	}
	from, _, _ := parsePack(r.Data)
	for number, made := range p.all() {
		if key := in.log.Key(made); !in.log.Past.Spliced(key.Term) {
			delete(in.byKey, key)
		} else if in.byKey[key] == nil && !p.keyed {
			in.byKey[key] = in.unpack(in.source(from), p, number, made)
		}
	}
}

func (in *Inbox) carryPack(r maillog.Record) []byte {
	if from, _, _ := parsePack(r.Data); in.sources[from].hasPack(r.Mark) {
		return r.Data
	}
	return nil
}

func (in *Inbox) forgetPacks(s *source) {
	s.packs = slices.DeleteFunc(s.packs, func(p *pack) bool {
		settled := p.highest.Less(s.oldest)
		if settled {
			in.live -= p.cost
		}
		return settled
	})
}
