package relay

import "slices"

// shareTurns is how many bodies Shares routes in thought. Each share is right to within one of them.
const shareTurns = 200

// Shares returns, by slot, the part of the bodies for an address that each link would take now. It asks the router
// itself, and then puts back all that this changed.
func (r *Relay) Shares(to Address) []float64 {
	ports, forwarded, topShareSum := slices.Clone(r.ports), r.Forwarded, r.TopShareSum
	for i := range r.ports {
		r.ports[i].credit = 0
	}
	shares, payload := make([]float64, len(ports)), []byte{0}
	for range shareTurns {
		if slot := r.nextHop(&Packet{Kind: Body, To: to, Payload: payload}); slot >= 0 {
			shares[slot]++
		}
	}
	for i := range ports {
		r.ports[i].credit, shares[i] = ports[i].credit, shares[i]/shareTurns
	}
	r.Forwarded, r.TopShareSum = forwarded, topShareSum
	return shares
}
