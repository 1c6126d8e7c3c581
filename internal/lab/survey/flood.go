package survey

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// A flood's rows are told from the others by their deadline.
	floodDeadline = time.Hour + time.Second
	// These bound what a flood at a wide cut costs to play.
	mostFloodRows  = 20_000
	mostFloodBytes = 30 << 20
)

func ordinary(r scenario.Row) bool { return r.Deadline != floodDeadline }

// floods choose the two sides of a cut, and say whether the mail goes into the first.
var floods = map[string]func(l *land, d draw.Dice) (inside, outside []int, inward bool){
	"exodus": func(l *land, d draw.Dice) ([]int, []int, bool) { return l.aTown(d, false) },
	"influx": func(l *land, d draw.Dice) ([]int, []int, bool) { return l.aTown(d, true) },
	"crowd":  func(l *land, d draw.Dice) ([]int, []int, bool) { return l.aName(d, int(d.Scaled(10, 300))) },
	"stream": func(l *land, d draw.Dice) ([]int, []int, bool) { return l.aName(d, 1) },
}

func (l *land) aTown(d draw.Dice, inward bool) (inside, outside []int, _ bool) {
	town := d.IntN(len(l.Towns))
	return l.people[town], slices.Concat(slices.Concat(l.people[:town]...), slices.Concat(l.people[town+1:]...)), inward
}

func (l *land) aName(d draw.Dice, writers int) (inside, outside []int, inward bool) {
	order := d.Perm(len(l.Nodes))
	return order[:1], order[1:min(len(order), 1+writers)], true
}

// addFlood offers a cut two to ten times what its links can carry, within those bounds, for 10 to 40 s of the weather.
func (l *land) addFlood(d draw.Dice) {
	if l.plan.Flood == "" {
		return
	}
	inside, outside, inward := floods[l.plan.Flood](l, d)
	bytesPerSecond := 0.0
	for _, link := range l.Links {
		if slices.Contains(inside, link.A) != slices.Contains(inside, link.B) {
			bytesPerSecond += float64(link.KbitPerS) * 1000 / 8
		}
	}
	from, to := inside, outside
	if inward {
		from, to = outside, inside
	}
	length, size := d.During(10*time.Second, 40*time.Second), draw.OneOf(d, 200, 800, 800, 16_000)
	start := d.During(weatherFrom, weatherUntil-length)
	bytes := min(d.Scaled(2, 10)*bytesPerSecond*length.Seconds(), mostFloodBytes)
	for range min(int(bytes)/size, mostFloodRows) {
		l.Traffic = append(l.Traffic, scenario.Row{At: d.During(start, start+length), From: draw.OneOf(d, from...), To: draw.OneOf(d, to...), Bytes: size, Deadline: floodDeadline})
	}
	scenario.SortRows(l.Traffic)
}
