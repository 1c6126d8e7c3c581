// Package fleet runs a scenario on real processes: one voltmesh a node, each with its own sockets and its data on a
// real disk, joined by the lab's UDP relay and driven through the public client. All but Doubts needs Linux.
package fleet
