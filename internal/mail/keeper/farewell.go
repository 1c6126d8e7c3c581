package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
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
	to      identity.Name
	at      time.Duration
	sent    int
	retired mark.Mark // see Keeper.Retire
}

// IsFarewell reports whether the frame says, unasked, that its sender has dropped this node. It may be old.
func (f *Frame) IsFarewell() bool { return f.Kind == Stranger && f.Question == 0 }

// Retire tells a former friend that others have had all of this node's log since a mark. The first word waits for them to hear that.
func (k *Keeper) Retire(now time.Duration, name identity.Name, at mark.Mark) {
	k.farewells, k.due = append(k.farewells, farewell{to: name, at: now + 4*firstFarewellGap, retired: at}), 0
}

// HearFarewell notes that an owner goes on without its shelf. One on an earlier release does not say whether it has other
// copies. One that is a friend again asks again, which ends that.
func (k *Keeper) HearFarewell(from identity.Name, f *Frame) {
	s := k.shelf(from)
	if s != nil && s.end > 0 && (s.label.Highest.Less(f.Erased) || s.label.format == 0) && (s.session == nil || !s.session.behind) {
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
			k.office.Send(now, f.to, post.Upkeep, (&Frame{Kind: Stranger, Erased: f.retired}).Encode())
			f.at, f.sent = now+firstFarewellGap<<f.sent, f.sent+1
		}
		next = min(next, f.at)
	}
	return next
}
