package plot

import (
	"math"
	"slices"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"
)

// An Axis starts at zero, unless it is logarithmic. It ends at the round figures that just cover its values.
type Axis struct {
	Label   string
	Log     bool
	Reaches float64 // if set, a linear axis covers this too
	Never   float64 // if set, values from this up stand for something that did not happen, and get a tick past the scale
}

// Values beyond these are not figures of any run, and would overflow a scale.
const smallest, largest = 1e-12, 1e12

func (a Axis) shows(v float64) bool { return v <= largest && (v >= smallest || v >= 0 && !a.Log) }

// A scale places values between two pixels.
type scale struct {
	log       bool
	low, high float64
	from, to  float64
	ticks     []tick
	never     float64 // see Axis.Never
}

type tick struct {
	Pixel float64
	Label string
}

// neverBand is the share of an axis that lies between its scale and the tick for Axis.Never.
const neverBand = 0.12

func (a Axis) fit(values []float64, from, to float64) scale {
	if a.Never == 0 || slices.Max(values) < a.Never {
		return a.fitFigures(values, from, to)
	}
	figures := slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v >= a.Never })
	var s scale
	if len(figures) > 0 {
		s = a.fitFigures(figures, from, to-neverBand*(to-from))
	}
	s.never, s.ticks = a.Never, append(s.ticks, tick{to, "never"})
	return s
}

func (a Axis) fitFigures(values []float64, from, to float64) scale {
	marks := linearMarks(max(a.Reaches, slices.Max(values)))
	if a.Log {
		marks = logMarks(slices.Min(values), slices.Max(values))
	}
	s, printer := scale{log: a.Log, low: marks[0], high: marks[len(marks)-1], from: from, to: to}, message.NewPrinter(language.English)
	for _, v := range marks {
		s.ticks = append(s.ticks, tick{s.pixel(v), printer.Sprint(number.Decimal(v, number.MaxFractionDigits(6)))})
	}
	return s
}

func (s scale) pixel(v float64) float64 {
	if s.never > 0 && v >= s.never {
		return s.ticks[len(s.ticks)-1].Pixel
	}
	share := v / s.high
	if s.log {
		share = math.Log(v/s.low) / math.Log(s.high/s.low)
	}
	return tenths(s.from + share*(s.to-s.from))
}

// round is the i-th figure of ... 0.5, 1, 2, 5, 10 ..., counted from 1.
func round(i int) float64 {
	decade := int(math.Floor(float64(i) / 3))
	return [...]float64{1, 2, 5}[i-3*decade] * math.Pow10(decade)
}

// roundAbove is the index of the first round figure that is at least v.
func roundAbove(v float64) int {
	i := 3 * int(math.Floor(math.Log10(v)))
	for round(i) < v {
		i++
	}
	return i
}

func linearMarks(most float64) []float64 {
	const mostSteps = 7
	if most < smallest {
		most = 1
	}
	step, marks := round(roundAbove(most/mostSteps)), []float64{0}
	for marks[len(marks)-1] < most {
		marks = append(marks, step*float64(len(marks)))
	}
	return marks
}

func logMarks(least, most float64) (marks []float64) {
	const mostSteps = 9
	first, last, stride := roundAbove(least), roundAbove(most), 1
	if round(first) > least || first == last {
		first--
	}
	if last-first > mostSteps { // whole decades only
		first, stride = 3*int(math.Floor(float64(first)/3)), 3
	}
	for i := first; i < last+stride; i += stride {
		marks = append(marks, round(i))
	}
	return marks
}
