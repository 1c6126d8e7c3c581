package bulletin

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// blackout has a chain of an office, a router and a home start again at those times of day.
func blackout(t testing.TB, clocks ...time.Time) (chain []*Board) {
	chain = []*Board{office(t, "office"), board("router"), board("home")}
	send(t, chain[0], 0, hour("leave"))
	saved := chain[0].Save(0, noon)
	for i, b := range chain {
		chain[i] = board(b.self.Certificate.Name)
		chain[i].Load(0, clocks[i], saved)
	}
	meet(t, 0, chain[0], chain[1])
	meet(t, 0, chain[1], chain[2])
	return chain
}

// The others' clocks are 8 hours fast. Or the outage took that long, and the sender's clock stood still.
func TestLimitUnmeasuredTimeAfterABlackoutEachNodeTimesABulletinByItsClock(t *testing.T) {
	soon, late := noon.Add(time.Minute), noon.Add(8*time.Hour)
	for _, router := range []time.Time{soon, late} {
		chain := blackout(t, soon, router, late)
		expect(t, chain[0], 58*time.Minute, "leave")
		expect(t, chain[2], 0)
	}
}

func TestASenderWhoseSystemStayedOnMendsAGuess(t *testing.T) {
	for _, c := range []struct {
		Uptime
		want []string
	}{{Uptime{"first", time.Minute}, []string{"leave"}}, {Uptime{"second", time.Minute}, nil}, {Uptime{"first", 30 * time.Minute}, nil}} {
		sender, restarted, home := office(t, "office"), board("office"), board("home")
		sender.Uptime.Boot, restarted.Uptime = "first", c.Uptime
		send(t, sender, 0, hour("leave"))
		restarted.Load(0, noon.Add(time.Minute), sender.Save(0, noon))
		home.Load(0, noon.Add(8*time.Hour), sender.Save(0, noon))
		meet(t, 0, restarted, home)
		expect(t, home, 58*time.Minute, c.want...)
		expect(t, home, 59*time.Minute)
	}
}

func TestAFriendsStoppedClockRevivesNoBulletinThatCameAfterTheBlackout(t *testing.T) {
	stopped, right, home := blackout(t, noon, noon, noon)[1], blackout(t, noon, noon.Add(30*time.Minute), noon)[1], board("home")
	meet(t, 0, right, home)
	expect(t, home, 0, "leave")
	meet(t, 40*time.Minute, stopped, home)
	expect(t, home, 40*time.Minute)
}

// Its clock is 8 hours fast. Or it is right, and the bulletin has ended.
func TestLimitUnmeasuredTimeANodeThatIsAloneTimesABulletinByItsClock(t *testing.T) {
	chain := blackout(t, noon, noon, noon)
	alone := board("home")
	alone.Load(0, noon.Add(8*time.Hour), chain[2].Save(0, noon))
	expect(t, alone, 0)
}

func TestASendersWrongClockNeitherRevivesNorEndsABulletinElsewhere(t *testing.T) {
	late := noon.Add(8 * time.Hour)
	for _, wrong := range []time.Time{time.Unix(60, 0), noon.Add(-time.Minute)} {
		chain := blackout(t, wrong, late, late)
		expect(t, chain[1], 0)
	}
	chain := blackout(t, late, noon, noon)
	expect(t, chain[1], 0, "leave")
}

func TestABoardFromAnOutdatedFileIsUncheckedUntilItIsUpToDate(t *testing.T) {
	for _, withdrawnFirst := range []bool{false, true} {
		sender, home := office(t, "office"), board("home")
		id := send(t, sender, 0, hour("stay"))
		home.Load(0, noon, sender.Save(0, noon))
		if !withdrawnFirst {
			send(t, sender, 0, hour("leave"))
		}
		if err := sender.Withdraw(0, noon, id); err != nil {
			t.Fatal(err)
		}
		if withdrawnFirst {
			send(t, sender, 0, hour("leave"))
		}
		for i := 0; home.Unchecked(0); i++ {
			if pass(t, 0, sender, 0, home, 0); i > 20 {
				t.Fatal("it stays unchecked")
			}
			pass(t, 0, home, 0, sender, 0)
		}
		expect(t, home, 0, "leave")
	}
}

func TestASendersStoppedClockFalsifiesNoAgeElsewhere(t *testing.T) {
	late := noon.Add(8 * time.Hour)
	chain := blackout(t, noon, late, late)
	if page, _ := chain[2].Read(0, ""); len(page.Bulletins) > 0 && page.Bulletins[0].Age < 7*time.Hour {
		t.Errorf("a home with a right clock calls a bulletin of 8 hours %s old", page.Bulletins[0].Age)
	}
}

