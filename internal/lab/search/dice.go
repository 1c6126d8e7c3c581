package search

import (
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/wire"
)

// dice make every choice of a trial. A change to what they are asked changes what each seed stands for.
type dice struct{ draw.Dice }

func newDice(seed uint64) dice { return dice{draw.New(wire.Mix(seed), wire.Mix(^seed))} }
