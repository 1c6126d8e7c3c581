package couriermodel

import "testing"

// This smaller model has what the other leaves out: a destination that goes back to an image, of which none of the friends that
// it then asks knows better. It has one letter and two honest couriers, and asks when a refusal may be called expired.
// Nodes apply the last rule only if a friend of the destination has lost its disk, and none has stayed on.

type recallRule uint8

const (
	awaitSay       recallRule = 1 + iota // a refusal waits for each courier that has had the body
	receiptFirst                         // one has its say, on a withdrawal or a later pouch, only if it has no receipt
	unlessRanOn                          // none need be asked if the destination has run since before the letter
	andOverdue                           // and the letter has no time left
	lostDiskDoubts                       // the say of one that has lost its disk rules out no receipt
	recallRules
)

type recallState struct {
	couriers                 [2]struct{ body, receipt, awaited, wiped bool }
	verdict, told            verdict
	failed, overdue, doubted bool
	restarted, read, broken  bool
}

func (s recallState) next(without recallRule) (all []recallState) {
	try := func(possible bool, change func(*recallState)) {
		if n := s; possible {
			change(&n)
			n.broken = n.read && n.told == refused
			all = append(all, n)
		}
	}
	try(true, func(s *recallState) { s.failed = true })
	try(true, func(s *recallState) { s.failed, s.overdue = true, true })
	try(true, func(s *recallState) { s.restarted = true })
	try(true, func(s *recallState) { s.restarted, s.verdict = true, undecided })
	try(s.failed && s.verdict == undecided, func(s *recallState) { s.verdict = refused })
	for i, c := range s.couriers {
		try(!s.failed, func(s *recallState) { s.couriers[i].body, s.couriers[i].awaited = true, true })
		try(true, func(s *recallState) { s.couriers[i].receipt, s.couriers[i].wiped = false, c.awaited })
		try(c.body && !s.overdue && s.verdict == undecided, func(s *recallState) { s.verdict, s.read, s.couriers[i].receipt = taken, true, true })
		try(c.receipt && s.told == undecided, func(s *recallState) { s.told, s.couriers[i].receipt = taken, false })
		try(s.failed && (!c.receipt || without == receiptFirst), func(s *recallState) {
			s.couriers[i].body, s.couriers[i].awaited = false, false
			s.doubted = s.doubted || c.wiped && without != lostDiskDoubts
		})
	}
	sure := (!s.restarted || without == unlessRanOn) && (s.overdue || without == andOverdue)
	asked := !s.couriers[0].awaited && !s.couriers[1].awaited || without == awaitSay
	try(s.verdict == refused && s.told == undecided && (sure || asked), func(s *recallState) {
		if s.told = refused; s.doubted && s.restarted {
			s.told = unknown
		}
	})
	return all
}

func TestNoImageMakesExpiredFalseUnlessARuleIsLeftOut(t *testing.T) {
	for without := range recallRules {
		seen, broken := map[recallState]bool{}, false
		for queue := []recallState{{}}; len(queue) > 0; queue = queue[1:] {
			if s := queue[0]; !seen[s] {
				seen[s], broken, queue = true, broken || s.broken, append(queue, s.next(without)...)
			}
		}
		if broken != (without != 0) {
			t.Errorf("without rule %d, a false outcome is %t in %d states", without, broken, len(seen))
		}
	}
}
