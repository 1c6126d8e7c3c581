package gen

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	fewestFriends = 6
	mostFriends   = 12
	neighbours    = 25  // a home picks its radio friends from this many nearest nodes
	blockKm       = 0.5 // and from its own block and the eight around it
	tries         = 1000
)

// A coast is a land under construction.
type coast struct {
	*land
	draw.Dice
	draw.Wiring
}

// newCoast lays a chain of towns along a shore. One small town in seven is outlying: it hangs on two radio bridges.
func newCoast(o Options, d draw.Dice) *land {
	c := &coast{land: &land{Scenario: &scenario.Scenario{}}, Dice: d}
	c.Wiring = draw.NewWiring(c.Scenario, o.Nodes, mostFriends)
	remote, nodes := o.Radios.sizes(o.Nodes, d), o.Nodes
	for _, size := range remote {
		nodes -= size
	}
	east, named := 0.0, map[string]int{}
	for _, size := range c.townSizes(nodes) {
		east = c.found(size, east, named)
	}
	c.chooseOutlying()
	c.joinTowns(!o.NoUplinks)
	c.foundRemotes(o.Radios, remote, east, named)
	for town := range c.people {
		c.wire(town)
	}
	return c.land
}

func (c *coast) townSizes(nodes int) []int {
	sizes := make([]int, townCount(nodes))
	totals := draw.NewOdds(len(sizes), func(int) float64 { return min(6, max(0.3, c.LogNormal(0, 0.8))) })
	floor := 0
	if nodes < 200 { // where the weights alone could leave a town of one
		floor = nodes / len(sizes) / 2
	}
	shared, given := float64(nodes-floor*len(sizes)), 0
	for town, total := range totals {
		upTo := int(math.Round(shared * total / totals[len(totals)-1]))
		sizes[town], given = floor+upTo-given, upTo
	}
	return sizes
}

// found adds a round town east of a point, and returns the point where the next may begin.
// Each hundred nodes of a town have a clinic and a shelter.
func (c *coast) found(size int, west float64, named map[string]int) (east float64) {
	const gapKm = 1.5
	town, radius := len(c.Towns), 0.09*math.Sqrt(float64(size))
	x := west + gapKm + radius
	y := 6 * math.Sin(x/25)
	var people, services []int
	for i := range size {
		role := "home"
		if people = append(people, len(c.Nodes)); i%100 < 2 {
			role, services = []string{"clinic", "shelter"}[i%100], append(services, len(c.Nodes))
		}
		named[role]++
		out := radius * math.Sqrt(c.Float64())
		sin, cos := math.Sincos(c.Between(0, 2*math.Pi))
		c.Nodes = append(c.Nodes, scenario.Node{Name: fmt.Sprintf("%s-%d", role, named[role]), Town: town,
			X: draw.Thousandths(x + out*cos), Y: draw.Thousandths(y + out*sin)})
	}
	c.Towns, c.people, c.services = append(c.Towns, townName(town)), append(c.people, people), append(c.services, services)
	return x + radius + gapKm
}

func (c *coast) chooseOutlying() {
	var small []int
	for town, people := range c.people {
		if float64(len(people)*len(c.people)) <= 1.2*float64(len(c.Nodes)) {
			small = append(small, town)
		}
	}
	c.outlying = make([]bool, len(c.people))
	for i := min(1, len(small)-1); i < len(small); i += 7 {
		c.outlying[small[i]] = true
	}
}

func (c *coast) delay(lowMs, highMs float64) time.Duration {
	return time.Duration(math.Round(10*c.Between(lowMs, highMs))) * 100 * time.Microsecond
}

func (c *coast) radio() scenario.Link {
	return scenario.Link{Kind: scenario.Radio, Delay: c.delay(4, 12), KbitPerS: draw.OneOf(c, 250, 250, 1000), Loss: draw.Thousandths(c.Between(0.005, 0.04))}
}

func (c *coast) fiber() scenario.Link {
	return scenario.Link{Kind: scenario.Fiber, Delay: c.delay(1, 3), KbitPerS: 20_000}
}

func (c *coast) uplink() scenario.Link {
	return scenario.Link{Kind: scenario.Uplink, Delay: c.delay(20, 45), KbitPerS: 2000, Loss: 0.005}
}

// span links two towns at random nodes. It gives up if tiny towns have run out of room.
func (c *coast) span(from, to int, l scenario.Link) {
	for i := 0; i < tries && !c.Befriend(draw.OneOf(c, c.people[from]...), draw.OneOf(c, c.people[to]...), l); i++ {
	}
}

func (c *coast) joinTowns(uplinks bool) {
	var mainland []int
	for town, outlying := range c.outlying {
		if !outlying {
			mainland = append(mainland, town)
		}
	}
	apart := func(a, b int) int { return max(a-b, b-a) }
	for town, outlying := range c.outlying {
		if outlying {
			nearest := slices.MinFunc(mainland, func(a, b int) int { return apart(a, town) - apart(b, town) })
			for _, rate := range []int{2000, 1000} {
				bridge := c.radio()
				bridge.KbitPerS = rate
				c.span(town, nearest, bridge)
			}
		}
	}
	for i, town := range mainland[1:] {
		for range c.Roll(4, 10) {
			c.span(mainland[i], town, c.radio())
		}
		for range draw.OneOf(c, 0, 1, 2, 2) {
			c.span(mainland[i], town, c.fiber())
		}
	}
	if !uplinks || len(mainland) < 2 {
		return
	}
	for _, town := range mainland {
		nearness := draw.NewOdds(len(mainland), func(i int) float64 {
			if mainland[i] == town {
				return 0
			}
			return 1 / float64(apart(mainland[i], town))
		})
		for range len(c.people[town]) / 40 {
			c.span(town, mainland[c.Index(nearness)], c.uplink())
		}
	}
}

// wire gives a town's services and a few homes fibres to anywhere in it, and everyone radios to nodes nearby.
func (c *coast) wire(town int) {
	people := c.people[town]
	blockOf := func(v int) [2]int {
		return [2]int{int(math.Floor(c.Nodes[v].X / blockKm)), int(math.Floor(c.Nodes[v].Y / blockKm))}
	}
	blocks := map[[2]int][]int{}
	for _, v := range people {
		blocks[blockOf(v)] = append(blocks[blockOf(v)], v)
		fibers := 0
		if slices.Contains(c.services[town], v) {
			fibers = 4
		} else if c.Chance(0.15) {
			fibers = 1
		}
		for range fibers {
			c.Befriend(v, draw.OneOf(c, people...), c.fiber())
		}
	}
	var near []int
	distance := make([]float64, len(people))
	for _, v := range c.Shuffled(people) {
		near = near[:0]
		for i := range 9 {
			near = append(near, blocks[[2]int{blockOf(v)[0] + i/3 - 1, blockOf(v)[1] + i%3 - 1}]...)
		}
		for _, u := range near {
			distance[u-people[0]] = math.Hypot(c.Nodes[u].X-c.Nodes[v].X, c.Nodes[u].Y-c.Nodes[v].Y)
		}
		slices.SortFunc(near, func(a, b int) int { return cmp.Compare(distance[a-people[0]], distance[b-people[0]]) })
		wanted := c.Roll(fewestFriends, 9)
		for _, u := range c.Shuffled(near[:min(len(near), neighbours)]) {
			if len(c.Friends[v]) < wanted {
				c.Befriend(v, u, c.radio())
			}
		}
		for i := 0; i < tries && len(c.Friends[v]) < fewestFriends; i++ {
			c.Befriend(v, draw.OneOf(c, people...), c.radio())
		}
	}
}
