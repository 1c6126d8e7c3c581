package migrate_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
)

func TestConvertedMailIsFreedAsFarAsEachCursorHasPassedIt(t *testing.T) {
	w, slow, quick := upgraded(t), &reader{}, &reader{}
	all := w.read(clinic, format1.Inbox, quick, 100)
	for before := ""; w.readPage(clinic, format1.Inbox, slow, 6); before = slow.cursor {
		w.Do(clinic, func(n *node.Node, now time.Duration) {
			joined, _ := n.Join(now, slow.cursor, before)
			passed, err := n.Passed(now, []string{quick.cursor, joined})
			if backlog, _ := n.Backlog(now, joined); err != nil || backlog.Messages != len(all)-len(slow.lines) {
				t.Fatalf("after %d of %d it has %+v, %v", len(slow.lines), len(all), backlog, err)
			}
			n.Free(now, passed, func(error) {})
		})
		w.Run(patience)
		w.wipe(clinic)
		w.Run(patience)
		w.expect("the inbox", w.inbox(clinic), all[len(slow.lines):])
	}
	w.expect("the slow reader's mail", slow.lines, all)
}
