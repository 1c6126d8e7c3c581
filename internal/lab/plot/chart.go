// Package plot draws reports and histories as small SVG line charts.
package plot

import (
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

// A Chart is some lines on two axes.
type Chart struct {
	Title   string
	X, Y    Axis
	Lines   []Line
	Shades  []Shade
	Shading string // what the legend calls the shades
}

// A Shade tints the background between two values of X. Its Depth is from 0 to 1.
type Shade struct{ From, To, Depth float64 }

// A Line joins its points in order. Lines of one Group share a colour.
type Line struct {
	Name   string
	Group  int
	Dashed bool
	Dotted bool // each point has a dot
	Points []Point
}

// A Point is left out if an axis cannot show it.
type Point struct{ X, Y float64 }

// The picture, in pixels. The legend is to the right of the frame.
const left, right, top, bottom, legendGap = 64, 560, 40, 320, 20

// These colours stay apart for readers who confuse red and green.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#555555"}

//go:embed chart.svg
var svgText string

var svg = template.Must(template.New("chart").Parse(svgText))

// A stroke is a line in pixels.
type stroke struct {
	Line
	Colour, Path string
	LegendY      int
}

// Write draws the chart.
func (c Chart) Write(w io.Writer) error {
	var xs, ys []float64
	strokes := make([]stroke, len(c.Lines))
	for i, l := range c.Lines {
		strokes[i] = stroke{Line: l, Colour: colours[l.Group%len(colours)], LegendY: top + 8 + legendGap*i}
		strokes[i].Points = nil
		for _, p := range l.Points {
			if c.X.shows(p.X) && c.Y.shows(p.Y) {
				xs, ys, strokes[i].Points = append(xs, p.X), append(ys, p.Y), append(strokes[i].Points, p)
			}
		}
	}
	if len(xs) == 0 {
		return errors.New("there is nothing to plot")
	}
	x, y := c.X.fit(xs, left, right), c.Y.fit(ys, bottom, top)
	for i := range strokes {
		var path strings.Builder
		for j, p := range strokes[i].Points {
			strokes[i].Points[j] = Point{x.pixel(p.X), y.pixel(p.Y)}
			fmt.Fprintf(&path, "%g,%g ", x.pixel(p.X), y.pixel(p.Y))
		}
		strokes[i].Path = path.String()
	}
	var shades []Shade
	for _, s := range c.Shades {
		shades = append(shades, Shade{x.pixel(s.From), x.pixel(s.To), max(0.1, tenths(s.Depth))})
	}
	return svg.Execute(w, map[string]any{"Chart": c, "XTicks": x.ticks, "YTicks": y.ticks, "Strokes": strokes,
		"Shades": shades, "ShadingY": top + 8 + legendGap*len(strokes)})
}

func tenths(v float64) float64 { return math.Round(10*v) / 10 }
