package search

import (
	"math"
	"math/rand/v2"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// dice make every choice of a trial. A change to what they are asked changes what each seed stands for.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(wire.Mix(seed), wire.Mix(^seed)))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

// spread makes every order of magnitude between two bounds equally likely, since bugs live at all of them.
func (d dice) spread(least, most float64) float64 { return least * math.Pow(most/least, d.Float64()) }

func (d dice) count(least, most int) int { return int(d.spread(float64(least), float64(most+1))) }

func (d dice) duration(least, most time.Duration) time.Duration {
	return time.Duration(d.spread(float64(least), float64(most))).Round(100 * time.Microsecond)
}

// within is a time from 0 to span, each as likely as any other.
func (d dice) within(span time.Duration) time.Duration {
	return time.Duration(d.Float64() * float64(span)).Truncate(time.Millisecond)
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
