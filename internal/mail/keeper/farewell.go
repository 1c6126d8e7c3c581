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
