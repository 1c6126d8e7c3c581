package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// It has passed the others' mail without listing it. A follower whose name has passed on has such a cursor too.
func TestACursorOfOneInboxIsRefusedByEveryOther(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.adds(firstAna, nil)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		trays := []mail.Tray{mail.OwnTray, firstAna.Tray, secondAna.Tray}
		for _, from := range trays {
			_, cursor, _ := n.Tray(from).Inbox(now, "", 10)
			for _, to := range trays {
				_, _, reading := n.Tray(to).Inbox(now, cursor, 10)
				_, freeing := n.Tray(to).Passed(now, []string{cursor})
				_, joining := n.Tray(to).Join(now, "", cursor)
				for _, err := range []error{reading, freeing, joining} {
					if from == to && err != nil || from != to && !errors.Is(err, mail.ErrBadCursor) {
						t.Errorf("a cursor of %x gets %v at %x", from, err, to)
					}
				}
			}
		}
	})
}
