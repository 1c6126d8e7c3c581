package bulletin

import (
	"testing"
	"time"
)

func TestTimeOffCountsFromTheHighestDate(t *testing.T) {
	const day = 24 * time.Hour
	for what, c := range map[string]struct {
		boots []time.Duration // their dates; the bulletin comes in the second
		left  time.Duration
	}{
		"one boot is far back":           {[]time.Duration{0, 0, -400 * day, time.Minute}, 59 * time.Minute},
		"it comes in that boot":          {[]time.Duration{0, -400 * day, time.Minute}, 59 * time.Minute},
		"the way back takes two steps":   {[]time.Duration{0, 0, -400 * day, -200 * day, time.Minute}, 59 * time.Minute},
		"one boot has no date":           {[]time.Duration{0, 0, -50 * 365 * day, time.Minute}, 59 * time.Minute},
		"an earlier boot was far ahead":  {[]time.Duration{400 * day, 0, 20 * time.Minute, 30 * time.Minute}, 30 * time.Minute},
		"the clock is right all the way": {[]time.Duration{0, 0, 20 * time.Minute, 30 * time.Minute}, 30 * time.Minute},
	} {
		var home *Board
		var saved []byte
		for i, date := range c.boots {
			home = board("home")
			if home.Load(0, noon.Add(date), saved); i == 1 {
				sender := office(t, "office")
				send(t, sender, 0, hour("leave"))
				meet(t, 0, sender, home)
			}
			saved = home.Save(0, noon.Add(date))
		}
		if page, _ := home.Read(0, ""); len(page.Bulletins) != 1 || page.Bulletins[0].Left != c.left {
			t.Errorf("%s: %v", what, page.Bulletins)
		}
	}
}

// afterABootAhead has a board boot a day ahead, get a warning with its clock right, and stay off for a day and 20 minutes.
func afterABootAhead(t *testing.T, boot func() *Board, warn func(*Board)) {
	b := boot()
	b.Load(0, noon.Add(24*time.Hour), nil)
	saved := b.Save(0, noon.Add(24*time.Hour))
	b = boot()
	b.Load(0, noon, saved)
	warn(b)
	saved, b = b.Save(0, noon), boot()
	b.Load(0, noon.Add(24*time.Hour+20*time.Minute), saved)
	expect(t, b, 0)
}

func TestAnEarlierBootAheadBringsNoEndedWarningBack(t *testing.T) {
	afterABootAhead(t, func() *Board { return board("home") }, func(home *Board) {
		sender := office(t, "office")
		send(t, sender, 0, hour("leave"))
		meet(t, 0, sender, home)
		expect(t, home, 0, "leave")
	})
}

func TestAnEarlierBootAheadBringsNoEndedWarningBackAtItsSender(t *testing.T) {
	afterABootAhead(t, func() *Board { return office(t, "office") }, func(sender *Board) {
		send(t, sender, 0, hour("leave"))
		meet(t, 0, sender, boardAt(noon.Add(time.Minute)))
	})
}

func boardAt(date time.Time) *Board {
	b := board("home")
	b.Load(0, date, nil)
	return b
}

// The sender's own dates are the same as in that test, but the boot that was behind is the wrong one.
func TestLimitUnmeasuredTimeASenderKeepsItsLeadUnlessAFriendHasItsDate(t *testing.T) {
	const day = 24 * time.Hour
	for _, friend := range []*Board{nil, board("home"), boardAt(noon.Add(day))} {
		sender := office(t, "office")
		sender.Load(0, noon, office(t, "office").Save(0, noon.Add(day)))
		if send(t, sender, 0, hour("leave")); friend != nil {
			meet(t, 0, sender, friend)
		}
		later := office(t, "office")
		later.Load(0, noon.Add(day+20*time.Minute), sender.Save(0, noon))
		expect(t, later, 0, "leave")
	}
}

// The office is restored with no date, and its first friend has missed a change.
func TestALaterBulletinNeverLosesToAnEarlierOne(t *testing.T) {
	for what, jump := range map[string]time.Duration{"the clock ran evenly": 0, "the lost change was dated a year ahead": 365 * 24 * time.Hour} {
		for _, lost := range [][]byte{[]byte("school"), nil} {
			sender, near, away := office(t, "office"), board("near"), board("away")
			first := send(t, sender, 0, hour("stay"))
			meet(t, 0, sender, near)
			sender.issue(time.Minute, noon.Add(time.Minute+jump), Offer{Body: lost, Replaces: first})
			meet(t, time.Minute, sender, away)

			const now = 2 * time.Minute
			restored := board("office")
			meet(t, now, restored, near)
			if _, err := restored.Send(now, time.Unix(30, 0), Offer{Body: []byte("church"), Replaces: first}); err != nil {
				t.Fatal(what, err)
			}
			meet(t, now, restored, near)
			if meet(t, now, near, away); jump == 0 { // it needs no help from the office
				expect(t, away, now, "church")
			}
			meet(t, now, restored, near)
			meet(t, now, near, away)
			for _, b := range []*Board{restored, near, away} {
				expect(t, b, now, "church")
			}
		}
	}
}
