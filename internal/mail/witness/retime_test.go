package witness

import (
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
