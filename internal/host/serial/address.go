package serial

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

const scheme = "kiss:"

// overhead stands for a radio's preamble, header and checksum, in bytes.
const overhead = 12

// An Address is a radio and how to use it. It is the endpoint of all friends on its channel.
type Address struct {
	Device  string
	Baud    int // of the serial line
	BitPerS int // on the air
	MTU     int
	Airtime int // the percentage of any hour in which it may send
	KeyUpMs int // how long it transmits before and after each frame
}

// IsAddress reports whether one of a friend's addresses is meant for a radio.
func IsAddress(text string) bool { return strings.HasPrefix(strings.ToLower(text), scheme+"/") }

// Parse reads such an address.
func Parse(text string) (Address, error) {
	device, query, _ := strings.Cut(text[min(len(scheme), len(text)):], "?")
	a := Address{Device: filepath.Clean(device), Baud: 9600, MTU: 255, Airtime: 100}
	options, err := url.ParseQuery(query)
	if err != nil || !IsAddress(text) || strings.ContainsFunc(text, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return a, fmt.Errorf("%.80q is not kiss:DEVICE, such as kiss:/dev/ttyUSB0?baud=9600&bit_s=1200", text)
	}
	for key, values := range options {
		option, known := map[string]struct {
			into        *int
			least, most int
		}{"baud": {&a.Baud, 300, 4e6}, "bit_s": {&a.BitPerS, 300, 4e6}, "mtu": {&a.MTU, link.LeastMTU, link.MaxPacket}, "airtime": {&a.Airtime, 1, 100},
			"keyup_ms": {&a.KeyUpMs, 0, 2550}}[key]
		if !known {
			return a, fmt.Errorf("a radio has no option %.80q: it takes baud, bit_s, mtu, airtime and keyup_ms", key)
		}
		if *option.into, err = strconv.Atoi(values[0]); err != nil || len(values) > 1 || *option.into < option.least || *option.into > option.most {
			return a, fmt.Errorf("a radio's %s is one number from %d to %d", key, option.least, option.most)
		}
	}
	if line := a.Baud * 8 / 10; a.BitPerS == 0 || a.BitPerS > line {
		a.BitPerS = line
	}
	return a, nil
}

// Transport is part of [link.Endpoint].
func (a Address) Transport() link.Transport {
	return link.Transport{MTU: a.MTU, Overhead: overhead, BitPerS: a.BitPerS, Airtime: a.Airtime % 100, KeyUp: time.Duration(a.KeyUpMs) * time.Millisecond}
}

func (a Address) limited() bool { return a.Transport().Airtime > 0 }

func (a Address) String() string { return scheme + a.Device }

func (a Address) onAir(packet []byte) time.Duration {
	return a.Transport().OnAir(len(packet))
}
