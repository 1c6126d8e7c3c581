package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

func TestACourierWithLittleRoomTakesTheFirstLetters(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.Disk("h1").SetFree(2 << 20)
		ids := []string{w.accept(byCourier("text", 0)).ID}
		for _, label := range labels("photo", 1, 4) {
			ids = append(ids, w.accept(byCourier(label, 60_000)).ID)
		}
		w.handsOver(ids[0], "h1", "h2")
		w.handsOver(ids[4], "h2")
		w.Disk("h1").SetFree(1 << 30)
		w.handsOver(ids[4], "h1", "h2")
		w.CutPower("h2")
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, append([]string{"text"}, labels("photo", 1, 4)...)...)
	})
}

func TestTheLastOfASendersShareGoesToTheFirstLetters(t *testing.T) {
	t.Parallel()
	links, aunt := []sim.Link{cable("home", "h1", ms, 10_000)}, func(i int) identity.Name { return identity.Name(fmt.Sprint("aunt", i)) }
	for i := range 4 {
		links = append(links, cable("h1", aunt(i), ms, 10_000))
	}
	w := &towns{t: t, Network: settled(t, 1, links...)}
	var texts []string
	for i := range 4 {
		w.CutPower(aunt(i))
		for n := range 5 {
			offer := byCourier(fmt.Sprint("m", n), min(n, 1)*65_000)
			offer.To = aunt(i)
			if id := w.accept(offer).ID; n == 0 {
				texts = append(texts, id)
			}
		}
	}
	for _, id := range texts {
		w.handsOver(id, "h1")
	}
}

func TestACourierFetchesAReceiptSoonAfterItsDiskIsMended(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.CutPower("clinic")
	id := w.accept(byCourier("m1", 0)).ID
	w.handsOver(id, "h1")
	w.Run(time.Second)
	w.SetDiskFailing("h1", true)
	w.restart("h1")
	w.turnOf("clinic", time.Minute)
	w.Run(12 * time.Minute)
	w.SetDiskFailing("h1", false)
	w.Run(resumption)
	w.turnOf("home", time.Minute)
	w.become(resumption, "delivered", id)
}

func TestACourierKeepsAReceiptUntilAFriendOfTheSenderCanWrite(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.handsOn("home", "c1")
	w.SetCouriers("h1", mail.CourierSettings{CarryFor: mail.Nobody})
	w.CutPower("clinic")
	id := w.accept(byCourier("m1", 0)).ID
	w.handsOver(id, "c1")
	w.turnOf("clinic", time.Minute)
	w.reads(resumption, "m1")
	w.SetDiskFailing("h1", true)
	w.restart("h1")
	w.turnOf("home", time.Minute)
	w.Run(12 * time.Minute)
	w.become(0, "pending", id)
	w.SetDiskFailing("h1", false)
	w.become(resumption, "delivered", id)
}
