package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/long"
)

// A channel joins radios that are pseudo-terminals. It carries one frame at a time, and none that is too long.
type channel struct {
	t            testing.TB
	bitPerS, mtu int
	air          sync.Mutex
	radios       sync.Map // of *os.File
	bytes        atomic.Int64
}

// plug returns the radio's end, which is unplugged by closing it.
func (c *channel) plug(m *member) *os.File {
	fd, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(c.t, err)
	check(c.t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(fd, unix.TIOCGPTN)
	check(c.t, err)
	check(c.t, unix.IoctlSetTermios(fd, unix.TCSETS, &unix.Termios{Cflag: unix.CS8 | unix.B9600})) // so it echoes nothing
	radio, device := os.NewFile(uintptr(fd), "radio"), filepath.Join(m.dir, "radio")
	c.t.Cleanup(func() { radio.Close() })
	os.Remove(device)
	check(c.t, os.Symlink(fmt.Sprint("/dev/pts/", number), device))
	c.radios.Store(m, radio)
	go serial.ReadFrames(radio, func(packet []byte) {
		c.air.Lock()
		defer c.air.Unlock()
		c.bytes.Add(int64(len(packet)))
		time.Sleep(time.Duration(len(packet)) * 8 * time.Second / time.Duration(c.bitPerS))
		for at, other := range c.radios.Range {
			if at != m && len(packet) <= c.mtu {
				other.(*os.File).Write(serial.Frame(packet))
			}
		}
	})
	return radio
}

func (c *channel) befriend(a, b *member) {
	c.add(a, b)
	c.add(b, a)
}

func (c *channel) add(m, friend *member) {
	m.do("friend", "add", friend.do("friend", "card"), "--address", fmt.Sprintf("kiss:%s/radio?baud=115200&bit_s=%d&mtu=%d", m.dir, c.bitPerS, c.mtu))
}

func TestThreeNodesShareARadioChannelAndOneIsUnplugged(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, c := newAuthority(t), &channel{t: t, bitPerS: 38400, mtu: 200}
	home, mast, clinic := enroll(authority, "home"), enroll(authority, "mast"), enroll(authority, "clinic")
	c.befriend(home, mast)
	c.befriend(mast, clinic)
	c.plug(home)
	c.plug(mast)
	radio, text := c.plug(clinic), strings.Repeat("insulin ", 300)+"now"
	for _, m := range []*member{home, mast, clinic} {
		m.start()
	}
	home.do("send", "clinic", text, "--wait")
	check(t, os.Remove(filepath.Join(clinic.dir, "radio")))
	radio.Close()
	home.do("send", "clinic", "still there?")
	eventually(t, "the status to name the radio", func() bool {
		return slices.ContainsFunc(clinic.status().Friends, func(f client.FriendStatus) bool { return strings.Contains(f.Trouble, "radio at") })
	})
	c.plug(clinic)
	home.do("send", "clinic", "good", "--wait")
	clinic.expectInbox("home: "+text, "home: still there?", "home: good")
}

// Each direwolf plays its modem's sound into a pipe, which the other hears.
func TestMailCrossesTwoDirewolves(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, dir := newAuthority(t), t.TempDir()
	ends := []*member{enroll(authority, "home"), enroll(authority, "clinic")}
	for _, m := range ends {
		check(t, unix.Mkfifo(filepath.Join(dir, m.name), 0o600))
		pipe, err := os.OpenFile(filepath.Join(dir, m.name), os.O_RDWR, 0) // or the first would wait for the second
		check(t, err)
		defer pipe.Close()
	}
	for i, m := range ends {
		own := filepath.Join(dir, m.name)
		check(t, os.WriteFile(own+".alsa", fmt.Appendf(nil, `pcm.air { type file slave.pcm { type null } file %q }`, filepath.Join(dir, ends[1-i].name)), 0o600))
		check(t, os.WriteFile(own+".conf", []byte("ADEVICE stdin air\nARATE 48000\nMODEM 9600\nFULLDUP ON\nTXDELAY 10\nTXTAIL 5\nAGWPORT 0\nKISSPORT 0\n"), 0o600))
		out := background(t, "sh", "-c", `ALSA_CONFIG_PATH=$1.alsa exec stdbuf -oL "$0" -t 0 -q hd -p -c "$1.conf" <>"$1"`, need(t, "direwolf"), own)
		out.awaits(t, "/dev/pts/")
		m.do("friend", "add", ends[1-i].do("friend", "card", "--address", "kiss:"+regexp.MustCompile(`/dev/pts/\d+`).FindString(out.String())))
		m.start()
	}
	ends[0].do("send", "clinic", "need insulin", "--wait")
	ends[1].expectInbox("home: need insulin")
}

var slowRadio = flag.Bool("radio", false, "run the benchmark of a radio, which takes eight minutes")

func BenchmarkARadioOfOneKbit(b *testing.B) {
	if !*slowRadio {
		b.Skip("it needs -radio")
	}
	const idle = 5 * time.Minute // four heartbeats
	authority, c := newAuthority(b), &channel{t: b, bitPerS: 1000, mtu: 255}
	home, clinic := enroll(authority, "home"), enroll(authority, "clinic")
	c.befriend(home, clinic)
	for _, m := range []*member{home, clinic} {
		c.plug(m)
		m.start()
	}
	send := func() {
		sent, err := home.api.Send(b.Context(), "clinic", []byte("need insulin"), client.SendOptions{})
		check(b, err)
		if outcome, err := home.api.Sent(b.Context(), sent.ID, 3*time.Minute); outcome.State != client.Delivered {
			b.Fatal(outcome, err)
		}
	}
	began := time.Now()
	home.awaitLink(clinic)
	send()
	first := time.Since(began)
	time.Sleep(idle / 4)
	c.bytes.Store(0)
	time.Sleep(idle)
	share := float64(c.bytes.Swap(0)) * 8 / float64(c.bitPerS) / idle.Seconds()
	for b.Loop() {
		send()
	}
	b.ReportMetric(first.Seconds(), "s-for-the-first")
	b.ReportMetric(100*share, "%-when-idle")
	b.ReportMetric(float64(c.bytes.Load())/float64(b.N), "bytes/letter")
}

func TestARadioIsHeardThoughNothingIsSentOnIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, c := newAuthority(t), &channel{t: t, bitPerS: 38400, mtu: 200}
	hub := enroll(authority, "hub")
	c.befriend(hub, enroll(authority, "clinic"))
	hub.refuses(unchecked, "announce", authority.do("network", "revoke", "clinic"))
	clinic := replaceClinic(authority, hub)
	c.add(clinic, hub)
	for _, m := range []*member{hub, clinic} {
		c.plug(m)
		m.start()
	}
	clinic.awaitLink(hub)
}

func TestAnOldCopyOfTheFolderRenewsNoAirtime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, c := newAuthority(t), &channel{t: t, bitPerS: 9600, mtu: 255}
	home, mast := enroll(authority, "home"), enroll(authority, "mast")
	home.do("friend", "add", mast.do("friend", "card"), "--address", "kiss:"+home.dir+"/radio?bit_s=9600&airtime=1")
	home.start()
	home.kill()
	old := filepath.Join(t.TempDir(), "old")
	check(t, os.CopyFS(old, os.DirFS(home.dir)))
	c.plug(home)
	home.start()
	eventually(t, "a dial after a plain restart", func() bool { return c.bytes.Load() > 0 })
	home.kill()

	check(t, os.RemoveAll(home.dir))
	check(t, os.Rename(old, home.dir))
	c = &channel{t: t, bitPerS: c.bitPerS, mtu: c.mtu}
	c.plug(home)
	home.start()
	time.Sleep(8 * time.Second) // a first dial takes about half of that
	if sent := c.bytes.Load(); sent > 0 {
		t.Errorf("it sent %d bytes, minutes before it has earned a session", sent)
	}
}
