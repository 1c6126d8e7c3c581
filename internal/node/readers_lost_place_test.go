package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/node"
)

// The reader takes one message at a time, and the node loses its disk again between any two.
func TestANamedReaderGetsPastALostPlaceThroughManyCatchUps(t *testing.T) {
	bothWays(t, "it acknowledges", func(t *testing.T, acks bool) {
		r, _ := readInALostTerm(t, feed.MostNames+2)
		r.isRefused()
		if err := errors.Join(r.addReader("alarm"), r.addReader("slow")); err != nil {
			t.Fatal(err)
		}
		var got []string
		cursor, warnings := r.cursor, 0
		for i := range 10 {
			r.Do("clinic", func(n *node.Node, now time.Duration) {
				list, next, err := readers.Of(n).Inbox(now, "alarm", cursor, 1)
				if lost, is := errors.AsType[*mail.LostPlace](err); is {
					warnings++
					list, next, err = readers.Of(n).Inbox(now, "alarm", lost.Cursor, 1)
				}
				if cursor = next; err != nil || len(list) != 1 || warnings == 0 {
					t.Fatalf("after %d warnings, it gets %v, %v", warnings, list, err)
				}
				got = append(got, string(bytes.TrimSpace(list[0].Body)))
			})
			if acks {
				if err := r.ackAs("alarm", cursor); err != nil {
					t.Fatal(err)
				}
			}
			r.become(resumption, "delivered", r.write(0, fmt.Sprint("new", i+1))...)
			r.lose("clinic", r.Wipe)
			r.Run(resumption)
		}
		if !slices.Equal(got, append(labels("m", 1, 3), labels("new", 1, 7)...)) {
			t.Errorf("it got %v", got)
		}
	})
}
