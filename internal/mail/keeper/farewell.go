package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// A former friend is told so many times that it is one, at gaps that double from the first.
const (
	farewells        = 7
	firstFarewellGap = 500 * time.Millisecond
)

// A farewell has a former friend ask again. Its link is gone, so it would otherwise go on counting on its copies.
type farewell struct {
	to   identity.Name
	at   time.Duration
	sent int
}

// IsFarewell reports whether the frame says, unasked, that its sender has dropped this node. It may be old.
func (f *Frame) IsFarewell() bool { return f.Kind == Stranger && f.Question == 0 }

// HearFarewell has a shelf lapse, as its owner goes on without it. One that is still a friend asks again, which ends that.
func (k *Keeper) HearFarewell(from identity.Name) {
	if s := k.shelf(from); s != nil && s.end > 0 && !s.removed && (s.session == nil || !s.session.behind) {
		s.left, s.session, k.due = true, nil, 0
	}
}

func (k *Keeper) endFarewell(to identity.Name) {
	k.farewells = slices.DeleteFunc(k.farewells, func(f farewell) bool { return f.to == to })
}

func (k *Keeper) sendFarewells(now time.Duration) (next time.Duration) {
	next = wire.Never
	k.farewells = slices.DeleteFunc(k.farewells, func(f farewell) bool { return f.sent == farewells })
	for i := range k.farewells {
		f := &k.farewells[i]
		if now >= f.at {
			k.office.Send(now, f.to, post.Upkeep, (&Frame{Kind: Stranger}).Encode())
			f.at, f.sent = now+firstFarewellGap<<f.sent, f.sent+1
		}
		next = min(next, f.at)
	}
	return next
}
