package witness

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A retimedLog applies retimings as the real one does.
type retimedLog struct {
	fakeLog
	real maillog.Log
}

func (*retimedLog) Guessed(mark.Mark) time.Duration       { return 2 * time.Hour }
func (l *retimedLog) SetRetimings(all []maillog.Retiming) { l.real.SetRetimings(all) }

func (l *retimedLog) Retimed(m mark.Mark, home maillog.Home) time.Duration {
	return l.real.Retimed(m, home)
}

func (l *retimedLog) Retimes(r maillog.Retiming, m mark.Mark, home maillog.Home) bool {
	return l.real.Retimes(r, m, home)
}

// boot hears those friends one by one, when their clocks read that much.
func (l *retimedLog) boot(clock time.Duration, lives ...uint32) {
	l.own.life, l.readings = l.own.life+1, nil
	c := New(l)
	for _, record := range l.records {
		c.Replay(record)
	}
	for _, life := range lives {
		l.readings = append(l.readings, maillog.Reading{Life: life, Clock: clock})
		c.Retime(0)
		c.Advance(0, true)
	}
}

func TestTwoWitnessesCountAnOutageOnce(t *testing.T) {
	const near, far = 7, 9
	for name, h := range map[string]struct {
		first, last []uint32
		guessed     time.Duration
		timed       int // how many of the first two boots have a witness
	}{
		"the earlier boot's is heard first": {[]uint32{near}, []uint32{near, far}, 0, 2},
		"the later boot's is heard first":   {[]uint32{near}, []uint32{far, near}, 0, 2},
		"the clock has jumped ahead":        {[]uint32{near}, []uint32{near, far}, 2 * time.Hour, 2},
		"the one that both heard is gone":   {[]uint32{near, far}, []uint32{near}, 0, 1},
	} {
		log := &retimedLog{}
		log.real.Past = &past.Term{}
		log.boot(0, h.first...)
		log.boot(0, far)
		made := []mark.Mark{log.records[0].Mark, log.records[len(log.records)-1].Mark}
		log.atBoot = h.guessed
		for range 2 {
			log.boot(time.Hour, h.last...)
			for _, m := range made[:h.timed] {
				if age := log.Clock(0) + log.Retimed(m, maillog.Home{}); age < 58*time.Minute || age > time.Hour {
					t.Errorf("%s: after an hour off, mail of boot %d is %s old", name, m.Boot, age)
				}
			}
		}
	}
}

func TestAWitnessTakesAwayAJumpThoughTheFriendOfALaterBootIsGone(t *testing.T) {
	const near, far = 7, 9
	log := &retimedLog{}
	log.real.Past = &past.Term{}
	log.boot(0, near, far)
	log.boot(0, far)
	made := []mark.Mark{log.records[0].Mark, log.records[len(log.records)-1].Mark}
	log.atBoot = time.Hour
	log.boot(0, near)
	for _, m := range made {
		if age := log.Clock(0) + log.Retimed(m, maillog.Home{}); age.Abs() > time.Second {
			t.Errorf("new mail of boot %d is %s old", m.Boot, age)
		}
	}
}

// No time passes, but the clock may jump at each start. Each boot hears some of the friends, and the last hears all.
func TestFriendsThatStayOnTakeAwayEveryJump(t *testing.T) {
	for seed := range uint64(2000) {
		dice, log := rand.New(rand.NewPCG(seed, 0)), &retimedLog{}
		log.real.Past = &past.Term{}
		var made []note
		for left := dice.IntN(maxNotes); left >= 0; left-- {
			lives := []uint32{1, 2, 4}
			if dice.Shuffle(3, func(i, j int) { lives[i], lives[j] = lives[j], lives[i] }); left > 0 {
				lives = lives[:1+dice.IntN(2)]
			}
			log.atBoot += time.Duration(dice.IntN(4)) * time.Minute
			log.boot(0, lives...)
			made = append(made, note{mark: log.records[len(log.records)-1].Mark, at: log.Clock(0)})
		}
		for _, n := range made {
			if age := log.Clock(0) - n.at + log.Retimed(n.mark, maillog.Home{}); age.Abs() > time.Second {
				t.Errorf("seed %d: new mail of boot %d of %d is %s old", seed, n.mark.Boot, len(made), age)
			}
		}
	}
}
