package field

const (
	// DeadBand is how far a voltage may move before it is told again.
	DeadBand = Neper

	// A far landmark's band is this share of its distance, up to the widest. An error in proportion lengthens no path by much.
	bandShare  = 24
	widestBand = 2 * Neper

	// A new field is solved from below, so all that the dead band hides has the same sign, and adds up along a path.
	// A small network can afford to tell it to within a finer band, for its first ticks at a node.
	fineBand  = Neper / 4
	fineTicks = 3
	fewFields = 100
)

// band is the dead band of one field at this node.
func (w *row) band() Level {
	switch {
	case w.young > 0:
		return fineBand
	case w.id.Landmark() && !w.regional():
		return min(max(DeadBand, (Top-w.plain())/bandShare), widestBand)
	}
	return DeadBand
}
