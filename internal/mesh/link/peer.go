package link

import "harborline.example/voltmesh/internal/identity"

// A Peer is the kind of program at one end of a session. It cannot change within a run.
type Peer uint8

const (
	Released  Peer = iota // 891f273, which says nothing
	Whole                 // a node of this version or a later one
	Storeless             // the same, while it relays without its store
)

// Peer is what the friend said in the session's handshake. A link with no session has Released, as all can read that.
func (l *Link) Peer() Peer {
	if l.session == nil {
		return Released
	}
	return l.session.peer
}

// Current reports whether the friend reads all that this version writes.
func (l *Link) Current() bool { return l.Peer() != Released }

// peerIn reads a dial or an answer of that least size. The byte lies before the stamp, and behind any signature.
func peerIn(packet []byte, size int) Peer {
	more := packet[size-stampSize : len(packet)-stampSize]
	if signature := len(identity.Signature{}); len(more) >= signature {
		more = more[signature:]
	}
	if len(more) == 0 {
		return Released
	}
	return Peer(more[0])
}

func (p Peer) append(packet []byte) []byte {
	if p == Released {
		return packet
	}
	return append(packet, byte(p))
}
