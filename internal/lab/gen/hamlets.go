package gen

import (
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// The shapes in which a fifth of a coast can lie behind slow radios. Each such place also has a fibre to the mainland.
const (
	Hamlets = "hamlets" // of 15 to 40 homes, each with one radio to the mainland
	Town    = "town"    // one large town, with two
	Series  = "series"  // pairs of hamlets, where the radio of one leads to the other
)

// FibresFail is when the places behind radios lose their fibres, for good.
const FibresFail = 20 * time.Second

const (
	leastHamlet, largestHamlet = 15, 40
	leastWithRadios            = 200 // nodes, of which a fifth make two hamlets
	correspondents             = 3   // on the mainland, for each home behind a radio
	textDeadline               = 30 * time.Minute
)

// Radios put a part of a coast behind slow radios. Its only mail to and from other places is texts of 20 to 200 bytes.
type Radios struct {
	Shape    string // or empty for none
	KbitPerS float64
	Loss     float64
	Texts    float64          // a minute each way, for each hamlet, pair of hamlets or town
	Medium   *scenario.Medium // what each radio is like if they are half duplex, or nil
}

func (r Radios) validate(nodes int) error {
	switch {
	case r.Shape == "":
	case !slices.Contains([]string{Hamlets, Town, Series}, r.Shape):
		return fmt.Errorf("the shape %.40q is not one of %s, %s, %s", r.Shape, Hamlets, Town, Series)
	case nodes < leastWithRadios:
		return fmt.Errorf("a coast with places behind radios has at least %d nodes, not %d", leastWithRadios, nodes)
	case !(r.KbitPerS > 0 && r.KbitPerS < scenario.ThinKbitPerS) || r.Medium == nil && r.KbitPerS != math.Trunc(r.KbitPerS):
		return fmt.Errorf("a slow radio has under %d kbit/s, and a whole number of them unless it is half duplex", scenario.ThinKbitPerS)
	case !(r.Loss >= 0 && r.Loss <= 1 && r.Texts >= 0 && r.Texts <= 1000):
		return fmt.Errorf("a radio's loss is from 0 to 1, and it is offered up to 1,000 texts a minute")
	}
	return nil
}

// A remote is the towns behind the same radios: one, or two in series with the nearer first.
type remote struct {
	towns  []int
	fibres []int // links
}

// sizes gives those of the towns behind radios.
func (r Radios) sizes(nodes int, d draw.Dice) (sizes []int) {
	left := nodes / 5
	switch r.Shape {
	case "":
		return nil
	case Town:
		return []int{left}
	}
	for left >= leastHamlet || r.Shape == Series && len(sizes)%2 == 1 {
		sizes = append(sizes, d.Roll(leastHamlet, max(leastHamlet, min(left, largestHamlet))))
		left -= sizes[len(sizes)-1]
	}
	return sizes
}

// foundRemotes adds towns of those sizes, east of a point, and links them to the mainland.
func (c *coast) foundRemotes(r Radios, sizes []int, east float64, named map[string]int) {
	var mainland []int
	for town, outlying := range c.outlying {
		if !outlying {
			mainland = append(mainland, town)
		}
	}
	for i, size := range sizes {
		town, parent := len(c.Towns), draw.OneOf(c, mainland...)
		east, c.outlying = c.found(size, east, named), append(c.outlying, true)
		radioTo := parent
		if r.Shape == Series && i%2 == 1 {
			radioTo = town - 1
		} else {
			c.remotes = append(c.remotes, remote{})
		}
		c.span(town, parent, c.fiber())
		own := &c.remotes[len(c.remotes)-1]
		own.towns, own.fibres = append(own.towns, town), append(own.fibres, len(c.Links)-1)
		if c.slowRadio(r, town, radioTo); r.Shape == Town {
			c.slowRadio(r, town, radioTo)
		}
	}
}

func (c *coast) slowRadio(r Radios, from, to int) {
	c.span(from, to, scenario.Link{Kind: scenario.Radio, Delay: c.delay(30, 120), KbitPerS: int(math.Ceil(r.KbitPerS)), Loss: r.Loss})
	if r.Medium != nil {
		m := *r.Medium
		m.Label = fmt.Sprint("radio-", len(c.Media)+1)
		c.Share(m, []int{len(c.Links) - 1})
	}
}

// isolate replaces the remotes' mail to and from other places with texts, and cuts their fibres.
func (l *land) isolate(o Options, d draw.Dice) {
	if len(l.remotes) == 0 {
		return
	}
	firstRemote := l.remotes[0].towns[0]
	mainland := l.people[firstRemote][0] // as many nodes come before the first remote one
	l.Traffic = slices.DeleteFunc(l.Traffic, func(r scenario.Row) bool {
		return max(r.From, r.To) >= mainland && l.Nodes[r.From].Town != l.Nodes[r.To].Town
	})
	var cuts []scenario.Fault
	fails := map[int]bool{}
	for _, r := range l.remotes {
		var pairs [][2]int
		for i, town := range r.towns {
			cuts, fails[r.fibres[i]] = append(cuts, scenario.Fault{At: FibresFail, Action: scenario.Cut, Target: r.fibres[i]}), true
			for _, home := range l.people[town] {
				for range correspondents {
					pairs = append(pairs, [2]int{home, d.IntN(mainland)})
				}
			}
		}
		for way := range 2 {
			for at := range d.Arrivals(o.Radios.Texts/60, o.span()) {
				p := draw.OneOf(d, pairs...)
				l.Traffic = append(l.Traffic, scenario.Row{At: at, From: p[way], To: p[1-way], Bytes: d.Roll(20, 200), Deadline: textDeadline})
			}
		}
	}
	l.Faults = append(slices.DeleteFunc(l.Faults, func(f scenario.Fault) bool { return f.Action.OnLink() && fails[f.Target] }), cuts...)
	scenario.SortRows(l.Traffic)
	scenario.SortFaults(l.Faults)
}
