package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// floodedClinic has the clinic read m1 and m2, and then lose its disk while c3 is off.
func floodedClinic(t *testing.T, seed uint64) *towns {
	w := twoTownsWith(t, sim.Options{Seed: seed, HalfOpen: true}, 3, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1", "m2")...)
	w.reads(resumption, "m1", "m2")
	w.Kill("c3")
	w.restart("clinic", w.Wipe)
	w.opensHalf("clinic")
	return w
}

func (w *towns) opensHalf(name identity.Name) {
	w.t.Helper()
	w.within(resumption, string(name)+" to open half", w.Node(name).HalfOpen)
}

// replies has the clinic write to home, and waits until home has just those.
func (w *towns) replies(label string, all ...string) {
	w.t.Helper()
	if answer := w.try("clinic", mail.Offer{To: "home", Body: []byte(label), Deadline: time.Hour}); answer.Err != nil {
		w.t.Fatal(answer.Err)
	}
	w.within(resumption, label, func() bool { return len(w.Inbox("home")) >= len(all) })
	var got []string
	for _, m := range w.Inbox("home") {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, all) {
		w.t.Fatalf("home has %q", got)
	}
}

func TestAReplacementWorksWhileAFriendIsDarkAndIsWholeOnceThatIsBack(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := floodedClinic(t, seed)
		w.waitsFor("clinic", "c3")
		w.replies("r1", "r1")
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.reads(resumption, "m1", "m2", "m3")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.Start("c3")
		w.opens("clinic")
		w.replies("r2", "r1", "r2")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.reads(resumption, labels("m", 1, 5)...)
		w.covered("clinic")
	})
}

func TestAHalfOpenNodeKeepsItsMailThroughARestartAndASecondLoss(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := floodedClinic(t, seed)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.restart("clinic")
		w.opensHalf("clinic")
		w.reads(resumption, "m1", "m2", "m3")
		w.become(resumption, "delivered", w.write(0, "m4")...)
		w.restart("clinic", w.Wipe)
		w.opensHalf("clinic")
		w.replies("r1", "r1")
		w.Start("c3")
		w.opens("clinic")
		w.become(resumption, "delivered", w.write(0, "m5")...)
		w.reads(resumption, labels("m", 1, 5)...)
	})
}
