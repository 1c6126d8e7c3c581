package outbox

import (
	"maps"
	"slices"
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
	missed    roughSet                        // the names whose look-ups have ended in vain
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
	for _, name := range slices.Sorted(maps.Keys(s.sought)) {
		if s.sought[name] <= now {
			delete(s.sought, name)
			s.missed.add(name)
		}
	}
}

// found begins a look-up if it must, and there is room for that too.
func (s *strangers) found(now time.Duration, name identity.Name) bool {
	_, open := s.sought[name]
	if !open && !s.maySeek(now, name) {
		return false
	}
	_, found := s.o.Office.Locate(now, name)
	if found {
		delete(s.sought, name)
	} else if !open {
		s.sought[name] = now + directory.LookUpLife
	}
	return found
}

// maySeek leaves half of the room to names that have not had their turn, since clients repeat the others for ever.
func (s *strangers) maySeek(now time.Duration, name identity.Name) bool {
	if len(s.sought) < mostSought/2 || len(s.sought) < mostSought && !s.missed.has(name) {
		return true
	}
	_, known := s.o.Office.Way(now, name)
	return known || slices.Contains(s.o.log.Friends.Names(), name)
}

// A roughSet has each name that was added lately, and a few others.
type roughSet struct {
	bits  []byte
	count int
}

const roughBits = 1 << 17

func (r *roughSet) has(name identity.Name) bool {
	n := uint64(name.ID()) % roughBits
	return r.bits != nil && r.bits[n/8]&(1<<(n%8)) != 0
}

func (r *roughSet) add(name identity.Name) {
	if r.has(name) {
		return
	} else if r.bits == nil || r.count >= roughBits/8 {
		*r = roughSet{bits: make([]byte, roughBits/8)}
	}
	n := uint64(name.ID()) % roughBits
	r.bits[n/8], r.count = r.bits[n/8]|1<<(n%8), r.count+1
}
