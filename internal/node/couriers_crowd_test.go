package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func TestAShelterBringsTheMailOfManyHomesAtOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const side, each = 5, 3
	links, homes := append(grid(side), cable("clinic", nth(side*side-1), ms, 1000), cable("clinic", nth(side-1), ms, 1000)), labels("home", 1, 100)
	for i, home := range homes {
		links = append(links, cable(identity.Name(home), nth(i%(side*side)), 2*ms, 250))
	}
	w := &towns{Network: settled(t, 1, links...), t: t}
	for _, name := range w.Names() {
		w.SetCouriers(name, mail.CourierSettings{Always: true, Named: []identity.Name{"n0"}})
	}
	w.SetCouriers("n0", mail.CourierSettings{CarryFor: mail.Everyone})
	w.CutPower("clinic")
	for i := range each {
		w.each(func(home identity.Name) { w.Send(home, labelled("clinic", fmt.Sprint(i), 200)) }, homes...)
	}
	w.Run(handOver)
	w.each(w.CutPower, homes...)
	w.Run(5 * time.Minute)
	w.Start("clinic")
	w.Run(resumption)
	got := map[identity.Name]string{}
	for _, m := range w.Inbox("clinic") {
		got[m.From] += string(m.Body[:1])
	}
	w.CutPower("clinic")
	w.each(w.Start, homes...)
	w.Run(resumption)
	w.each(func(home identity.Name) {
		outcomes := w.Outcomes(home)
		if got[home] != "012" || len(outcomes) != each || slices.ContainsFunc(outcomes, func(o sim.Outcome) bool { return o.State != mail.Delivered }) {
			t.Errorf("of %s, %q arrived, and it has the outcomes %v", home, got[home], outcomes)
		}
	}, homes...)
}
