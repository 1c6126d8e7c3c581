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

// longestDials bounds that wait, since a radio with no airtime left cannot dial.
const longestDials = 5 * time.Minute

// A Medium is what the link to a friend shares with the node's other links: a radio channel or a narrow uplink.
type Medium struct {
	Shared  bool
	Wait    time.Duration // of a packet and its reply
	Untried bool          // the link's first dials have yet to get their turns
}

// SetMedium takes that of the link to a friend.
func (fs *Friends) SetMedium(now time.Duration, name identity.Name, m Medium) {
	f := fs.roster.friend(name)
	if f == nil {
		return
	}
	// The wait rises with each burst of frames and then fades. If every rise counted, a channel in use would put a retry off for good.
	if m.Wait > f.allowedWait && f.owes() && f.retryAt > now {
		f.retryAt, f.allowedWait = f.retryAt+m.Wait-f.allowedWait, m.Wait
	}
	if f.shared, f.mediumWait = m.Shared, m.Wait; m.Untried {
		f.dialledAt = wire.Never
	} else if f.dialledAt == wire.Never {
		f.dialledAt, fs.dirty = now+m.Wait, true
	}
}

// dialsEnd is when all friends that are dialled in turn have had as long to answer as a start gives others. It is 0 with none.
func (g *Guard) dialsEnd() (at time.Duration) {
	for _, f := range g.roster.friends {
		if f.dialledAt != 0 && !f.met && g.mayWitness(f) {
			at = max(at, min(f.dialledAt, g.openAt+longestDials)+openAfterBoot)
		}
	}
	return at
}

// lags reports whether an answer knows less than the disk does, from a friend whose marks may have waited; see
// Copier.markDue. It then says little about an image, and others know more. That is not worth a wait if the friend has
// restarted too: after a blackout, all of a channel's links take minutes.
func (f *friend) lags(m *keeper.Message, row *batch.Row) bool {
	return f.shared && m.Steady && m.Highest.Less(row.Last(batch.Safe))
}
