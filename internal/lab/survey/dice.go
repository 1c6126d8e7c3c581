package survey

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

type dice struct{ *rand.Rand }

// Each part of a seed has its own stream, so that a seed keeps its character at another size.
const (
	planStream = iota + 1
	graphStream
	trafficStream
	weatherStream
	floodStream
	restartStream
	mediaStream
)

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// scaled gives each doubling between the two the same chance.
func (d dice) scaled(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// during draws a whole number of milliseconds.
func (d dice) during(low, high time.Duration) time.Duration {
	return time.Duration(d.between(float64(low), float64(high))).Truncate(time.Millisecond)
}

func oneOf[T any](d dice, values ...T) T { return values[d.IntN(len(values))] }

// weighted returns a way to draw an index below n in proportion to its weight.
func (d dice) weighted(n int, weight func(i int) float64) func() int {
	totals, sum := make([]float64, n), 0.0
	for i := range totals {
		sum += weight(i)
		totals[i] = sum
	}
	return func() int { return sort.SearchFloat64s(totals, d.Float64()*sum) }
}
