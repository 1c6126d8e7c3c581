// Package settle decides which nodes of a starting network still hold it up.
package settle

// A View is what one node says of itself, and where it is.
type View struct {
	Piece     int    // the same for all nodes that working links join
	Alone     bool   // no other node is in that piece
	Settled   bool   // by its own word
	Filling   bool   // it is a landmark that is still copying records
	CaughtUp  bool   // its mail has
	Landmarks uint64 // the digest of those that it knows, or 0 if very thin links keep most from it
}

// Ready reports whether the node has done its own part. One that is alone only has to be ready for mail.
func (v View) Ready() bool { return v.Settled || v.Alone && v.CaughtUp }

// inStub reports whether the node has settled without hearing all landmarks.
func (v View) inStub() bool { return v.Settled && v.Landmarks == 0 }

// Laggards returns the places of the views that are not ready, or that know other landmarks than most of those
// that are ready in their piece. The network has settled when there are none.
func Laggards(views []View) (laggards []int) {
	type ballot struct {
		piece     int
		landmarks uint64
	}
	votes, commonest := map[ballot]int{}, map[int]ballot{}
	for _, v := range views {
		if b := (ballot{v.Piece, v.Landmarks}); v.Ready() && !v.inStub() {
			if votes[b]++; votes[b] >= votes[commonest[v.Piece]] {
				commonest[v.Piece] = b
			}
		}
	}
	for i, v := range views {
		if !v.Ready() || v.Landmarks != commonest[v.Piece].landmarks && !v.inStub() {
			laggards = append(laggards, i)
		}
	}
	return laggards
}
