package judge

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// drownedSender wipes a at 10 s. Its second friend is dark until 150 s.
func drownedSender(s script) script {
	s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
	s.cut("a", "e", 9, 150)
	s.restart("a", 10, "wipe")
	return s
}

func TestAHalfOpenNode(t *testing.T) {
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
		"has a failed letter abandoned":  {func(s script) { s.wiped(150).send(9.99, 19).state(30, "unknown"); s.send(20, 999).deliver(31) }, nil},
		"has a pending one abandoned":    {func(s script) { s.wiped(150).send(9.99, 999).state(30, "unknown"); s.send(20, 999).deliver(31) }, []Check{noEarlyFailure, unknownIsTrue, arrives}},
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

func TestWhatARepeatAtAHalfOpenSenderExcuses(t *testing.T) {
	// The letter is from before the loss, and is repeated at 30 s.
	repeated := func(l letter) letter {
		l.Letters[l.i].Keyed = true
		l.call(30, 202, l.id()).Letters[l.i].Calls[1].Partial = true
		return l
	}
	warned := func(l letter) { l.States[len(l.States)-1].Warned = true }
	outrun := func(s script, at float64) {
		later := s.send(at, 999)
		later.first().Partial = true
		later.deliver(at + 1)
	}
	for name, c := range map[string]struct {
		write   func(s script, l letter)
		check   Check
		excused bool
	}{
		"an outcome again, after a warning": {func(_ script, l letter) { warned(repeated(l.deliver(2)).state(31, "delivered")) }, statesGoForward, false},
		"one with no warning":               {func(_ script, l letter) { repeated(l.deliver(2)).state(31, "delivered") }, statesGoForward, false},
		"one with no repeat":                {func(_ script, l letter) { warned(l.deliver(2).state(31, "delivered")) }, statesGoForward, false},
		"the opposite outcome":              {func(_ script, l letter) { warned(repeated(l.deliver(2)).state(31, "expired")) }, statesGoForward, false},
		"pending again":                     {func(_ script, l letter) { repeated(l.deliver(2)).query(31, 200, "pending") }, sentAgrees, false},
		"pending once the node is whole":    {func(_ script, l letter) { repeated(l.deliver(2)).query(190, 200, "pending") }, sentAgrees, false},
		"beside a friend that stayed on":    {func(s script, l letter) { outrun(s, 25); repeated(l).deliver(31) }, inOrder, false},
		"the place of the repeat":           {func(s script, l letter) { s.cut("a", "b", 0, 10); outrun(s, 25); repeated(l).deliver(31) }, inOrder, true},
		"a place after that":                {func(s script, l letter) { s.cut("a", "b", 0, 10); outrun(s, 35); repeated(l).deliver(37) }, inOrder, false},
	} {
		s := newScript()
		drownedSender(s)
		c.write(s, s.send(1, 999))
		r := Judge(s.Network)
		broken := slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Check == c.check })
		if broken == c.excused || c.excused && !strings.Contains(r.Verdict(1), string(halfOpen)) {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
	}
}

func TestNewMailMayPassOnlyALetterThatNoFriendInReachCanKnowOf(t *testing.T) {
	for takesTurns, want := range map[bool]int{true: 0, false: 1} {
		s := drownedSender(newScript())
		if takesTurns {
			s.cut("a", "b", 0, 10)
		}
		s.send(1, 999)
		later := s.send(25, 999)
		later.first().Partial = true
		later.deliver(26)
		if r := Judge(s.Network); len(r.Findings) != want {
			t.Errorf("if friends take turns is %v:\n%s", takesTurns, r.Verdict(9))
		}
	}
}
