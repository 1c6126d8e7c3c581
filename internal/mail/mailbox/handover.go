package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// A handover is when a name went to its present holder, if another had it before.
type handover struct {
	since time.Duration // on the log's clock, or 0 if nobody had
	date  time.Duration // the time of day, or 0
	boot  uint32        // 0 if 9ca07a8 wrote it
}

// trayOf is [inbox.Config.TrayOf]. What was written before a name passed on is not for the one who has it now.
func (p People) trayOf(now time.Duration, name string, age time.Duration, postmark letter.Postmark) (_ mail.Tray, sure bool) {
	t, _ := p.under(now, name) // a store that cannot be read takes no letter either
	if t.Name != name {
		return mail.OwnTray, true
	}
	if t.since > 0 {
		if after, sure := p.writtenAfter(now, t.handover, age, postmark); !after || !sure {
			return mail.OwnTray, sure
		}
	}
	return t.Tray, true
}

// writtenAfter compares the ages of a letter and a handover. Where a restart or a courier may have falsified one, their
// dates must say the same, by more than the two reckonings differ.
func (p People) writtenAfter(now time.Duration, h handover, age time.Duration, postmark letter.Postmark) (after, sure bool) {
	log := p.box.log
	held := log.Clock(now) - h.since
	if today := log.TimeOfDay(); h.boot == 0 && today > held { // a clock that is wrong since a restart has moved both alike
		h.date = today - held
	}
	byAge, byDate, dated := held-age, postmark.Date-h.date, postmark.Date != 0 && h.date != 0
	switch timing := max(postmark.Timing, p.box.clocks.Timing(now, h.boot, h.since)); {
	case timing == letter.Counted, timing == letter.Witnessed && byAge.Abs() > witnessedError(max(held, age)):
		return byAge >= 0, true
	case h.boot == 0 && postmark == (letter.Postmark{}): // 9ca07a8 left only the ages, and its upgrade must fail no mail
		return byAge >= 0, true
	case postmark.Timing == letter.Counted && age <= p.heldAtLeast(now, h):
		return true, true
	case byAge > mail.MaxDeadline && !(dated && -mail.MaxDeadline < byDate && byDate < 0): // doubt must end, whatever the dates are
		return true, true
	}
	return byAge >= 0, dated && (byAge-byDate).Abs() < min(byAge.Abs(), byDate.Abs())
}

func witnessedError(span time.Duration) time.Duration { return 4*time.Second + span/16 }

// heldAtLeast goes by monotonic clocks alone. With no date, the log's clock counts no other time.
func (p People) heldAtLeast(now time.Duration, h handover) time.Duration {
	log := p.box.log
	if h.date == 0 && log.TimeOfDay() == 0 {
		return max(log.Uptime(now), log.Clock(now)-h.since)
	}
	return log.Uptime(now)
}
