package keeper

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// An intake holds the parcels that are coming in from one owner. One that is whole waits for the last change to the
// copy to be durable, and is then judged as if its last frame had only just come.
type intake struct {
	parcelBoot uint64
	parcels    []incoming // by id
	unreported int        // frames
}

type incoming struct {
	assembly
	whole *parcel
}

// find returns nil for a straggler, which must not displace a parcel that is coming in.
func (in *intake) find(fr frame) *incoming {
	i, found := slices.BinarySearchFunc(in.parcels, fr.id, func(p incoming, id uint64) int { return cmp.Compare(p.id, id) })
	switch {
	case found && len(in.parcels[i].frames) == fr.count:
		return &in.parcels[i]
	case found:
		return nil
	}
	for len(in.parcels) == mostParcels || in.frames()+fr.count > maxFrames {
		if i == 0 {
			return nil
		}
		in.drop(1)
		i--
	}
	in.parcels = slices.Insert(in.parcels, i, incoming{})
	return &in.parcels[i]
}

func (in *intake) frames() (n int) {
	for _, p := range in.parcels {
		n += len(p.frames)
	}
	return n
}

// drop forgets the first n parcels.
func (in *intake) drop(n int) {
	if in.parcels = slices.Delete(in.parcels, 0, n); len(in.parcels) == 0 {
		in.parcels = nil
	}
}

func (in *intake) progress() (all []progress) {
	for i := range in.parcels {
		all = append(all, in.parcels[i].progress())
	}
	return all
}

// heeds reports whether the copy may be changed by that boot.
func (g *guest) heeds(boot uint64) bool { return g.asker == 0 || g.asker == boot }

func (s *Store) onParcel(now time.Duration, f *friend, d post.Datagram, fr frame) bool {
	g, class := &f.guest, d.Class
	if !g.heeds(f.boot) {
		g.owe(0, class) // it names the asker, so a boot that is alive asks again
		return true
	}
	sh := s.shelf(f.name)
	if s.failing {
		s.spoil(f.name, sh)
	}
	if s.failing || sh.place.boot == f.boot && sh.place.serial == fr.id {
		g.owe(g.writtenAt, class)
		return true
	}
	if sh.place.boot == f.boot && fr.id < sh.place.serial {
		return true
	}
	if g.parcelBoot != f.boot {
		g.intake = intake{parcelBoot: f.boot}
	}
	in := g.find(fr)
	if in == nil {
		return true
	}
	fresh := in.put(fr)
	if fresh {
		g.unreported, in.whole = g.unreported+1, nil
	}
	switch {
	case in.complete():
		if in.whole == nil {
			p, err := decodeParcel(slices.Concat(in.frames...))
			if err != nil {
				g.intake = intake{}
				return false
			}
			in.whole = &p
		}
		g.owe(0, class)
		s.takeParcels(now, f)
	case g.unreported >= framesPerAck:
		g.owe(0, class)
	case g.oweAt == 0 && (d.Hops > 1 || !fresh):
		g.oweAt, g.class = now+ackDelay, class
	}
	return true
}

// takeParcels applies the whole parcels that lead on from the copy's place. They share a sync, or a slow disk would
// take only one parcel in each.
func (s *Store) takeParcels(now time.Duration, f *friend) {
	g := &f.guest
	if s.failing || !g.heeds(g.parcelBoot) {
		g.intake = intake{} // an owner that is told no must not have its parcel written later
	}
	if g.writtenAt > s.durable {
		return
	}
	taken := 0
	for i, in := range g.parcels {
		if in.whole == nil || taken > 0 && in.whole.ends { // its sweep sees only what is durable
			continue
		}
		if sh := s.shelf(f.name); in.whole.from == sh.place {
			s.applyParcel(now, f, sh, *in.whole, place{mark{g.parcelBoot, in.whole.ticket}, in.id})
			taken = i + 1
		}
	}
	if taken > 0 {
		g.drop(taken)
		g.owe(g.writtenAt, g.class)
		s.stirred = true
	}
}
