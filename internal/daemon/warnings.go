package daemon

import (
	"cmp"
	"context"
	"log"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// warningPoll is longer than the wait of an ordinary start, and than that of a link between two packets, so a quiet node
	// wakes little more often.
	warningPoll = 5 * time.Second
	// A warning that lasts is repeated after as long again as it has lasted, within these bounds.
	firstRepeat, lastRepeat = time.Minute, 24 * time.Hour
)

func (d *daemon) logWarnings(ctx context.Context) {
	logged := warningLog{log: d.log}
	ticker := time.NewTicker(warningPoll)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.locked(d.write.tick)
		nudge(d.friends.changed)
		go d.reviewUncopied()
		if status, err := d.Status(); err == nil {
			logged.update(status.Uptime, status.Warnings())
			logged.failures(status.Node.Mail)
		}
	}
}

// A warningLog writes a line when a warning comes, ever more rarely while it lasts, and when it goes.
type warningLog struct {
	log     *log.Logger
	lasting []lasting
	failed  uint64 // the messages that have been logged
}

type lasting struct {
	code         string
	since, again time.Duration
}

func (w *warningLog) update(now time.Duration, warnings []client.Warning) {
	var still []lasting
	for _, warning := range warnings {
		l := lasting{warning.Code, now, now}
		if i := slices.IndexFunc(w.lasting, func(l lasting) bool { return l.code == warning.Code }); i >= 0 {
			l = w.lasting[i]
			w.lasting = slices.Delete(w.lasting, i, i+1)
		}
		if now >= l.again {
			w.log.Printf("warning: %s", warning.Text)
			l.again = now + min(max(now-l.since, firstRepeat), lastRepeat)
		}
		still = append(still, l)
	}
	for _, l := range w.lasting {
		w.log.Printf("the warning %q is over", strings.ReplaceAll(l.code, "_", " "))
	}
	w.lasting = still
}

// failures writes one line for all the messages that have failed since the last.
func (w *warningLog) failures(m mail.Status) {
	if m.Failed > w.failed {
		w.log.Printf("sent messages that ran out of time or were cancelled: %d more, the latest to %s", m.Failed-w.failed, cmp.Or(m.FailedTo, "a person's addressee"))
	}
	w.failed = m.Failed
}
