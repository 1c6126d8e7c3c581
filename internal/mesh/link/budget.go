package link

import "time"

// A wire may fall back to a rate that a link's own dials, pings and answers would fill, and nothing tells it so: the
// answers are in that queue. So a link that is out of the circuit has a budget, which is well under the slowest wire.
// While that is spent, it sends one dial and one ping in each sparingGap, and one answer to each of the friend's.
const (
	budgetPerByte = 5 * slowestByte / 2
	// budgetBurst lets a lossy link try often enough to join.
	budgetBurst = 3000 * budgetPerByte
	sparingGap  = steadyRedial
	// An answer within this time shows that there is no such queue.
	promptAnswer = time.Second
	// A friend that is heard again after this long was cut off, since a full wire is never silent. What was spent on
	// dialling it is then given back, but seldom enough for the budget to stay under the slowest wire.
	cutSilence = 2 * sparingGap
	refundGap  = 2 * budgetBurst
)

// A budget outlives sessions, as the queue does. It ends when the link joins the circuit.
type budget struct {
	paidAt         time.Duration
	dialAt, pingAt time.Duration // the next of each is no sooner
	heardAt        time.Duration
	refundAt       time.Duration // none is sooner
}

func (b *budget) refill() { b.paidAt, b.dialAt, b.pingAt = 0, 0, 0 }

// hear takes a fresh packet of the friend's.
func (b *budget) hear(now time.Duration) {
	if now >= max(b.heardAt+cutSilence, b.refundAt) && b.paidAt > now+budgetBurst/2 {
		b.refill()
		b.refundAt = now + refundGap
	}
	b.heardAt = now
}

func (b *budget) spend(now time.Duration, bytes int) {
	b.paidAt = min(max(b.paidAt, now)+time.Duration(bytes)*budgetPerByte, now+budgetBurst+sparingGap)
}

func (b *budget) spent(now time.Duration) bool { return b.paidAt > now+budgetBurst }

// next is when another packet may follow one of its kind that has just gone.
func (b *budget) next(now time.Duration) time.Duration {
	if b.spent(now) {
		return now + sparingGap
	}
	return 0
}
