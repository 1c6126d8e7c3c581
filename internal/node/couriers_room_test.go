package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestCarriedMailComesSoonAfterRoomIsMade(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 1_000_000)
	w.IgnoreInbox("clinic", true)
	for w.Node("clinic").Status().Mail.InboxUsed < 1 {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			n.Send(now, mail.Offer{To: "clinic", Body: make([]byte, mail.MaxBody)}, func(mail.Accepted, error) {})
		})
		w.Run(20 * time.Millisecond)
	}
	w.Run(time.Minute)
	w.CutPower("clinic")
	w.entrusts(byCourier("m1", 100))
	w.turnOf("clinic", time.Second)
	w.Run(25 * time.Minute)
	got := false
	fromHome := func() bool {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, cursor, _ := n.Inbox(now, "", 1000)
			for _, m := range messages {
				got = got || m.From == "home"
			}
			n.Ack(now, cursor, func(error) {})
		})
		return got
	}
	w.within(time.Minute, "the letter", fromHome)
}

func TestAClockThatIsSetBackLetsNoCarriedLetterPassItsDeadline(t *testing.T) {
	t.Parallel()
	w, brief := twoTowns(t, 1, 2, 10_000), byCourier("m1", 100)
	w.CutPower("clinic")
	brief.Deadline = 2 * time.Minute
	w.entrusts(brief, byCourier("m2", 100))
	w.each(w.Kill, "c1", "c2")
	w.turnOf("clinic", time.Second)
	w.Run(time.Second)
	w.StepClock("clinic", -30*time.Minute)
	w.Run(5 * time.Minute)
	w.each(w.Start, "c1", "c2")
	w.reads(2*resumption, "m2")
}
