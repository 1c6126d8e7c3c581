package page

import (
	"cmp"
	"fmt"
	"image"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"gonum.org/v1/gonum/spatial/r2"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A map's size in pixels, and the most that it shows. These bound the page's size.
const (
	mapWidth, lowestMap, tallestMap, margin = 1100, 240, 460, 28
	mostLinks, mostDots, namedLinks         = 12_000, 6_000, 10
)

// In a map of more nodes than this, single links can't be told apart.
const crowd = 1500

// A drawing is one map. Its strings are the data of SVG paths.
type drawing struct {
	Title         string
	Width, Height int
	Strokes       []stroke // the lightest load first
	Cut           string
	Nodes, Down   string
	Dot, DownDot  float64 // diameters
	Crowded       bool    // so that the nodes go behind the links
	Labels        []label
	Busiest       []namedLink
	LeftOut       int // links
}

type stroke struct {
	Colour, Path string
	Width        float64
}

type label struct {
	image.Point
	Text string
}

type namedLink struct{ Path, Text string }

// A view fits some of a coast's nodes into a map, with north at the top. It shows all that fall in its frame.
type view struct {
	*coast
	nodes  []int
	shown  []bool
	centre r2.Vec
	scale  r2.Vec
	height int
}

func (c *coast) view(nodes []int) view {
	v := view{coast: c, shown: make([]bool, len(c.Nodes))}
	low, high := r2.Vec{X: math.Inf(1), Y: math.Inf(1)}, r2.Vec{X: math.Inf(-1), Y: math.Inf(-1)}
	for _, node := range nodes {
		p := c.at[node]
		low, high = r2.Vec{X: min(low.X, p.X), Y: min(low.Y, p.Y)}, r2.Vec{X: max(high.X, p.X), Y: max(high.Y, p.Y)}
	}
	const leastSpan = 1e-6
	size := r2.Sub(high, low)
	v.centre = r2.Add(low, r2.Scale(0.5, size))
	v.scale = r2.Vec{X: (mapWidth - 2*margin) / max(size.X, leastSpan), Y: (tallestMap - 2*margin) / max(size.Y, leastSpan)}
	if even := min(v.scale.X, v.scale.Y); c.placed { // a layout may be stretched, but not real ground
		v.scale = r2.Vec{X: even, Y: even}
	}
	v.height = max(lowestMap, int(math.Round(size.Y*v.scale.Y))+2*margin)
	for node := range c.Nodes {
		if v.shown[node] = v.pixel(node).In(image.Rect(0, 0, mapWidth, v.height)); v.shown[node] {
			v.nodes = append(v.nodes, node)
		}
	}
	return v
}

func (v view) pixel(node int) image.Point {
	p := r2.Sub(v.at[node], v.centre)
	return image.Pt(mapWidth/2+int(math.Round(p.X*v.scale.X)), v.height/2-int(math.Round(p.Y*v.scale.Y)))
}

func (c *coast) draw(title string, nodes []int) drawing {
	v := c.view(nodes)
	d := drawing{Title: title, Width: mapWidth, Height: v.height, Crowded: len(v.nodes) > crowd}
	if c.placed {
		d.Labels = v.labels()
	}
	d.Dot = max(1.5, min(6, math.Round(80/math.Sqrt(float64(len(v.nodes))))))
	d.DownDot = 2*d.Dot + 1
	d.Nodes, d.Down = v.dots(false), v.dots(true)
	v.drawLinks(&d)
	return d
}

// drawLinks draws the busiest of the links that fall on the same pixels, and drops the idlest if there are too many.
func (v view) drawLinks(d *drawing) {
	byLoad, drawn := make([]strings.Builder, len(loads)), map[string]bool{}
	var cut strings.Builder
	for _, link := range v.byUse {
		l := v.Links[link]
		if !v.shown[l.A] && !v.shown[l.B] {
			continue
		}
		if len(drawn) == mostLinks {
			d.LeftOut++
			continue
		}
		path := v.path(l)
		if drawn[path] {
			continue
		}
		drawn[path] = true
		if byLoad[v.load(link)].WriteString(path); v.cut[link] {
			cut.WriteString(path)
		}
		if len(d.Busiest) < namedLinks {
			text := fmt.Sprintf("%s and %s: %.1f%% of %d kbit/s", v.Nodes[l.A].Name, v.Nodes[l.B].Name, 100*v.use[link], l.KbitPerS)
			d.Busiest = append(d.Busiest, namedLink{path, text})
		}
	}
	for i, l := range loads {
		d.Strokes = append(d.Strokes, stroke{l.Colour, byLoad[i].String(), l.Width})
	}
	d.Cut = cut.String()
}

// path bends an uplink, which would otherwise hide the towns that it passes.
func (v view) path(l scenario.Link) string {
	from, to := v.pixel(l.A), v.pixel(l.B)
	if cmp.Or(from.X-to.X, from.Y-to.Y) > 0 {
		from, to = to, from
	}
	way := to.Sub(from)
	if l.Kind == scenario.Uplink {
		room := 2*min(from.Y, to.Y) - margin
		return fmt.Sprintf("M%d %dq%d %d %d %d", from.X, from.Y, way.X/2, way.Y/2-max(0, room*min(way.X, mapWidth)/mapWidth), way.X, way.Y)
	}
	return fmt.Sprintf("M%d %dl%d %d", from.X, from.Y, way.X, way.Y)
}

// dots is a stroke of no length for each pixel that has a node which went down, or one which did not.
// If they are too many, it takes an even sample.
func (v view) dots(down bool) string {
	var pixels []image.Point
	seen := map[image.Point]bool{}
	for _, node := range v.nodes {
		if p := v.pixel(node); v.down[node] == down && !seen[p] {
			seen[p], pixels = true, append(pixels, p)
		}
	}
	var path strings.Builder
	for few := range slices.Chunk(pixels, 1+len(pixels)/mostDots) {
		fmt.Fprintf(&path, "M%d %dh0", few[0].X, few[0].Y)
	}
	return path.String()
}

// labels names the towns below their nodes, the largest first, where there is room.
func (v view) labels() (labels []label) {
	const letterWidth, lineHeight = 8, 16
	type town struct {
		name               string
		nodes, sumX, south int
	}
	towns := make([]town, len(v.Towns))
	for _, node := range v.nodes {
		i, p := v.Nodes[node].Town, v.pixel(node)
		towns[i] = town{v.Towns[i], towns[i].nodes + 1, towns[i].sumX + p.X, max(towns[i].south, p.Y)}
	}
	slices.SortStableFunc(towns, func(a, b town) int { return b.nodes - a.nodes })
	var taken []image.Rectangle
	for _, t := range towns {
		if t.nodes == 0 || t.name == "" {
			continue
		}
		half := (utf8.RuneCountInString(t.name) + 1) * letterWidth / 2
		at := image.Pt(max(half, min(t.sumX/t.nodes, mapWidth-half)), t.south+lineHeight+2)
		if box := image.Rect(at.X-half, at.Y-lineHeight, at.X+half, at.Y); !slices.ContainsFunc(taken, box.Overlaps) {
			labels, taken = append(labels, label{at, t.name}), append(taken, box)
		}
	}
	return labels
}
