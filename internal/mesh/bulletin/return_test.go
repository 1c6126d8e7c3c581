package bulletin

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestABulletinThatOutrunsItsSendersNewKeyIsShownOnceThatComes(t *testing.T) {
	sender, home := office(t, "office"), board("home")
	send(t, sender, 0, hour("leave"))
	home.self.Notices.Add(identity.IssueNotice(authority, "office", 0, identity.PublicKeys{}))
	meet(t, 0, sender, home)
	expect(t, home, 0)
	home.self.Notices.Add(identity.IssueNotice(authority, "office", 1, keysOf("office").Public()))
	home.Noticed(0, "office")
	expect(t, home, 0, "leave")
}

func TestOnlyAFriendThatStayedOnMendsAGuess(t *testing.T) {
	run := uint64(0)
	restart := func(b *Board, off time.Duration) *Board {
		next := board(b.self.Certificate.Name)
		run++
		next.Run = run
		next.Load(0, noon.Add(off), b.Save(0, noon))
		return next
	}
	sender := office(t, "office")
	send(t, sender, 0, hour("leave"))
	sender, router, home := restart(sender, time.Second), restart(sender, time.Second), board("home")
	meet(t, 0, sender, router)
	router = restart(router, 8*time.Hour)
	meet(t, 0, router, home)
	meet(t, 0, sender, router)
	meet(t, 0, router, home)
	expect(t, router, 0, "leave")
	expect(t, home, 0, "leave")
	home, router = restart(home, 0), restart(router, 8*time.Hour)
	meet(t, 0, home, router)
	expect(t, router, 0)
}

func TestACursorKeepsAllThatWereInForceThroughALostDisk(t *testing.T) {
	home := board("home")
	for i := range 8 {
		sender := office(t, identity.Name(fmt.Sprint("office-", i)))
		for j := range Burst {
			send(t, sender, 0, hour(fmt.Sprint(j)))
		}
		meet(t, 0, sender, home)
	}
	var page Page
	for _, b := range []*Board{home, board("home"), board("home"), home} {
		page, _ = b.Read(0, page.Cursor)
	}
	if len(page.Bulletins) > 0 {
		t.Errorf("%d come twice", len(page.Bulletins))
	}
}

func TestABulletinNeedNotBeUTF8(t *testing.T) {
	if _, err := office(t, "office").Send(0, noon, hour("caf\xe9")); err != nil {
		t.Error(err)
	}
}

func TestAFileWithNoRunsIsLoaded(t *testing.T) {
	sender, home := office(t, "office"), board("home")
	send(t, sender, 0, hour("leave"))
	saved := append(permit("office").Append(binary.BigEndian.AppendUint64(nil, uint64(noon.UnixMilli()))), 1)
	saved = sender.senders[0].entries[0].append(age{}.append(saved))
	home.Load(0, noon, binary.BigEndian.AppendUint64(saved, hash(saved)))
	expect(t, home, 0, "leave")
}

func TestARestartDoesNotRenewTheRate(t *testing.T) {
	sender, restarted := office(t, "office"), board("office")
	for i := range Burst {
		send(t, sender, 0, hour(fmt.Sprint(i)))
	}
	restarted.Load(0, noon.Add(Gap), sender.Save(0, noon))
	send(t, restarted, 0, hour("a minute has passed"))
	if _, err := restarted.Send(0, noon, hour("too soon")); err != TooSoon(Gap) {
		t.Error(err)
	}
}

func TestARestoredSenderLearnsItsNumbersFromAFriend(t *testing.T) {
	sender, home, restored := office(t, "office"), board("home"), office(t, "office")
	send(t, sender, 0, hour("stay"))
	meet(t, 0, sender, home)
	before := restored.MayLackOwn()
	if meet(t, 0, restored, home); !before || restored.MayLackOwn() {
		t.Fatal(before, restored.MayLackOwn())
	}
	restored.Send(0, noon.Add(-24*time.Hour), hour("leave"))
	meet(t, 0, restored, home)
	expect(t, home, 0, "stay", "leave")
}

func TestAWitnessKnowsNothingOfAnOutageThatItShared(t *testing.T) {
	restart := func(b *Board, run uint64, off time.Duration) *Board {
		next := board(b.self.Certificate.Name)
		next.Run = run
		next.Load(0, noon.Add(off), b.Save(0, noon))
		return next
	}
	clinic := office(t, "clinic")
	send(t, clinic, 0, hour("the bridge is open"))
	router := board("router")
	meet(t, 0, clinic, router)
	clinic, router = restart(clinic, 1, 8*time.Hour), restart(router, 2, 0)
	meet(t, 0, clinic, router)
	clinic = restart(clinic, 3, 4*time.Hour)
	for range 4 {
		meet(t, 0, clinic, router)
	}
	expect(t, clinic, 0)
}

func TestABoardKnowsThatLostBulletinsAreStillArriving(t *testing.T) {
	home, restored := board("home"), board("restored")
	for _, name := range []identity.Name{"office", "clinic"} {
		sender := office(t, name)
		send(t, sender, 0, hour("one"))
		send(t, sender, 0, hour("two"))
		meet(t, 0, sender, home)
	}
	before, _ := home.Read(0, "")
	for range 20 {
		pass(t, 0, home, 0, restored, 0)
		pass(t, 0, restored, 0, home, 0)
		if page, _ := restored.Read(0, before.Cursor); page.Missing != restored.Arriving(0) {
			t.Fatal(page.InForce, page.Missing)
		}
	}
}
