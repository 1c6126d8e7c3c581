package main

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// Either friend may be the one that dials, so each is upgraded first in one case.
func TestTheStatusAsksForTheUpgradeOfAFriendThatIsTooOldToLinkTo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, commit := range []string{"245135b", "843aa44", "891f273"} {
		for first, name := range []string{"first", "second"} {
			t.Run(commit+"/"+name, func(t *testing.T) {
				t.Parallel()
				members := buildRelease(t, commit).town(2, [2]int{0, 1})
				m, old := members[first], members[1-first]
				m.end(syscall.SIGTERM)
				m.start()
				eventually(t, "the remedy", func() bool { return strings.Contains(m.do("status"), "ask its owner to upgrade it") })
				id := m.do("send", old.name, "it has waited")
				old.end(syscall.SIGTERM)
				old.start()
				m.awaitOutcome(id, client.Delivered, "")
				old.expectInbox(m.name + ": it has waited")
			})
		}
	}
}

// A relay on 0c78beb7 links to both.
func TestMailToAndFromANodeThatIsTooOldWaitsForItsUpgrade(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := buildRelease(t, "891f273").town(3, [2]int{0, 1}, [2]int{1, 2})
	m, relay, old := members[0], members[1], members[2]
	for upgraded, program := range map[*member]string{m: binary, relay: buildRelease(t, "0c78beb7").program} {
		upgraded.end(syscall.SIGTERM)
		upgraded.launch(program)
	}
	ids := map[*member]string{}
	for from, to := range map[*member]*member{m: old, old: m} {
		var through client.Accepted
		eventually(t, "an offer", func() bool {
			var err error
			through, err = from.api.Send(t.Context(), relay.name, nil, client.SendOptions{IdempotencyKey: "k"})
			return err == nil
		})
		from.awaitOutcome(through.ID, client.Delivered, "")
		accepted, err := from.api.Send(t.Context(), to.name, []byte("it has waited"), client.SendOptions{})
		check(t, err)
		ids[from] = accepted.ID
	}
	for from, id := range ids {
		if outcome, err := from.api.Sent(t.Context(), id, 5*time.Second); err != nil || outcome.State != client.Pending {
			t.Errorf("the letter of %s is %+v, %v", from.name, outcome, err)
		}
	}
	old.end(syscall.SIGTERM)
	old.start()
	for from, id := range ids {
		from.awaitOutcome(id, client.Delivered, "")
	}
	m.expectInbox(old.name + ": it has waited")
	old.expectInbox(m.name + ": it has waited")
}
