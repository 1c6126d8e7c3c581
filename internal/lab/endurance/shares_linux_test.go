package endurance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// A share is filled by one kind of offer.
type share struct {
	from  *home
	offer mail.Offer
	tray  mail.Tray
	sent  []string
}

// add reports whether more was accepted, and has found room.
func (s *share) add(l *life) bool {
	if s.offer.To == l.own.name && !l.until(2*time.Second, func() bool { return s.from.status().Pending == 0 }) {
		return false
	}
	ids, _ := s.from.offer(slices.Repeat([]mail.Offer{s.offer}, 1+16<<10/(len(s.offer.Body)+100))...)
	ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" })
	s.sent = append(s.sent, ids...)
	return len(ids) > 0
}

func (h *home) emptyTray(tray mail.Tray) (ids []string) {
	list, cursor, _ := h.box.Tray(tray).Inbox(h.town.now, "", 1000)
	entries, _ := h.box.Tray(tray).Passed(h.town.now, []string{cursor})
	if err := h.call(func(done func(error)) { h.box.Free(h.town.now, entries, done) }); err != nil {
		h.town.t.Fatalf("%s cannot free mail: %v; it has %+v", h.name, err, h.Room())
	}
	for _, m := range list {
		ids = append(ids, m.ID)
	}
	return ids
}

// The shares are the inbox, people's trays, pending and failed mail, and a friend's copies.
func TestANodeWithEveryShareFullKeepsToItsBudgetAndRecovers(t *testing.T) {
	if long.Test(t); !withMounts(t) {
		return
	}
	for _, size := range []struct{ disk, memory int }{{2, 8}, {4, 8}, {16, 32}, {48, 16}, {160, 8}} {
		t.Run(fmt.Sprint(size.disk, "-", size.memory), func(t *testing.T) {
			l := &life{town: &town{t: t, now: time.Second}}
			l.own = l.add("own", newStoreDrive(t, size.disk<<20), "mast", "ward")
			l.add("mast", nil, "own")
			ward, off := l.add("ward", nil, "own"), l.add("off", nil)
			l.own.memory = int64(size.memory << 20)
			l.own.restart()
			l.setDark(true, off)
			var incoming []*share
			for i, body := range []int{20, 20, 3000, 60_000} {
				s := &share{from: l.add(identity.Name(fmt.Sprint("sender-", i)), nil), offer: mail.Offer{To: "own", Body: make([]byte, body)}}
				if incoming = append(incoming, s); i > 0 {
					s.offer.Person, s.tray = fmt.Sprint("bed-", i), mail.Tray(i<<20)
					l.own.call(func(done func(error)) {
						l.own.box.People().Add(l.now, mail.Person{Name: s.offer.Person, Tray: s.tray}, done)
					})
				}
			}
			outgoing := &share{from: l.own, offer: mail.Offer{To: "off", Body: make([]byte, 500)}}
			copies := &share{from: ward, offer: mail.Offer{To: "ward", Body: make([]byte, 60_000)}}
			for open := append([]*share{outgoing, copies}, incoming...); len(open) > 0; l.run(100 * time.Millisecond) {
				open = slices.DeleteFunc(open, func(s *share) bool { return !s.add(l) || s == copies && ward.status().FullFriends != nil })
				l.letters++
				l.own.offer(slices.Repeat([]mail.Offer{{To: identity.Name(fmt.Sprint("absent-", l.letters%50)), Deadline: time.Second}}, 20)...)
			}
			full := l.own.status()
			t.Logf("%d unread, %d pending, %d unconfirmed, %d bytes for friends; %+v", full.Unread, full.Pending, full.Unconfirmed, full.KeptBytes, l.own.Room())
			l.expectWithin(size.memory << 20)
			if !l.until(time.Minute, func() bool { return l.own.status().Covered }) {
				t.Fatal("its friends get no copies")
			}
			l.own.drive = newStoreDrive(t, size.disk<<20)
			l.own.boot()
			if !l.until(time.Minute, func() bool { return l.own.status().CaughtUp }) {
				t.Fatalf("%v; it has %+v", l.own.status().Closed, l.own.Room())
			}
			l.expectWithin(size.memory << 20)

			l.setDark(false, off)
			got := map[*share][]string{}
			if !l.until(30*time.Minute, func() (all bool) {
				got[outgoing] = append(got[outgoing], off.emptyTray(mail.OwnTray)...)
				all = slices.Equal(got[outgoing], outgoing.sent)
				for _, s := range incoming {
					got[s] = append(got[s], l.own.emptyTray(s.tray)...)
					all = all && slices.Equal(got[s], s.sent)
				}
				return all
			}) {
				t.Fatalf("not all has arrived: %+v, %+v", l.own.status(), l.own.Room())
			}
			for s := range got {
				if len(s.sent) == 0 {
					t.Errorf("nothing was accepted for %s at %s", s.offer.Person, s.offer.To)
				}
			}
			l.run(time.Minute)
			l.exchange(off, 20)
		})
	}
}
