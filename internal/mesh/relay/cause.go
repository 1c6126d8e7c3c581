package relay

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
)

var kindCauses = [kinds + 1]string{Body: "mail: body", Signal: "mail: signal", Keeping: "mail: copy", Notice: "mail: notice", Beacon: "beacon"}

// Cause says why the datagram that is now in the host's Transmit is sent. If it has packets, the longest counts, and is returned.
func (r *Relay) Cause(datagram []byte) (string, *Packet) {
	return causeOf(r.Links.Cargo(datagram))
}

func causeOf(cargo any) (string, *Packet) {
	switch cargo := cargo.(type) {
	case []link.Load:
		return causeOf(slices.MaxFunc(cargo, func(a, b link.Load) int { return cmp.Compare(a.Bytes, b.Bytes) }).Cargo)
	case link.Errand:
		return string(cargo), nil
	case batch:
		return cargo.cause(), nil
	case bundle:
		p := slices.MaxFunc(cargo, func(a, b *Packet) int { return cmp.Compare(a.packed, b.packed) })
		return cmp.Or(kindCauses[min(p.Kind, kinds)], "other"), p
	}
	return "other", nil
}

func (b batch) cause() string {
	switch {
	case b.rides:
		return "ack or ping with adverts"
	case b.haste&(field.Quick|field.Urgent|field.Better) == 0:
		return "adverts: routine"
	case b.haste&field.Urgent != 0:
		return "adverts: urgent"
	}
	return "adverts: quick"
}