func TestABulletinLeavesOnlyOnceItsSenderHasHadTimeToSaveIt(t *testing.T) {
	sender, home := office(t, "office"), board("home")
	var saved []func()
	for _, text := range []string{"stay", "leave", "return"} {
		saved = append(saved, sender.Withhold())
		send(t, sender, 0, hour(text))
	}
	for i, want := range [][]string{nil, {"stay"}, {"stay"}} {
		meet(t, 0, sender, home)
		expect(t, home, 0, want...)
		saved[[]int{0, 2, 1}[i]]()
	}
	meet(t, 0, sender, home)
	expect(t, home, 0, "stay", "leave", "return")
}

// No disk of the sender has the first call. Or that never came.
func TestARepeatThatNoDiskKnowsOfCountsFromItselfUntilAFriendIsHeard(t *testing.T) {
	offer := Offer{Body: []byte("leave"), Lifetime: time.Hour, Key: "k"}
	sender, restarted, home := office(t, "office"), office(t, "office"), board("home")
	send(t, sender, 0, offer)
	meet(t, 0, sender, home)
	send(t, restarted, 30*time.Minute, offer)
	expect(t, restarted, time.Hour, "leave")
	meet(t, time.Hour, restarted, home)
	expect(t, restarted, time.Hour)
	expect(t, home, time.Hour)
}

// hasAge checks the one bulletin of a board.
func hasAge(t *testing.T, b *Board, now, want time.Duration, as wire.Accuracy) {
	t.Helper()
	if page, _ := b.Read(now, ""); len(page.Bulletins) != 1 || (page.Bulletins[0].Age-want).Abs() > leastGuess || page.Bulletins[0].AgeIs != as {
		t.Errorf("got %+v, want %s as %q", page.Bulletins, want, as)
	}
}

func TestARepeatAfterALostDiskSaysThatItMayBeOlderUntilTheFirstIsBack(t *testing.T) {
	const later = 30 * time.Minute
	offer := Offer{Body: []byte("leave"), Lifetime: time.Hour, Key: "k"}
	sender, restarted, home, farm := office(t, "office"), office(t, "office"), board("home"), board("farm")
	meet(t, 0, sender, home)
	send(t, sender, 0, offer)
	meet(t, 0, sender, home)
	restarted.Friends = func() int { return 2 }
	meet(t, later, restarted, farm) // one friend cannot show that there was no first call
	send(t, restarted, later, offer)
	meet(t, later, restarted, farm)
	hasAge(t, home, later, later, wire.Exact)
	hasAge(t, restarted, later, 0, wire.AtLeast)
	hasAge(t, farm, later, 0, wire.AtLeast)
	meet(t, later, restarted, home)
	meet(t, later, restarted, farm)
	hasAge(t, restarted, later, later, wire.Exact)
	hasAge(t, farm, later, later, wire.Exact)
}

func TestAnAgeAcrossARestartSaysWhatItRestsOnUntilAFriendHasCountedIt(t *testing.T) {
	for wall, want := range map[time.Time]wire.Accuracy{noon.Add(time.Minute): wire.Estimated, time.Unix(0, 0): wire.AtLeast} {
		sender, home, restarted := office(t, "office"), board("home"), board("home")
		send(t, sender, 0, hour("leave"))
		meet(t, 0, sender, home)
		restarted.Load(time.Minute, wall, home.Save(0, noon))
		hasAge(t, restarted, time.Minute, max(0, wall.Sub(noon)), want)
		meet(t, time.Minute, sender, restarted)
		hasAge(t, restarted, time.Minute, time.Minute, wire.Exact)
	}
}

func TestAnAgeThatCrossedALinkOfSecondsIsAnEstimateFromThereOn(t *testing.T) {
	const way = 3 * time.Second
	sender, mast, home := office(t, "office"), board("mast"), board("home")
	send(t, sender, 0, hour("leave"))
	s := sender.own()
	if err := mast.Permit(0, s.permit); err != nil {
		t.Fatal(err)
	}
	s.known = 1
	message, _ := s.nextBulletin(0, 0, true, s.lastNumber())
	mast.Hear(way, way, 0, wire.NewReader(message))
	meet(t, way, mast, home)
	hasAge(t, home, way, way, wire.Estimated)
}

func TestOnlyItsLenderCorrectsAGuessThatHasEndedABulletin(t *testing.T) {
	sender, mast, router, restarted, home := office(t, "office"), board("mast"), board("router"), board("router"), board("home")
	mast.Run, router.Run, restarted.Run, home.Run = 1, 2, 3, 4
	send(t, sender, 0, hour("leave"))
	mast.Load(0, noon, sender.Save(0, noon))
	meet(t, 0, mast, router)
	restarted.Load(0, noon.Add(59*time.Minute), router.Save(0, noon))
	meet(t, 0, restarted, home)
	expect(t, home, 0, "leave")
	const later = 2 * time.Minute
	meet(t, later, mast, home) // for all the home knows, the mast's clock has stood still
	expect(t, home, later)
	meet(t, later, mast, restarted)
	meet(t, later, restarted, home)
	expect(t, home, 59*time.Minute, "leave")
	expect(t, home, time.Hour)
}
