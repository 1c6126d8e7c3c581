package mail

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A knock asks whether a destination is running. A letter first leaves once a knock that left after its offer has
// been answered, so none is sent to a boot that was already over. The answer waits for no disk.
type knock struct {
	answer bool
	stamp  stamp
}

func (k knock) encode() []byte {
	return binary.BigEndian.AppendUint16(wire.AppendBool([]byte{kindKnock}, k.answer), uint16(k.stamp))
}

func decodeKnock(b []byte) (knock, error) {
	r := wire.NewReader(b[1:])
	k := knock{r.Bool(), stamp(r.Uint16())}
	return k, r.Close()
}

func (b *Box) sendKnock(now time.Duration, p *peer) {
	p.knockedAt = now
	b.office.Send(now, p.name, post.Signal, knock{stamp: stampAt(now)}.encode())
}

func (b *Box) onKnock(now time.Duration, from identity.Name, k knock) {
	if !k.answer {
		b.office.Send(now, from, post.Signal, knock{true, k.stamp}.encode())
	} else if p := b.peers[from]; p != nil && len(p.streams) > 0 {
		p.answeredAt, p.heard = max(p.answeredAt, k.stamp.sentAt(now)+stampStep), true
		b.carryOn(now, p, true)
	}
}

// mayLeave knocks for a letter if need be.
func (b *Box) mayLeave(now time.Duration, l *letter) bool {
	p := l.stream.peer
	if l.mayHaveLeft || l.recovered || p.name == b.name || p.answeredAt >= l.offeredAt() {
		return true
	}
	if p.knockedAt < l.offeredAt() || now >= p.knockedAt+minTimeout {
		b.sendKnock(now, p)
	}
	return false
}
