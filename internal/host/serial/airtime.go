package serial

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

// An airtime is the account of what a radio has been given.
type airtime struct {
	began     time.Time // the allowance counts from then
	idle      time.Time // when all will have been sent
	allowance link.Allowance
}

// admit counts a packet, unless it must be dropped. A radio's own buffer may hold minutes, which would hide a dead link.
func (t *airtime) admit(now time.Time, a Address, packet []byte) bool {
	if t.began.IsZero() {
		t.began = now
	}
	queue := max(0, t.idle.Sub(now))
	if queue > link.RadioQueue || !t.allowance.Take(now.Sub(t.began), a.Transport(), len(packet)) {
		return false
	}
	t.idle = now.Add(queue + a.onAir(packet))
	return true
}

// Owed says how long a radio's allowance needs to be whole again.
func (b *Bind) Owed(to link.Endpoint) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a, ours := to.(Address); ours && b.radios[a.Device] != nil {
		t := &b.radios[a.Device].airtime
		return t.allowance.Owed(time.Since(t.began))
	}
	return 0
}
