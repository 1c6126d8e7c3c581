package programs

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/logbook"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A diary is the logbook of a program's node, and what that must have.
type diary struct {
	boot    *node.Node
	books   *logbook.Logbooks
	inInbox map[string]bool // the ids that the inbox has shown
	missing []string        // those that neither had at the latest look
}

func (p *program) logbooks(n *node.Node) *logbook.Logbooks {
	if d := &p.diary; d.boot != n {
		d.boot, d.books = n, logbook.New(n, p.name(), func() time.Time { return time.Unix(2e9, 0).Add(p.clock()) })
	}
	return p.diary.books
}

func (p *program) readLogbook(n *node.Node, now time.Duration) {
	d, has := &p.diary, map[string]bool{}
	if d.inInbox == nil {
		d.inInbox = map[string]bool{}
	}
	for cursor, more := "", true; more; {
		messages, next, err := n.Tray(mail.OwnTray).Inbox(now, cursor, 1000)
		if cursor, more = next, len(messages) > 0; err != nil {
			return
		}
		for _, m := range messages {
			has[m.ID], d.inInbox[m.ID] = true, true
		}
	}
	for cursor, more := "", true; more; more = cursor != "" {
		lines, next, err := p.logbooks(n).Read(now, mail.OwnTray, cursor)
		if cursor = next; err != nil {
			return
		}
		for _, l := range lines {
			has[l.ID] = has[l.ID] || l.Kind == logbook.Received
		}
	}
	d.missing = slices.DeleteFunc(slices.Sorted(maps.Keys(d.inInbox)), func(id string) bool { return has[id] })
}

// judgeLogbook holds only a node whose disk has been sound and roomy, since lines have no copies and give way to mail.
func (p *program) judgeLogbook(j *judge) {
	if p.set.Scenario.Nodes[p.index].DiskSize != 0 || slices.ContainsFunc(j.faults, func(f scenario.Fault) bool {
		return f.Action.LosesDisk() || f.Action == scenario.FillDisk || f.Action == scenario.FailDisk
	}) {
		return
	}
	if j.counts.Checked += len(p.diary.inInbox); len(p.diary.missing) > 0 {
		j.report(report.Loss, "line_lost", "%s has left the inbox, and is not in the logbook", p.diary.missing[0])
	}
}
