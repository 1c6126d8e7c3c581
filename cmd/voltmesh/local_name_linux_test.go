package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
)

// inside calls open on a thread that is on the host's network. A socket stays on the network where it was made.
func (h *host) inside(open func() error) {
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		network, err := os.Open("/proc/" + h.pid + "/ns/net")
		if err == nil {
			defer network.Close()
			err = unix.Setns(int(network.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = open()
		}
		opened <- err
	}()
	check(h.t, <-opened)
}

// answersTo has the host say by multicast DNS, on one cable, that pi.local is at an address. It counts the questions.
func (h *host) answersTo(cable, address string) *atomic.Int32 {
	var socket *net.UDPConn
	h.inside(func() error {
		device, err := net.InterfaceByName(cable)
		if err == nil {
			socket, err = net.ListenMulticastUDP("udp4", device, &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353})
		}
		return err
	})
	h.t.Cleanup(func() { socket.Close() })
	asked, question := new(atomic.Int32), []byte("\x02pi\x05local\x00\x00\x01\x00\x01")
	go func() {
		query := make([]byte, 1500)
		for size, from, err := socket.ReadFromUDP(query); err == nil; size, from, err = socket.ReadFromUDP(query) {
			if bytes.Contains(query[:size], question) && asked.Add(1) > 1 { // the first is lost
				header, lifeAndSize := []byte("\x84\x00\x00\x01\x00\x01\x00\x00\x00\x00"), []byte("\x00\x00\x00\x0a\x00\x04")
				socket.WriteToUDP(slices.Concat(query[:2], header, question, question, lifeAndSize, net.ParseIP(address).To4()), from)
			}
		}
	}()
	return asked
}

func TestNetworkFindsALocalNameInTheHouse(t *testing.T) {
	for _, address := range []string{"pi.local:7117", "ws://pi.local:7120"} {
		t.Run(address, func(t *testing.T) {
			t.Parallel()
			router, pi, provider := newHost(t), newHost(t), newHost(t)
			cable("lan", router, "192.168.1.1/24", pi, "192.168.1.20/24")
			cable("wan", router, "192.0.2.1/24", provider, "192.0.2.2/24")
			router.shell("ip route add default via 192.0.2.2")
			askedOutside := provider.answersTo("wan", "192.0.2.2")
			a, b := residents(router, pi, address)
			b.node.kill()
			b.node.do("init", "b", "--listen-ws", "0.0.0.0:7120")
			b.start()
			a.node.kill()
			a.node.edit(folder.SettingsFile, "[[friend]]", "[[forward]]\nname = \"pager\"\nwebhook = \"http://pi.local:8080\"\n\n[[friend]]")
			a.start()
			eventually(t, "the status to say why", func() bool {
				return strings.Contains(a.status().Friends[0].Trouble, "answers to pi.local by multicast DNS")
			})

			var got lockedBuffer
			var hook net.Listener
			pi.inside(func() (err error) { hook, err = net.Listen("tcp4", "192.168.1.20:8080"); return err })
			defer hook.Close()
			go http.Serve(hook, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				fmt.Fprintf(&got, "%s", body)
			}))
			pi.answersTo("lan", "192.168.1.20")
			b.do("send --wait a insulin")
			got.awaits(t, `"text":"insulin"`)
			if askedOutside.Load() > 0 {
				t.Error("the router has asked its provider's network")
			}
		})
	}
}
