package link

import "time"

// A handshake's packets are no trains, so the [lineup] knows nothing of them, and their senders are seldom in it. Each would
// collide with the next node in line, or wait minutes for a chance to cut in. So the turn after a dial or an answer belongs to its reply.
type replyTurn uint8

const (
	noReply     replyTurn = iota
	othersReply           // the last frame was a dial or an answer, and all but its addressee hold back
	ownReply              // it was for this node
)

// noteReply takes whose turn the last frame has made it. Two nodes take turns anyway.
func (m *medium) noteReply(turn replyTurn) {
	if m != nil && m.stations() > 2 {
		m.reply = turn
	}
}

// replyWait is how much longer than usual the next in line lets the channel be silent.
func (m *medium) replyWait() time.Duration {
	t := m.timing()
	return t.OnAir(dialSize(true)) + t.exchange()
}

func wantsReply(frame []byte) bool {
	return (IsDial(frame) || IsAnswer(frame)) && frame[0]&versionMask == version
}

// wakeDiallers follows each frame that is heard. Any may give the node a turn, and a link with no session has no other word of that.
func (s *Set) wakeDiallers(m *medium) {
	for l := range s.All() {
		if l.radio == m.endpoint && (l.session == nil || l.handshake.dialling) && l.wanted() {
			l.wake()
		}
	}
}
