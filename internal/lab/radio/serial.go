package radio

import (
	"time"

	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Address is what the owner of a node on a medium of serial radios sets. Its line is so fast that only the air counts.
func Address(m *scenario.Medium, device string) serial.Address {
	a := serial.Address{
		Device: device, Baud: 115200, BitPerS: int(1000*m.KbitPerS + 0.5), MTU: m.Frame, Airtime: m.Airtime,
		KeyUpMs: int(m.KeyUp.Round(time.Millisecond).Milliseconds()),
	}
	if a.BitPerS > a.Baud*8/10 {
		a.Baud = 4_000_000
	}
	return a
}
