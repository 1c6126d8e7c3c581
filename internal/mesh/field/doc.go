// Package field solves one node's part of a leaky resistor network, for every field that reaches the node.
//
// Each link is a cable that conducts between its ends and leaks to ground. Each field has one sink, held at a fixed
// voltage. Every other node applies Kirchhoff's current law to what its friends last said, and tells them when
// its own voltage has moved. Because of the leak, a solved node is always below some friend, so the current
// leads from anywhere to the sink.
//
// An advert tells a friend one field's [Level], and with it:
//
//   - the epoch, which the sink raises to renew a field that others have withdrawn (epoch.go);
//   - the sag, which is the part of the fall that prices have caused (sag.go);
//   - the [Limit], which says how little the way to the sink can carry (limit.go);
//   - for a landmark the transit, which is the time that a short packet needs to get there (transit.go);
//   - for a landmark a label, if its field has crossed a very thin link (label.go, gate.go, region.go), or else a mark (mark.go).
package field
