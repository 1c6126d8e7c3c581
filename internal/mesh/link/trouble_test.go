package link

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestAnotherVersionIsNamedOnceAndNotAnswered(t *testing.T) {
	p := newPair(1)
	listener, reports := p.ends[1], 0
	listener.Troubled = func(*Link) { reports++ }
	listener.At(0).Configure(0, nil, 0)
	p.ahead = func(f inFlight) { f.packet[0] = 7<<versionShift | f.packet[0]&^versionMask }
	p.run(20 * time.Minute)
	if trouble := listener.At(0).Trouble(); !strings.Contains(trouble, "version 7") || !strings.HasSuffix(trouble, "upgrade this node") || reports != 1 || listener.packets > 0 {
		t.Fatalf("%d reports of %q, and %d replies", reports, trouble, listener.packets)
	}
	p.ahead = nil
	p.run(15 * time.Second)
	if p.expect(t, true); listener.At(0).Trouble() != "" {
		t.Fatal("the trouble outlived its cause")
	}
}

func TestAnotherVersionCountsOnlyFromAFriendWhoIsDown(t *testing.T) {
	p := newPair(1)
	e, friend := p.ends[0], p.ends[1]
	old := wire.AppendID([]byte{1<<versionShift | kindSealed}, 0)
	e.Receive(0, 0, place{port: 99}, old)
	if e.At(0).Trouble() != "" {
		t.Error("a stranger's version was taken for the friend's")
	}
	p.loss = 1
	e.Receive(0, 0, friend.address, old)
	if trouble := e.At(0).Trouble(); !strings.Contains(trouble, "version 1") || !strings.HasSuffix(trouble, "ask its owner to upgrade it") {
		t.Error("a packet from the friend's address was not noted")
	}
	p.run(versionMemory + time.Second)
	if e.At(0).Trouble() != "" {
		t.Error("a friend who has gone silent is still said to have another version")
	}
	p.loss = 0
	p.run(5 * time.Second)
	e.Receive(p.now, 0, friend.address, old)
	if e.At(0).Trouble() != "" {
		t.Error("a working link is said to have another version")
	}
}
