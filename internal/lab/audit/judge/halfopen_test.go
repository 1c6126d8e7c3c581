package judge

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

func TestAHalfOpenNode(t *testing.T) {
	// The sender a is wiped at 10 s, and its second friend is dark until 150 s.
	drownedSender := func(s script) script {
		s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
		s.cut("a", "e", 9, 150)
		s.restart("a", 10, "wipe")
		return s
	}
	partial := func(l letter) letter {
		l.first().Partial = true
		return l
	}
	for name, c := range map[string]struct {
		write func(s script)
		want  []Check
	}{
		"takes a first letter":           {func(s script) { s.wiped(150).send(20, 999).deliver(50) }, nil},
		"takes it late":                  {func(s script) { s.wiped(150).send(20, 999).deliver(51) }, []Check{arrivesInTime}},
		"is late after mail was read":    {func(s script) { s.wiped(150).send(1, 9).deliver(2); s.send(20, 999).deliver(160) }, []Check{arrivesInTime}},
		"waits behind unread mail":       {func(s script) { s.wiped(150).send(1, 9).state(2, "delivered").read(155); s.send(20, 999).deliver(160) }, nil},
		"has a letter abandoned":         {func(s script) { s.wiped(150).send(9.99, 999).state(30, "unknown"); s.send(20, 999).deliver(31) }, nil},
		"has a lone letter abandoned":    {func(s script) { s.wiped(150).send(9.99, 999).state(190, "unknown") }, []Check{noEarlyFailure, unknownIsTrue, arrives}},
		"sends":                          {func(s script) { partial(drownedSender(s).send(20, 999)).deliver(21) }, nil},
		"does not say that it's partial": {func(s script) { drownedSender(s).send(20, 999).deliver(21) }, []Check{staysClosed}},
		"refuses":                        {func(s script) { drownedSender(s).offer(42, 999, 503) }, []Check{offersAreTaken}},
		"has a late outcome":             {func(s script) { partial(drownedSender(s).send(50, 9)).state(62, "expired") }, []Check{outcomeInTime}},
	} {
		s := newScript()
		c.write(s)
		var got []Check
		for _, f := range Judge(s.Network).Findings {
			got = append(got, f.Check)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("it %s: got %v, want %v", name, got, c.want)
		}
	}
}
