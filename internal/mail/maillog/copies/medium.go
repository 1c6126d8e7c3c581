package copies

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/wire"
)

// On a shared radio channel friends are dialled in turn, and some may have heard little of the node's last minutes. So a start
// there waits until a friend that is up to date has answered, or each friend has been dialled.

const (
	// longestDials bounds that wait, since a radio with no airtime left cannot dial.
	longestDials = 5 * time.Minute
	// A start that no friend has answered ends once no station has been heard for this long. Dials follow each other closely meanwhile.
	longestSilence = 27 * time.Second
)

// A Medium is what the link to a friend shares with the node's other links: a radio channel or a narrow uplink.
type Medium struct {
	Shared  bool
	Wait    time.Duration // of a packet and its reply
	Untried bool          // the link's first dials have yet to get their turns

	HeardAt    time.Duration // when a station was last heard there, or 0
	WasRunning bool          // others had sessions there as this boot began, so it follows no blackout
}

// SetMedium takes that of the link to a friend. It reports a lull: most of the wait has gone at once, and timers that allow for it are too long.
func (fs *Friends) SetMedium(now time.Duration, name identity.Name, m Medium) (lull bool) {
	f := fs.roster.friend(name)
	if f == nil {
		return false
	}
	lull = m.Wait+lastRetry < f.mediumWait/2
	// The wait rises with each burst of frames and then fades. If every rise counted, a channel in use would put a retry off for good.
	if m.Wait > f.allowedWait && f.owes() && f.retryAt > now {
		f.retryAt, f.allowedWait = f.retryAt+m.Wait-f.allowedWait, m.Wait
	}
	f.channelHeardAt, f.runningChannel = m.HeardAt, m.WasRunning
	if f.shared, f.mediumWait = m.Shared, m.Wait; m.Untried {
		f.dialledAt = wire.Never
	} else if f.dialledAt == wire.Never {
		f.dialledAt, fs.dirty = now+m.Wait, true
	}
	if lull {
		f.retryAt, f.allowedWait, fs.dirty = min(f.retryAt, max(now, f.timeoutAt(now))), m.Wait, true
	}
	return lull
}

// dialsEnd is when all friends that are dialled in turn have had as long to answer as a start gives others. It is 0 with none.
func (g *Guard) dialsEnd() (at time.Duration) {
	for _, f := range g.roster.friends {
		if f.dialledAt != 0 && !f.met && g.mayWitness(f) {
			end := min(f.dialledAt, g.openAt+longestDials) + openAfterBoot
			if !g.friends.heard {
				end = min(end, max(g.openAt-openAfterBoot, f.channelHeardAt)+longestSilence)
			}
			at = max(at, end)
		}
	}
	return at
}

// lags reports whether an answer knows less than the disk does, from a friend whose marks may have waited; see
// Copier.markDue. It then says little about an image, and others know more. That is not worth a wait after a
// blackout, when no friend has stayed on and all of a channel's links take minutes.
func (f *friend) lags(m *keeper.Message, row *batch.Row) bool {
	return f.shared && (m.Steady || f.runningChannel) && m.Highest.Less(row.Last(batch.Safe))
}

// longestStall bounds a client's wait for friends that make no progress. On a busy channel they count as answering for minutes,
// since a copy for a further friend would only join the same queue.
const longestStall = 30 * time.Second

// stallsAt is when all answering friends that owe something will have been stuck for nearly that long, or Never if none does.
func (r *roster) stallsAt() time.Duration {
	at, some := time.Duration(0), false
	for _, f := range r.friends {
		if r.answering&f.bit != 0 && f.owes() {
			at, some = max(at, f.movedAt+longestStall-grace), true
		}
	}
	if !some {
		return wire.Never
	}
	return at
}

// watchStall notes when the node first saw that, or 0. It may only have been paused itself, so the grace counts from then.
func (c *Copier) watchStall(now time.Duration) {
	if now < c.roster.stallsAt() {
		c.stalledAt = 0
	} else if c.stalledAt == 0 {
		c.stalledAt = now
	}
}

// stallEndsWaitAt is when watchStall must be called, or when records are Confirmed with no copy if it has seen a stall.
func (c *Copier) stallEndsWaitAt() time.Duration {
	if c.stalledAt == 0 {
		return c.roster.stallsAt()
	}
	return c.stalledAt + grace
}
