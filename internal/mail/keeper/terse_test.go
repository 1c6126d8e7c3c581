package keeper

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
)

func roomyDesk(t *testing.T, limit int64) *desk {
	d := &desk{T: t, format: Format}
	d.keeper = New(Config{Friends: []identity.Name{"owner"}, Limit: limit}, d, d)
	d.keeper.SetEpoch(0, 1)
	return d
}

// tersely sends a batch, and returns the kind of the reply to its sync.
func (v *visit) tersely(kind FrameKind, m Message, before mark.Mark) FrameKind {
	v.stream.Write(m.EncodeAfter(before))
	v.give(Frame{Kind: kind, Token: v.token, Segment: v.stream.Next()})
	v.sync()
	return v.frames[len(v.frames)-1].Kind
}

func TestBatchesThatAreNamedByTheirDistanceAreStoredUnderTheirOwnMarks(t *testing.T) {
	d := roomyDesk(t, 4*AmpleRoom)
	v, before := d.ask(), mark.Mark{}
	for _, m := range []Message{batch(300, 301), batch(304, 304), batch(302, 302)} {
		v.tersely(TersePut, m, before)
		before = m.Run.Mark
	}
	d.boot(0).ask().want(304, run(300, 302), run(304, 304))
}

func TestAReplyIsShortOnlyIfItsOwnerAsksAndHasAmpleRoom(t *testing.T) {
	for name, c := range map[string]struct {
		limit     int64
		put, want FrameKind
	}{
		"ample":  {4 * AmpleRoom, TersePut, Synced},
		"short":  {AmpleRoom / 2, TersePut, Reply},
		"a Put":  {4 * AmpleRoom, Put, Reply},
		"probed": {4 * AmpleRoom, Probe, Reply},
	} {
		if got := roomyDesk(t, c.limit).ask().tersely(c.put, batch(1, 1), mark.Mark{}); got != c.want {
			t.Errorf("%s: the reply is of kind %#x", name, got)
		}
	}
}

func TestAnOwnerHearsOfItsRoomOnceThatHasMoved(t *testing.T) {
	v, full := roomyDesk(t, 4*AmpleRoom).ask(), 0
	for place := range uint64(100) {
		m := batch(1+place, 1+place)
		if m.Sealed = make([]byte, 60<<10); v.tell(m).tersely(TersePut, Message{Verb: Mark}, mark.Mark{}) == Reply {
			full++
		}
		if room, _ := v.keeper.offer(v.keeper.shelf("owner")); v.lastRoom() > room+room/8 {
			t.Fatalf("it was last told of %d bytes, and has %d", v.lastRoom(), room)
		}
	}
	if full == 100 {
		t.Error("no reply was short")
	}
}

func (d *desk) lastRoom() (room int64) {
	for _, f := range d.frames {
		if f.Kind != Synced {
			room = f.Room
		}
	}
	return room
}

func TestAnOwnerOf0c78beb7IsAnsweredAsItExpects(t *testing.T) {
	d := roomyDesk(t, AmpleRoom)
	if a := d.ask().answer; !a.Terse || !a.Stages {
		t.Errorf("a present one got %+v", a)
	}
	d.format = 5
	if a := d.ask().answer; a.answerMark() != stagesMark {
		t.Errorf("it got %+v", a)
	}
}
