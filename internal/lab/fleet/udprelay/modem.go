//go:build linux

package udprelay

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/lab/radio"
)

// A modem is a pseudo-terminal that speaks KISS to one node.
type modem struct {
	radio   *os.File // the lab's end
	radioFd int
	line    int // the node's end, which the lab holds too so that the terminal outlives the node's process
	device  string
	first   *direction   // of the node's links on the medium; it is charged for all that the node sends
	hearers []*direction // a way to each other radio; to one that is no friend's it is like the first, and is never cut
}

// plug gives the sender of a link on the medium a modem, unless it has one, and lets the link's far end hear it.
func (m *medium) plug(way *direction, seed uint64) error {
	d := m.modems[way.from]
	if d == nil {
		d = &modem{first: way, line: -1}
		m.modems[way.from] = d
		if err := d.open(); err != nil {
			return err
		}
		for i, node := range m.air.Nodes {
			if node != way.from {
				stray := radio.New(way.channel.Conditions, seed+uint64(way.from*len(m.air.Nodes)+i))
				d.hearers = append(d.hearers, &direction{from: way.from, to: node, shard: way.shard, channel: stray})
			}
		}
	}
	d.hearers[slices.IndexFunc(d.hearers, func(h *direction) bool { return h.to == way.to })] = way
	return nil
}

func (d *modem) open() (err error) {
	const flags = unix.O_RDWR | unix.O_NOCTTY | unix.O_NONBLOCK | unix.O_CLOEXEC
	if d.radioFd, err = unix.Open("/dev/ptmx", flags, 0); err != nil {
		return err
	}
	d.radio = os.NewFile(uintptr(d.radioFd), "radio")
	number, err := unix.IoctlGetUint32(d.radioFd, unix.TIOCGPTN)
	raw := &unix.Termios{Cflag: unix.CS8 | unix.B115200} // so that it echoes nothing before the node has set it up
	if err := errors.Join(err, unix.IoctlSetPointerInt(d.radioFd, unix.TIOCSPTLCK, 0), unix.IoctlSetTermios(d.radioFd, unix.TCSETS, raw)); err != nil {
		return err
	}
	d.device = fmt.Sprint("/dev/pts/", number)
	d.line, err = unix.Open(d.device, flags, 0)
	return err
}

// listen passes the node's frames on until the modem is closed.
func (d *modem) listen(m *medium) {
	_ = serial.ReadFrames(d.radio, func(packet []byte) { m.offer(d.first, packet) })
}

// hear loses a frame if the node has not read those before it, as a serial line does.
func (d *modem) hear(packet []byte) { _, _ = unix.Write(d.radioFd, serial.Frame(packet)) }

func (d *modem) close() {
	if d.radio != nil {
		d.radio.Close()
	}
	if d.line >= 0 {
		unix.Close(d.line)
	}
}

// RadioAddress is how a node reaches its friend on a link between serial radios. It is empty for any other link.
func (r *Relay) RadioAddress(link, node int) string {
	for _, way := range r.directions[link] {
		if way != nil && way.medium != nil && way.medium.modems[node] != nil {
			a := radio.Address(&way.medium.air.Medium, way.medium.modems[node].device)
			return fmt.Sprintf("%s?baud=%d&bit_s=%d&mtu=%d&airtime=%d&keyup_ms=%d", a, a.Baud, a.BitPerS, a.MTU, a.Airtime, a.KeyUpMs)
		}
	}
	return ""
}

// ResetRadios must precede each start of a node. The last close of a real port drops what nobody read, and ends the claim
// of a process that was killed.
func (r *Relay) ResetRadios(node int) (err error) {
	for _, m := range r.media {
		if d := m.modems[node]; d != nil {
			err = errors.Join(err, unix.IoctlSetInt(d.line, unix.TIOCNXCL, 0), unix.IoctlSetInt(d.line, unix.TCFLSH, unix.TCIFLUSH))
		}
	}
	return err
}
