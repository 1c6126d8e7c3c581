package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// An upheaval has home write to the clinic, which is off, while settings, keys, room and power change at its couriers.
type upheaval struct {
	*towns
	dice     *rand.Rand
	letters  []*entrusted
	usual    time.Duration
	settings map[identity.Name]mail.CourierSettings
	revoked  bool // h3 is
}

func (u *upheaval) oneOf(names ...identity.Name) identity.Name { return names[u.dice.IntN(len(names))] }

func (u *upheaval) writes(size int, deadline time.Duration) {
	l := &entrusted{due: u.Now() + deadline}
	if answer := u.try("home", dueIn(byCourier(fmt.Sprint("m", len(u.letters)), size), deadline)); answer.Err == nil {
		l.id, u.letters = answer.ID, append(u.letters, l)
	}
}

func (u *upheaval) reloads(name identity.Name) {
	s := u.settings[name]
	if name == "home" || u.dice.IntN(2) == 0 {
		s.Named = [][]identity.Name{nil, {"c1"}}[u.dice.IntN(2)]
	} else {
		s.CarryFor = [...]mail.Clients{mail.Nobody, mail.Everyone}[u.dice.IntN(2)]
	}
	u.settings[name] = s
	u.SetCouriers(name, s)
}

func (u *upheaval) announces(notice identity.Notice) {
	if err := u.Announce("home", notice); err != nil {
		u.t.Fatal(err)
	}
}

func (u *upheaval) step() {
	kind := u.dice.IntN(24)
	u.t.Log(u.Now(), "a step of kind", kind, "after", len(u.letters), "letters")
	switch {
	case kind <= 1 && u.letters != nil:
		l := u.letters[u.dice.IntN(len(u.letters))]
		l.cancelled = true
		u.cancels(l.id)
	case kind <= 4:
		u.reloads(u.oneOf("home", "h1", "h2", "c1"))
	case kind == 5:
		name := u.oneOf("home", "h1", "h2", "c1")
		u.CutPower(name)
		u.Run(time.Duration(u.dice.IntN(60)) * time.Second)
		u.Start(name)
		u.Run(resumption)
	case kind == 6:
		u.SetDiskFull("h2", u.dice.IntN(2) == 0)
	case kind == 7 && u.Running("h3"):
		u.CutPower("h3")
	case kind == 7:
		u.Start("h3")
	case kind == 8 && !u.revoked && u.dice.IntN(2) == 0:
		u.revoked = true
		u.announces(u.Revoke("h3"))
	case kind == 8 && !u.revoked && !u.Running("h3"):
		u.announces(u.Replace("h3"))
	case kind == 9 && u.dice.IntN(8) == 0: // more than a pouch holds
		for range 300 {
			u.writes(100, time.Minute)
		}
	default:
		u.writes([...]int{100, 100, 5000, 60_000}[u.dice.IntN(4)], [...]time.Duration{u.usual, u.usual, 20 * time.Second, 24 * time.Hour}[u.dice.IntN(4)])
	}
	u.Run(time.Duration(u.dice.IntN(15_000)) * ms)
}

// arrivals returns when the clinic got each letter.
func (u *upheaval) arrivals() map[*entrusted]time.Duration {
	at, last := map[*entrusted]time.Duration{}, -1
	for _, m := range u.Inbox("clinic") {
		i := slices.IndexFunc(u.letters, func(l *entrusted) bool { return l.id == m.ID })
		if i <= last {
			u.t.Fatalf("letter %d came after %d", i, last)
		}
		at[u.letters[i]], last = m.At, i
	}
	return at
}

func TestDrawnUpheavalsMakeNothingFalseThatIsSaidOfCouriers(t *testing.T) {
	drawSeeds(t, func(t *testing.T, seed uint64, dice *rand.Rand) {
		u := &upheaval{towns: twoTowns(t, seed, 3, 10_000), dice: dice, usual: time.Duration(2+dice.IntN(10)) * time.Minute}
		u.settings = map[identity.Name]mail.CourierSettings{"c1": {CarryFor: mail.Everyone}}
		u.SetCouriers("c1", u.settings["c1"])
		u.IgnoreInbox("clinic", false)
		u.CutPower("clinic")
		for range 5 + dice.IntN(40) {
			u.step()
		}
		u.Run(handOver)
		for i, l := range u.letters {
			couriers := u.carriage(l.id).Couriers
			if l.carried = couriers != nil; l.cancelled && u.Now() < l.due && slices.ContainsFunc(couriers, u.Running) {
				t.Errorf("the cancel of letter %d has not reached %s", i, couriers)
			}
		}
		atHand := func(l *entrusted) bool { return slices.ContainsFunc(u.carriage(l.id).Couriers, u.Running) }
		owed := slices.DeleteFunc(slices.Clone(u.letters), func(l *entrusted) bool { return l.cancelled || !atHand(l) })
		if u.turnOf("clinic", time.Duration(dice.Int64N(int64(u.usual)))+time.Second); !u.Running("h3") {
			u.Start("h3")
		}
		u.Run(resumption + u.usual/49)
		arrived := u.arrivals()
		for i, l := range u.letters {
			if arrived[l] == 0 && l.due > u.Now() && slices.Contains(owed, l) || arrived[l] != 0 && l.cancelled && !l.carried && arrived[l] < l.due {
				t.Errorf("letter %d is %+v, and arrived at %s", i, *l, arrived[l])
			}
		}
		u.SetDiskFull("h2", false)
		u.Start("home")
		u.Run(2 * resumption)
		arrived = u.arrivals()
		for i, l := range u.letters {
			if state := u.state(l.id); state != map[bool]string{true: "delivered", false: "expired"}[arrived[l] != 0] {
				t.Errorf("letter %d is %+v, arrived at %s, and is %s", i, *l, arrived[l], state)
			}
		}
	})
}
