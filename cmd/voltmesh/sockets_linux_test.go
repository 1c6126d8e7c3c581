package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func TestNetworkWhoseInterfaceIsMadeAgain(t *testing.T) {
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "fe80::1/64", right, "fe80::2/64")
	a, b := residents(left, right, "[fe80::2%wire]:7117")
	b.node.kill()
	b.node.edit(folder.SettingsFile, folder.DefaultListen, "[fe80::2%wire]:7117")
	b.start()
	a.reaches(b, "[fe80::2")
	left.shell("ip link del wire")
	cable("wire", left, "fe80::1/64", right, "fe80::2/64")
	a.reaches(b, "[fe80::2")
}

func TestNetworkTakesIPv6ThoughLoopbackComesUpLate(t *testing.T) {
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "2001:db8::1/64", right, "2001:db8::2/64")
	a, b := residents(left, right, "[2001:db8::2]:7117")
	b.node.kill()
	right.shell("ip link set lo down; ip address flush dev lo")
	b.node.process = b.command(binary, "run", "--dir", b.node.dir)
	b.node.process.Stderr = &b.node.log
	check(t, b.node.process.Start())
	eventually(t, "the node to run again", func() bool { return strings.Count(b.node.log.String(), "is running") == 2 })
	right.shell("ip link set lo up")
	a.reaches(b, "[2001:db8::2]")
}

func TestNetworkShowsSendsThatFail(t *testing.T) {
	t.Parallel()
	a, _ := residents(newHost(t), newHost(t), "192.0.2.2:7117")
	eventually(t, "the status and the log to say so", func() bool {
		s := a.status()
		return s.FailedSends > 0 && strings.Contains(s.Friends[0].Trouble, "network is unreachable") && strings.Contains(a.node.log.String(), "could not be sent")
	})
}

// The friend is at both ends of two cables. The one in use stops taking packets, and those fill the socket's buffer.
func TestNetworkWithAnInterfaceThatStalls(t *testing.T) {
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("radio", left, "192.0.2.1/24", right, "192.0.2.2/24")
	left.name("192.0.2.2 b.test", "198.51.100.2 b.test")
	a, b := residents(left, right, "b.test:7117")
	a.reaches(b, "192.0.2.2")
	a.shrinkSendBuffer()
	if out, err := left.command(strings.Fields("tc qdisc add dev radio root tbf rate 8bit burst 1600 limit 1500000")...).CombinedOutput(); err != nil {
		t.Skipf("no interface can be stalled: %v: %s", err, out)
	}
	body := filepath.Join(t.TempDir(), "body")
	check(t, os.WriteFile(body, make([]byte, mail.MaxBody), 0o600))
	a.do("send b <" + body)
	eventually(t, "the link to go down", func() bool { return !a.status().Friends[0].Up })

	// The second port would get by a full socket only after many dials, and only to a friend who cannot reach the first.
	right.shell("nft 'table inet only { chain in { type filter hook input priority 0; udp sport != 7117 drop; }; }'")
	cable("wire", left, "198.51.100.1/24", right, "198.51.100.2/24")
	eventually(t, "the message to take the other cable", func() bool { return b.status().Mail.Unread == 1 })
	if a.status().FailedSends == 0 {
		t.Error("no send failed")
	}
}

// shrinkSendBuffer gives the node's socket the least buffer that there is.
func (r resident) shrinkSendBuffer() {
	pid := r.node.process.Process.Pid
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		r.t.Skip("the node's socket is out of reach:", err)
	}
	defer unix.Close(process)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	check(r.t, err)
	for _, file := range files {
		theirs, _ := strconv.Atoi(file.Name())
		fd, err := unix.PidfdGetfd(process, theirs, 0)
		if err == unix.EBADF { // it has been closed since
			continue
		} else if err != nil {
			r.t.Skip("the node's socket is out of reach:", err)
		}
		if kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind == unix.SOCK_DGRAM {
			check(r.t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 0))
		}
		unix.Close(fd)
	}
}

// The first server is silent, and the second drops questions for IPv6 addresses.
func TestNetworkWithPoorNameServers(t *testing.T) {
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "192.0.2.1/24", right, "192.0.2.2/24")
	left.shell(`printf 'nameserver 127.0.0.2\nnameserver 127.0.0.3\n' >/etc/resolv.conf`)
	left.listenUDP("127.0.0.2:53")
	left.serveNames("127.0.0.3:53")
	a, b := residents(left, right, "b.test:7117")
	a.reaches(b, "192.0.2.2")
}

func TestNetworkWhoseNameServersAreReplaced(t *testing.T) {
	long.Test(t)
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "192.0.2.1/24", right, "192.0.2.2/24")
	left.shell(`printf 'nameserver 127.0.0.2\noptions timeout:30 attempts:5\n' >/etc/resolv.conf`)
	silent := left.listenUDP("127.0.0.2:53")
	left.serveNames("127.0.0.3:53")
	a, b := residents(left, right, "b.test:7117")
	check(t, silent.SetReadDeadline(time.Now().Add(patience)))
	_, _, err := silent.ReadFrom(make([]byte, 1500))
	check(t, err)
	left.shell(`echo nameserver 127.0.0.3 >/etc/resolv.conf`)
	a.reaches(b, "192.0.2.2")
}

// serveNames gives 192.0.2.2 for every name, and drops all questions for IPv6 addresses.
func (h *host) serveNames(address string) {
	server := h.listenUDP(address)
	go func() {
		for query := make([]byte, 1500); ; {
			_, asker, err := server.ReadFrom(query)
			if err != nil {
				return
			}
			const header, typeA = 12, "\x00\x01\x00\x01"
			if question := query[header : header+bytes.IndexByte(query[header:], 0)+5]; bytes.HasSuffix(question, []byte(typeA)) {
				server.WriteTo(slices.Concat(query[:2], []byte("\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00"), question,
					[]byte("\xc0\x0c"+typeA+"\x00\x00\x00\x3c\x00\x04"), []byte{192, 0, 2, 2}), asker)
			}
		}
	}()
}

func (h *host) listenUDP(address string) (conn net.PacketConn) {
	network, err := os.Open("/proc/" + h.pid + "/ns/net")
	check(h.t, err)
	defer network.Close()
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // and it ends with this goroutine
		err := unix.Setns(int(network.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			conn, err = net.ListenPacket("udp4", address)
		}
		done <- err
	}()
	check(h.t, <-done)
	h.t.Cleanup(func() { conn.Close() })
	return conn
}
