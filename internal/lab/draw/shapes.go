package draw

// A Join makes two nodes friends. Each shape joins the nodes below n into one piece.
type Join func(a, b int)

// Line joins each node to the next.
func Line(n int, join Join) {
	for v := 1; v < n; v++ {
		join(v-1, v)
	}
}

// Ring is a closed Line.
func Ring(n int, join Join) {
	Line(n, join)
	join(n-1, 0)
}

// Star joins all to the first.
func Star(n int, join Join) {
	for v := 1; v < n; v++ {
		join(0, v)
	}
}

// Grid fills rows of that width.
func Grid(n, width int, join Join) {
	for v := 1; v < n; v++ {
		if v%width > 0 {
			join(v-1, v)
		}
		if v >= width {
			join(v-width, v)
		}
	}
}

// Clique joins every two of the nodes from first on.
func Clique(first, n int, join Join) {
	for a := first; a < n; a++ {
		for b := first; b < a; b++ {
			join(b, a)
		}
	}
}

// Tree joins each node to any earlier one.
func (d Dice) Tree(n int, join Join) {
	for v := 1; v < n; v++ {
		join(d.IntN(v), v)
	}
}
