package gen

import (
	"math"
	"math/rand/v2"
	"sort"
)

// dice draw from the distributions that scenarios are made of.
type dice struct{ *rand.Rand }

func (d dice) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// roll draws a whole number from low to high, both included.
func (d dice) roll(low, high int) int { return low + d.IntN(high-low+1) }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) logNormal(mean, deviation float64) float64 {
	return math.Exp(mean + deviation*d.NormFloat64())
}

func (d dice) oneOf(values ...int) int { return values[d.IntN(len(values))] }

func (d dice) shuffled(values []int) []int {
	mixed := d.Perm(len(values))
	for i, place := range mixed {
		mixed[i] = values[place]
	}
	return mixed
}

// odds are running totals of weights.
type odds []float64

func newOdds(n int, weight func(i int) float64) odds {
	totals, sum := make(odds, n), 0.0
	for i := range totals {
		sum += weight(i)
		totals[i] = sum
	}
	return totals
}

func zipf(n int) odds { return newOdds(n, func(rank int) float64 { return 1 / float64(rank+1) }) }

// draw picks an index in proportion to its weight.
func (d dice) draw(o odds) int {
	at := d.Float64() * o[len(o)-1]
	return sort.Search(len(o)-1, func(i int) bool { return o[i] > at })
}
