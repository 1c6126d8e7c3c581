package outbox

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/directory"
)

const (
	// strangerMemory is what a name takes for as long as the ledger has an outcome of it.
	strangerMemory = 512
	mostSought     = 512
)

// strangers are the names that have been written to, and have never answered. Once they fill their share of the memory, a
// further name must be found before it gets a letter. So they keep out no mail to a node that is on.
type strangers struct {
	component
	others    int // of the outbox's names, as last counted
	recountAt time.Duration
	sought    map[identity.Name]time.Duration // until when each look-up lasts
}

// admit lets urgent mail go a quarter further.
func (s *strangers) admit(now time.Duration, offer *mail.Offer) error {
	o := s.o
	most := o.Memory / strangerMemory
	if offer.Urgent {
		most += most / 4
	}
	if o.Memory == 0 || int64(len(o.names)) < most || o.names[offer.To] != nil || offer.To == o.name {
		return nil
	}
	if now >= s.recountAt {
		s.recount(now)
	}
	if int64(len(o.names)-s.others) < most || s.found(now, offer.To) {
		return nil
	}
	return &mail.Busy{
		Cause:      string(offer.To) + " has not been found yet, and this node has no memory for more names that have never answered",
		RetryAfter: retryWhenFull,
	}
}

func (s *strangers) recount(now time.Duration) {
	s.others, s.recountAt = 0, now+time.Second
	for _, d := range s.o.names {
		if !d.isNew() {
			s.others++
		}
	}
	if s.sought == nil {
		s.sought = map[identity.Name]time.Duration{}
	}
	maps.DeleteFunc(s.sought, func(_ identity.Name, until time.Duration) bool { return until <= now })
}

// found begins a look-up if it must, and there is room for that too.
func (s *strangers) found(now time.Duration, name identity.Name) bool {
	if _, open := s.sought[name]; !open && len(s.sought) >= mostSought {
		return false
	}
	_, found := s.o.Office.Locate(now, name)
	if delete(s.sought, name); !found {
		s.sought[name] = now + directory.LookUpLife
	}
	return found
}
