package handover

import (
	"iter"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail/letter"
)

const (
	day    = 24 * time.Hour
	today  = 20_000 * day
	noDate = -today
)

// A past is what has truly happened at one node since it wrote the letter, or passed the name on.
type past struct {
	ran, off time.Duration
	counted  time.Duration // as time off, by its time of day
	wrongBy  time.Duration // its date, at the start
	timed    bool          // by a friend, or it has not restarted
}

func (p past) ago() time.Duration { return p.ran + p.off }

func (p past) right() bool { return p.wrongBy == 0 && p.counted == p.off }

func (p past) postmark() (m letter.Postmark) {
	if p.wrongBy != noDate {
		m.Date = today - p.ago() + p.wrongBy
	}
	if !p.timed {
		m.Timing = letter.Untimed
	} else if p.off > 0 {
		m.Timing = letter.Witnessed
	}
	return m
}

func (p past) tenure() Tenure { return Tenure{p.ran + p.counted, p.ran, p.postmark()} }

func pasts(spans ...time.Duration) iter.Seq[past] {
	return func(yield func(past) bool) {
		for _, wrongBy := range []time.Duration{0, noDate, time.Hour, -time.Hour, 2 * day, -2 * day, 400 * day, -400 * day} {
			for _, ran := range spans {
				yield(past{ran: ran, wrongBy: wrongBy, timed: true})
				for _, off := range spans {
					yield(past{ran, off, off, wrongBy, true})
					for _, counted := range []time.Duration{0, off, off + time.Hour, off + 40*day} {
						if counted == 0 || wrongBy != noDate {
							yield(past{ran, off, counted, wrongBy, false})
						}
					}
				}
			}
		}
	}
}

// This is the rule's model. It pairs each past of a sender with each of a destination.
func TestALetterIsMisjudgedOnlyWithinTheLimit(t *testing.T) {
	for sender := range pasts(time.Minute, 50*time.Minute, day, 9*day, 30*day) {
		for here := range pasts(3*time.Minute, 70*time.Minute, 3*day, 8*day, 20*day) {
			age, truth := sender.ran+sender.counted, sender.ago() <= here.ago()
			covers, sure := here.tenure().Covers(age, sender.postmark())
			if sure && covers != truth && (sender.right() || here.right()) && !hides(sender) && !errsTwice(here) {
				t.Fatalf("a letter from %+v is misjudged at %+v", sender, here)
			}
			if !sure && sender.right() && here.right() {
				t.Fatalf("a letter from %+v is refused at %+v", sender, here)
			}
			covers, sure = here.tenure().Covers(age, letter.Postmark{})
			if sender.counted == sender.off && (sure && covers != truth || !sure && age <= here.ran) {
				t.Fatalf("a letter of 9ca07a8 from %+v gets %t, %t at %+v", sender, covers, sure, here)
			}
		}
	}
}

func errsTwice(p past) bool { return p.wrongBy != 0 && p.wrongBy != noDate && p.counted != p.off }

func hides(p past) bool { return errsTwice(p) || p.off-p.counted > Doubt }

// In each pair, the destination sees just the same. The first letter is for the present holder, and the second is not.
func TestLimitUnmeasuredTimeTwoPastsOfALetterForANameLookAlike(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		senders, heres [2]past
		old, taken     bool
	}{
		"a date that is ahead, and then stands still": {
			senders: [2]past{{off: hour, counted: hour}, {off: 3 * hour, counted: hour, wrongBy: 2 * hour}},
			heres:   [2]past{{ran: 2 * hour, timed: true}, {ran: 2 * hour, timed: true}}, taken: true,
		},
		"a sender with no date that was off for over a week": {
			senders: [2]past{{off: hour, wrongBy: noDate}, {off: 9 * day, wrongBy: noDate}},
			heres:   [2]past{{ran: 8 * day, timed: true}, {ran: 8 * day, timed: true}}, taken: true,
		},
		"a sender on 9ca07a8 whose clock stood still": {
			senders: [2]past{{ran: hour, timed: true}, {ran: hour, off: 2 * hour}},
			heres:   [2]past{{ran: 2 * hour, timed: true}, {ran: 2 * hour, timed: true}}, old: true, taken: true,
		},
		"a sender on 9ca07a8, and a blackout or a jump here": {
			senders: [2]past{{ran: 2 * hour, timed: true}, {ran: 2 * hour, timed: true}},
			heres:   [2]past{{ran: hour, off: 2 * hour, counted: 2 * hour}, {ran: hour, off: time.Minute, counted: 2 * hour, wrongBy: time.Minute - 2*hour}}, old: true,
		},
	} {
		type view struct {
			tenure   Tenure
			age      time.Duration
			postmark letter.Postmark
		}
		var views [2]view
		for i, sender := range c.senders {
			if views[i] = (view{c.heres[i].tenure(), sender.ran + sender.counted, sender.postmark()}); c.old {
				views[i].postmark = letter.Postmark{}
			}
			if hers := sender.ago() < c.heres[i].ago(); hers != (i == 0) {
				t.Errorf("%s: letter %d is for the wrong holder", name, i)
			}
		}
		if covers, sure := views[0].tenure.Covers(views[0].age, views[0].postmark); views[0] != views[1] || !covers || sure != c.taken {
			t.Errorf("%s: %+v get %t, %t", name, views, covers, sure)
		}
	}
}

func TestAnOldSendersLetterOutlastsATimedRestart(t *testing.T) {
	knownissue.Expect(t, "A letter from version 0.5 can expire just after a name has passed on")
	const off = 15 * time.Second
	hers := past{ran: 4 * time.Second, off: off, counted: off, timed: true}.tenure()
	if covers, sure := hers.Covers(off, letter.Postmark{}); !covers || !sure {
		t.Error("a letter that was written as her node stopped is refused")
	}
}
