package letter

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

var withClaim = Request{Era: 3, Far: 1, Current: true, Short: true, Claim: &Claim{
	Era: 9, Position: longest(1).Mark, Abandoned: mark.Set{{Mark: mark.Mark{Place: 4, Boot: 1}, Last: 8}}, Trial: true,
}}

func TestClaimsSurvive(t *testing.T) {
	bare := withClaim
	bare.Claim = &Claim{Era: bare.Era}
	for _, q := range []Request{withClaim, bare} {
		if got, err := ParseRequest(q.encode()); err != nil || !reflect.DeepEqual(got, q) {
			t.Errorf("%+v, %v", got, err)
		}
	}
	with := len(bare.encode())
	if bare.Claim = nil; with != len(bare.encode())+1 {
		t.Errorf("a claim of no earlier mail takes %d bytes", with-len(bare.encode()))
	}
}

func TestAClaimOfTooManyRunsIsRefused(t *testing.T) {
	q := Request{Claim: &Claim{}}
	for boot := range uint32(MostAbandoned + 1) {
		q.Claim.Abandoned.Add(mark.Run{Mark: mark.Mark{Place: 1, Boot: boot + 1}, Last: 1})
	}
	if _, err := ParseRequest(q.encode()); err == nil {
		t.Error("it was read")
	}
}

func TestAWaitIsNeitherARequestNorAnAnswer(t *testing.T) {
	w := Wait{Era: 1<<62 - 1, Reason: OnTrial, Asker: lastAsker, Serial: Serials - 1}
	b := append(w.Append(nil), "later"...)
	if got, err := ParseWait(b); err != nil || got != w || !IsWait(b) || IsRequest(b) || IsAnswer(b) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAShortPositionTakesAFewBytes(t *testing.T) {
	a := Answer{Current: true, Short: true, Last: mark.Ticket{Mark: mark.Mark{Term: 7, Place: 900, Boot: 5}}}
	a.Reports = []Report{{Number: a.Last.Mark, Verdict: Taken}}
	without := len(a.encode())
	for place, most := range map[uint64]int{1: 2, 4000: 3, 500_000: 4} {
		full := mark.Mark{Term: 1 << 50, Place: place, Boot: 3}
		a.Position = Position(full).Short()
		got, err := ParseAnswer(a.encode())
		if n := len(a.encode()) - without; err != nil || n > most || got.Position.After(mark.Mark{Term: 1 << 50, Boot: 3}) != full {
			t.Errorf("place %d takes %d bytes, and becomes %+v, %v", place, n, got.Position, err)
		}
		if m := got.Position.After(mark.Mark{}); !m.None() {
			t.Errorf("with no earlier one it is %v", m)
		}
	}
}
