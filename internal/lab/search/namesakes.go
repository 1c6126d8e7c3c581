package search

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
)

// enrolNamesake gives a wiped node the name of another, and restarts some nodes while they find that out. Both homes must then
// be warned, and only the second's friends may have mail with it. It reports whether any two nodes are far enough apart for that.
func (o *office) enrolNamesake() bool {
	net, names, edges := o.net, o.net.Names(), o.Played.Edges()
	second := o.dice.IntN(len(names))
	near := []int{second}
	for _, e := range edges[second] {
		near = append(near, e.Friend)
	}
	others := slices.DeleteFunc(o.dice.Perm(len(names)), func(v int) bool { return slices.Contains(near, v) })
	i := slices.IndexFunc(others, func(v int) bool { // no node has two cards with one name
		return !slices.ContainsFunc(edges[v], func(e scenario.Edge) bool { return slices.Contains(near, e.Friend) })
	})
	if i < 0 {
		return false
	}
	name, namesake := names[others[i]], names[second]
	for _, v := range near {
		net.Kill(names[v])
	}
	net.Wipe(namesake)
	net.EnrolAgain(namesake, name)
	for _, v := range near {
		net.Start(names[v])
	}
	for range o.dice.Count(1, 6) - 1 {
		struck := draw.OneOf(o.dice, name, namesake, draw.OneOf(o.dice, names...))
		net.Run(o.dice.Duration(ms, 10*time.Second))
		net.CutPower(struck)
		net.Run(o.dice.Duration(ms, 20*time.Second))
		net.Start(struck)
	}
	net.Run(calm)
	for _, home := range []identity.Name{name, namesake} {
		if !slices.Contains(net.Node(home).Status().Conflicts, name) {
			o.found(report.Wrong, "namesake", fmt.Sprintf("%s has the name %s, and %s is not warned", namesake, name, home))
		}
	}
	for _, v := range others {
		net.Send(names[v], mail.Offer{To: name, Body: []byte("for the first home"), Deadline: time.Hour})
	}
	if net.Run(calm); net.Node(namesake).Status().Mail.Received > 0 {
		o.found(report.Wrong, "wrong_hands", fmt.Sprintf("%s has mail for %s from a node that is not its friend", namesake, name))
	}
	return true
}
