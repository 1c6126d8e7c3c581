package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// callsWhileFriendsReturn has the half-open clinic's clients write all the time, and counts their errors.
func callsWhileFriendsReturn(t *testing.T, seed uint64, delay time.Duration, plot func(w *towns, tick int)) map[string]int {
	w, failed := floodedClinic(t, seed), map[string]int{}
	for _, friend := range []identity.Name{"c1", "c2", "c3"} {
		w.Change("clinic", friend, func(c *radio.Conditions) { c.Delay = delay })
	}
	w.Run(10 * time.Second)
	note := func(call string, err error) {
		if _, busy := errors.AsType[*mail.Busy](err); err != nil && !busy {
			failed[call+": "+err.Error()]++
		}
	}
	for i, after := 0, 0; after < 20; i++ {
		plot(w, i)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			n.Send(now, labelled("home", "r", 0), func(_ mail.Accepted, err error) { note("offer", err) })
			if n.Pausing() { // as the API does
				return
			}
			change := state.Change{Put: []state.Put{{Key: noteKey(i % manyNotes), Value: []byte(now.String())}}}
			n.Commit(now, change, func(err error) { note("commit", err) })
			if key := fmt.Sprint(i); i%10 == 0 {
				alert := mail.Alert{ID: key, Key: key, NewKey: true, Body: []byte("a"), Deadline: time.Hour, Names: []identity.Name{"h1"}}
				n.StartAlert(now, alert, func(_ mail.AlertState, err error) { note("alert", err) })
			}
		})
		if w.Run(50 * ms); w.Node("clinic").Status().Mail.CaughtUp && !w.Node("clinic").Pausing() {
			after++
		} else if i > 3000 {
			t.Fatal("it is not whole")
		}
	}
	w.Run(resumption)
	return failed
}

func TestNoCallFailsAsTheFriendsOfAHalfOpenNodeReturn(t *testing.T) {
	for name, plot := range map[string]func(w *towns, tick int){
		"the last": func(w *towns, tick int) {
			if tick == 0 {
				w.Start("c3")
			}
		},
		"two in turn": func(w *towns, tick int) {
			switch tick {
			case 0:
				w.Kill("c2")
				w.Start("c3")
			case 400:
				w.Start("c2")
			}
		},
	} {
		for _, delay := range []time.Duration{2 * ms, 40 * ms, 150 * ms, 400 * ms} {
			if failed := callsWhileFriendsReturn(t, 1, delay, plot); len(failed) > 0 {
				t.Errorf("%s, with a delay of %s: %v", name, delay, failed)
			}
		}
	}
}
