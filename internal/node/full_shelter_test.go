package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// A shelter is a clinic whose guests have taken all the room that people may have.
type shelter struct {
	*towns
	guests  []mail.Person
	waiting [][]string // by guest: home's letters
}

// fullShelter has each guest's tray filled by so many photos, and three more letters of that size wait for her at home.
func fullShelter(t *testing.T, guests, photos, size int, couriers mail.Wish) *shelter {
	s := &shelter{towns: twoTowns(t, 1, 2, 1_000_000), waiting: make([][]string, guests)}
	s.IgnoreInbox("clinic", true)
	s.adds(nextBed, nil)
	for i := range guests {
		s.guests = append(s.guests, mail.Person{Name: fmt.Sprint("guest", i), Tray: nextBed.Tray + 1 + mail.Tray(i)})
		s.adds(s.guests[i], nil)
	}
	for range photos {
		for _, guest := range s.guests {
			s.try("clinic", forPerson(guest.Name, "", mail.MaxBody))
		}
	}
	for range 3 {
		for i, guest := range s.guests {
			offer := forPerson(guest.Name, "a", size)
			offer.Couriers = couriers
			s.waiting[i] = append(s.waiting[i], s.accept(offer).ID)
		}
		s.Run(5 * time.Second)
	}
	s.become(0, "pending", slices.Concat(s.waiting...)...)
	return s
}

func (s *shelter) failsNothingAndTakesUrgentMail() {
	s.t.Helper()
	s.Run(resumption)
	for _, person := range []string{"", nextBed.Name} {
		offer := forPerson(person, "urgent", 0)
		offer.Urgent = true
		answer := s.try("home", offer)
		if answer.Err != nil {
			s.t.Fatalf("an urgent letter for %q got %v", person, answer.Err)
		}
		s.become(resumption, "delivered", answer.ID)
	}
	s.Run(2 * time.Minute)
	for _, id := range slices.Concat(s.waiting...) {
		if state := s.state(id); state != "pending" && state != "delivered" {
			s.t.Fatalf("a letter that was waiting is %s", state)
		}
	}
}

func TestRoomInAFullShelterFailsNoWaitingMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := fullShelter(t, 256, 4, 60_000, mail.WithoutCouriers)
	for _, guest := range s.guests[:3] {
		s.emptiesTray(guest)
	}
	s.failsNothingAndTakesUrgentMail()
	got := make([][]string, len(s.guests))
	for range 6 {
		for i, guest := range s.guests {
			for _, m := range s.emptiesTray(guest) {
				got[i] = append(got[i], m.ID)
			}
		}
		s.Run(5 * time.Second)
	}
	if !slices.EqualFunc(got, s.waiting, slices.Equal) {
		t.Errorf("once all had read, they had %d of %d letters, or not in order", len(slices.Concat(got...)), 3*len(got))
	}
}

func TestAnOutageOfAFullShelterFailsNoMailThatWaitsForCouriers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := fullShelter(t, 350, 3, 60_000, mail.WithCouriers)
	s.CutPower("clinic")
	s.Run(time.Minute)
	s.Start("clinic")
	s.opens("clinic")
	s.failsNothingAndTakesUrgentMail()
}

// Each guest who has read gets room, though the others keep the node past all its limits.
func TestGuestsWhoReadInAnOverdrawnShelterGetTheirWaitingMail(t *testing.T) {
	long.Test(t)
	for _, size := range []int{20_000, 60_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s := fullShelter(t, 256, 4, size, mail.WithoutCouriers)
			for i := range 300 {
				late := mail.Person{Name: fmt.Sprint("late", i), Tray: 1000 + mail.Tray(i)}
				s.adds(late, nil)
				s.try("clinic", forPerson(late.Name, "", mail.MaxBody))
			}
			for _, guest := range s.guests[:5] {
				s.emptiesTray(guest)
			}
			s.failsNothingAndTakesUrgentMail()
			s.become(0, "delivered", s.waiting[0][0], s.waiting[4][0])
		})
	}
}

func TestTheWaitForACourierIsBlamedOnlyOnMailThatIsAhead(t *testing.T) {
	t.Parallel()
	w, hers := withAFullPerson(t, 1), byCourier("a", 0)
	hers.Person = "ana"
	id := w.accept(hers).ID
	if w.Run(handOver); w.carriage(id).Obstacle != "" {
		t.Errorf("with no other mail, its obstacle is %q", w.carriage(id).Obstacle)
	}
	w.CutPower("clinic")
	later := w.write(0, "m1")[0]
	if w.Run(2 * handOver); w.carriage(id).Obstacle != mail.ForLaterMail {
		t.Errorf("behind later mail, its obstacle is %q", w.carriage(id).Obstacle)
	}
	w.wish(later)
	w.handsOver(id, "h1", "h2")
}
