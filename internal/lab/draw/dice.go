// Package draw holds what every generator of scenarios is made of: dice, the shapes of graphs, and their wiring.
// Tests pin seeds, so no function here may change what it asks of its dice, or what it makes of their answers.
package draw

import (
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Dice draw from the distributions that scenarios are made of.
type Dice struct{ *rand.Rand }

// New returns one of a seed's independent streams.
func New(seed, stream uint64) Dice { return Dice{rand.New(rand.NewPCG(seed, stream))} }

// Chance is true with that probability.
func (d Dice) Chance(p float64) bool { return d.Float64() < p }

// Between is uniform.
func (d Dice) Between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// Roll is a uniform whole number, with both bounds included.
func (d Dice) Roll(low, high int) int { return low + d.IntN(high-low+1) }

// During is a uniform time, in whole milliseconds.
func (d Dice) During(low, high time.Duration) time.Duration {
	return time.Duration(d.Between(float64(low), float64(high))).Truncate(time.Millisecond)
}

// Within is During from 0.
func (d Dice) Within(span time.Duration) time.Duration { return d.During(0, span) }

// Scaled gives each doubling between the bounds the same chance, since bugs live at all of them.
func (d Dice) Scaled(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// Count is a Scaled whole number, with both bounds included.
func (d Dice) Count(low, high int) int { return int(d.Scaled(float64(low), float64(high+1))) }

// Duration is Scaled, in tenths of a millisecond.
func (d Dice) Duration(low, high time.Duration) time.Duration {
	return time.Duration(d.Scaled(float64(low), float64(high))).Round(100 * time.Microsecond)
}

// LogNormal takes the mean and the deviation of the logarithm.
func (d Dice) LogNormal(mean, deviation float64) float64 {
	return math.Exp(mean + deviation*d.NormFloat64())
}

// OneOf gives each value the same chance.
func OneOf[T any](d interface{ IntN(int) int }, values ...T) T { return values[d.IntN(len(values))] }

// Shuffled returns a copy in random order.
func (d Dice) Shuffled(values []int) []int {
	mixed := d.Perm(len(values))
	for i, place := range mixed {
		mixed[i] = values[place]
	}
	return mixed
}

// Arrivals yields the times of a Poisson stream, in whole milliseconds.
func (d Dice) Arrivals(perSecond float64, span time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		at := d.ExpFloat64() / perSecond
		for at < span.Seconds() && yield(time.Duration(at*1000)*time.Millisecond) {
			at += d.ExpFloat64() / perSecond
		}
	}
}

// Odds are running totals of weights.
type Odds []float64

// NewOdds weighs each index below n.
func NewOdds(n int, weight func(i int) float64) Odds {
	totals, sum := make(Odds, n), 0.0
	for i := range totals {
		sum += weight(i)
		totals[i] = sum
	}
	return totals
}

// Zipf weighs each index by one over its rank.
func Zipf(n int) Odds { return NewOdds(n, func(i int) float64 { return 1 / float64(i+1) }) }

// Index picks one in proportion to its weight.
func (d Dice) Index(o Odds) int {
	at := d.Float64() * o[len(o)-1]
	return sort.Search(len(o)-1, func(i int) bool { return o[i] > at })
}
