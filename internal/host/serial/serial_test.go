package serial

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

func FuzzAFrameIsFoundAfterAnyNoise(f *testing.F) {
	f.Add([]byte{escape}, []byte{end, escape, escapedEnd, escapedEscape})
	f.Add(make([]byte, 5000), make([]byte, link.MaxPacket))
	f.Fuzz(func(t *testing.T, noise, packet []byte) {
		var last []byte
		ReadFrames(bytes.NewReader(append(bytes.Clone(noise), Frame(packet)...)), func(p []byte) {
			if last = bytes.Clone(p); len(p) > link.MaxPacket {
				t.Errorf("a packet of %d bytes", len(p))
			}
		})
		if len(packet) > 0 && len(packet) <= link.MaxPacket && !bytes.Equal(last, packet) {
			t.Errorf("got %x", last)
		}
	})
}

func FuzzAddress(f *testing.F) {
	f.Add("kiss:/dev/ttyUSB0?baud=115200&bit_s=1200&mtu=200&airtime=1")
	f.Add("kiss:/a?mtu=199")
	f.Add("kiss")
	f.Fuzz(func(t *testing.T, text string) {
		if a, err := Parse(text); err == nil && (a.MTU < link.LeastMTU || a.BitPerS <= 0 || a.Airtime <= 0 || a.Device[0] != '/') {
			t.Errorf("took %#v", a)
		}
	})
}

// The radio sends all that it may. An image of the machine is put back once, which renews its allowance.
func TestNoHourHasMoreThanItsAirtimeThoughAnImageIsPutBack(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		a := Address{BitPerS: 300 << dice.IntN(6), Airtime: []int{1, 10, 50}[dice.IntN(3)]}
		type burst struct {
			from time.Time
			took time.Duration
		}
		var account airtime
		var hour []burst
		var sum, most time.Duration
		restoreAt := time.Unix(900+dice.Int64N(1800), 0)
		for now, end := time.Unix(0, 0), time.Unix(4*3600, 0); now.Before(end); now = now.Add(time.Duration(dice.IntN(200)) * time.Millisecond) {
			if !restoreAt.IsZero() && now.After(restoreAt) {
				account.allowance, restoreAt = 0, time.Time{}
			}
			if packet := make([]byte, 20+dice.IntN(200)); account.admit(now, a, packet) {
				sent := burst{account.idle.Add(-a.onAir(packet)), a.onAir(packet)}
				for hour, sum = append(hour, sent), sum+sent.took; sent.from.Sub(hour[0].from) > time.Hour; hour = hour[1:] {
					sum -= hour[0].took
				}
				most = max(most, sum)
			}
		}
		if limit := time.Hour / 100 * time.Duration(a.Airtime); most > limit || most < limit*9/10 {
			t.Errorf("%#v sent for %v in its fullest hour", a, most)
		}
	}
}

func TestOnlyASerialPortIsOpened(t *testing.T) {
	for _, device := range []string{"/dev/null", t.TempDir()} {
		if _, err := open(Address{Device: device}); err == nil || !strings.Contains(err.Error(), "not a serial port") {
			t.Errorf("%s: %v", device, err)
		}
	}
}

func TestARadioThatIsNoLongerListedIsGivenNothing(t *testing.T) {
	b, a := NewBind(t.Context(), nil, "", nil), Address{Device: "radio", Baud: 9600, BitPerS: 9600, MTU: 255, Airtime: 100}
	r := &radio{queue: make(chan []byte, mostQueued), served: true}
	b.radios[a.Device] = r
	for _, listed := range [][]Address{{a}, nil} {
		b.Listen(listed)
		b.Send(a, []byte("ping"))
		if sent := <-r.queue != nil; sent != (listed != nil) || len(r.queue) > 0 {
			t.Errorf("with %d listed, it sent: %v", len(listed), sent)
		}
	}
}
