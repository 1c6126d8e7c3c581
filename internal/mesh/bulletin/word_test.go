package bulletin

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
)

// blackout has a chain of an office, a router and a home start again at those times of day.
func blackout(t testing.TB, clocks ...time.Time) (chain []*Board, said [][]byte) {
	chain = []*Board{office(t, "office"), board("router"), board("home")}
	send(t, chain[0], 0, hour("leave"))
	saved := chain[0].Save(0, noon)
	for i, b := range chain {
		chain[i] = board(b.self.Certificate.Name)
		chain[i].Load(0, clocks[i], saved)
	}
	meet(t, 0, chain[0], chain[1])
	return chain, meet(t, 0, chain[1], chain[2])
}

// The others' clocks are 8 hours fast. Or the outage took that long, and the sender's clock stood still.
func TestLimitUnmeasuredTimeABulletinIsShownForAsLongAsItsSenderShowsIt(t *testing.T) {
	soon, late := noon.Add(time.Minute), noon.Add(8*time.Hour)
	for _, router := range []time.Time{soon, late} {
		chain, _ := blackout(t, soon, router, late)
		for _, b := range chain {
			expect(t, b, 58*time.Minute, "leave")
			expect(t, b, 59*time.Minute)
		}
	}
}

// Its clock is 8 hours fast. Or it is right, and the bulletin has ended.
func TestLimitUnmeasuredTimeANodeThatIsAloneTimesABulletinByItsClock(t *testing.T) {
	chain, _ := blackout(t, noon, noon, noon)
	alone := board("home")
	alone.Load(0, noon.Add(8*time.Hour), chain[2].Save(0, noon))
	expect(t, alone, 0)
}

func TestASendersWrongClockNeitherRevivesNorEndsABulletinElsewhere(t *testing.T) {
	late := noon.Add(8 * time.Hour)
	for _, wrong := range []time.Time{time.Unix(60, 0), noon.Add(-time.Minute)} {
		chain, _ := blackout(t, wrong, late, late)
		expect(t, chain[1], 0)
	}
	chain, _ := blackout(t, late, noon, noon)
	expect(t, chain[1], 0, "leave")
}

func TestABoardFromAnOutdatedFileIsUncheckedUntilItIsUpToDate(t *testing.T) {
	sender, home := office(t, "office"), board("home")
	id := send(t, sender, 0, hour("stay"))
	home.Load(0, noon, sender.Save(0, noon))
	send(t, sender, 0, hour("leave"))
	if err := sender.Withdraw(0, noon, id); err != nil {
		t.Fatal(err)
	}
	for i := 0; home.Unchecked(0); i++ {
		if pass(t, 0, sender, 0, home, 0); i > 20 {
			t.Fatal("it stays unchecked")
		}
		pass(t, 0, home, 0, sender, 0)
	}
	expect(t, home, 0, "leave")
}

// Showing it is right in both pasts. Stating the sender's age as a fact is right in only one.
func TestASendersStoppedClockFalsifiesNoAgeElsewhere(t *testing.T) {
	knownissue.Expect(t, "A bulletin can seem younger than it is")
	late := noon.Add(8 * time.Hour)
	chain, _ := blackout(t, noon, late, late)
	if page, _ := chain[2].Read(0, ""); len(page.Bulletins) > 0 && page.Bulletins[0].Age < 7*time.Hour {
		t.Errorf("a home with a right clock calls a bulletin of 8 hours %s old", page.Bulletins[0].Age)
	}
}

func TestARepeatAfterAPowerCutHasTheFirstCallsAge(t *testing.T) {
	knownissue.Expect(t, "A bulletin can seem younger than it is")
	offer := Offer{Body: []byte("leave"), Lifetime: time.Hour, Key: "k"}
	sender, restarted, home := office(t, "office"), office(t, "office"), board("home")
	send(t, sender, 0, offer)
	meet(t, 0, sender, home)
	const later = 30 * time.Minute
	restarted.Send(later, noon.Add(later), offer) // it may refuse
	first, _ := home.Read(later, "")
	repeat, _ := restarted.Read(later, "")
	if len(first.Bulletins) > 0 && len(repeat.Bulletins) > 0 && repeat.Bulletins[0].Age < later-time.Minute {
		t.Errorf("one bulletin has the ages %s and %s", first.Bulletins[0].Age, repeat.Bulletins[0].Age)
	}
}
