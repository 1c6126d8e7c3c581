package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A home remembers who has asked in vain for a name, and sends them its next record. So a sender learns at once
// that a node is back, however slowly it has come to ask. One question earns one such answer at most.
const (
	wantsNews = 1 // the version of a question that wants that
	isNews    = 1 // and of the answer

	// It outlasts a slow look-up's round of the homes.
	askerMemory = (homes + 1) * lastLookWait
	mostAskers  = 1024
	askerBytes  = 48
)

type asker struct {
	relay.Address
	about wire.ID
	until time.Duration
}

// askers are in the order that they last asked. The first make way when there are too many.
type askers []asker

func (a *askers) note(now time.Duration, about wire.ID, from relay.Address) {
	list := slices.DeleteFunc(*a, func(old asker) bool { return old.until <= now || old.about == about && old.ID == from.ID })
	*a = append(slices.Delete(list, 0, max(0, len(list)+1-mostAskers)), asker{from, about, now + askerMemory})
}

func (d *Directory) tellAskers(now time.Duration, id wire.ID, record []byte) {
	var waiting []relay.Address
	d.shelf.askers = slices.DeleteFunc(d.shelf.askers, func(a asker) bool {
		if a.about == id && now < a.until {
			waiting = append(waiting, a.Address)
		}
		return a.about == id || a.until <= now
	})
	for _, to := range waiting {
		d.send(now, to, message{verb: verbFound, subject: id, version: isNews, record: record})
	}
}
