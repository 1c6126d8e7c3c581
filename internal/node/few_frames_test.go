package node_test

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// The body goes with the note of its era, and every reply and acknowledgement but the last two rides with something else.
func TestATextBetweenFriendsByRadioTakesEightFrames(t *testing.T) {
	for seed := range uint64(4) {
		net := onTheAir(t, seed, 5.5, 2, line(2)...)
		deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
		net.Run(2 * time.Minute)
		deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
		net.Run(5 * time.Second)
		before := net.TotalCounters().Packets
		size := onAir(net, func() {
			deliverSize(t, net, nth(0), nth(1), 12, 10*time.Second)
			net.Run(5 * time.Second)
		})
		if frames := net.TotalCounters().Packets - before; frames > 8 || size > 850 {
			t.Errorf("seed %d: it took %d bytes in %d frames", seed, size, frames)
		}
	}
}

// The destination is then a keeper of the letter, and its sender one of the entry. Each fills in the body from what it has.
func TestATextOnASharedChannelOutlivesALostDiskAtAnyMoment(t *testing.T) {
	for _, victim := range []identity.Name{nth(0), nth(1)} {
		for after := time.Duration(0); after < 4*time.Second; after += 130 * ms {
			net := onTheAir(t, uint64(after/ms), 5.5, 3, append(line(3), cable(nth(0), nth(2), ms, 1000))...)
			net.Run(5 * time.Minute)
			deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
			net.Run(10 * time.Second)
			text := offer(nth(1), 200)
			text.IdempotencyKey = "one"
			answer := net.Send(nth(0), text)
			net.Run(after)
			net.Kill(victim)
			net.Wipe(victim)
			net.Start(victim)
			if net.Run(5 * time.Minute); answer.Accepted.ID == "" { // its client repeats it
				net.Send(nth(0), text)
				net.Run(time.Minute)
			}
			inbox, outcomes := net.Inbox(nth(1)), net.Outcomes(nth(0))
			if len(inbox) != 2 || !bytes.Equal(inbox[1].Body, text.Body) || len(outcomes) != 2 || outcomes[1].State != mail.Delivered {
				t.Errorf("%s lost its disk after %v: %d messages came, and the outcomes are %+v", victim, after, len(inbox), outcomes)
			}
		}
	}
}
