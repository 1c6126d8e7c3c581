package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/link"
)

func TestNetworkOfIPv6Only(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ a, b, dial, heard string }{
		"global":     {"2001:db8::1/64", "2001:db8::2/64", "[2001:db8::2]:7117", "[2001:db8::2]:7117"},
		"link-local": {"fe80::1/64", "fe80::2/64", "[fe80::2%wire]:7117", "[fe80::"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			left, right := newHost(t), newHost(t)
			cable("wire", left, c.a, right, c.b)
			a, b := residents(left, right, c.dial)
			a.reaches(b, c.heard)
			b.reaches(a, "[")
		})
	}
}

// Only the last of the name's addresses works. Then b moves while it is off, so that only the name can lead to it.
func TestNetworkWithAFriendByName(t *testing.T) {
	long.Test(t)
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("four", left, "192.0.2.1/24", right, "192.0.2.2/24")
	cable("six", left, "2001:db8::1/64", right, "2001:db8::9/64")
	left.name("192.0.2.7 b.test", "192.0.2.8 b.test", "198.51.100.1 b.test", "2001:db8::7 b.test", "2001:db8::8 b.test", "2001:db8::9 b.test")
	a, b := residents(left, right, "b.test:7117")
	a.reaches(b, "[2001:db8::9]:7117")

	b.node.kill()
	right.shell("ip address del 2001:db8::9/64 dev six")
	left.name("192.0.2.2 b.test")
	b.start()
	a.reaches(b, "192.0.2.2:7117")

	// The name server fails, and the last answer still serves.
	left.name()
	b.node.kill()
	b.start()
	b.reaches(a, "192.0.2.1:7117")
}

// Each time the public side speaks first, to a mapping that is gone.
func TestNetworkBehindANAT(t *testing.T) {
	long.Test(t)
	t.Parallel()
	home, router, public := newHost(t), newHost(t), newHost(t)
	cable("lan", home, "198.51.100.2/24", router, "198.51.100.1/24")
	cable("wan", router, "203.0.113.10/24", public, "203.0.113.1/24")
	home.shell("ip route add default via 198.51.100.1")
	const translate = `nft 'flush ruleset; table ip nat { chain out { type nat hook postrouting priority 100; oifname wan meta l4proto udp masquerade to :%d; }; }'`
	router.shell("echo 1 >/proc/sys/net/ipv4/ip_forward; "+translate, 40001)
	a, b := residents(home, public, "203.0.113.1:7117")
	b.reaches(a, "203.0.113.10:40001")

	// Linux forgets the mappings of an address that is removed.
	router.shell(translate+"; ip address flush dev wan; sleep 0.2; ip address add 203.0.113.10/24 dev wan", 40002)
	b.reaches(a, "203.0.113.10:40002")
	router.shell("ip address flush dev wan; ip address add 203.0.113.20/24 dev wan")
	b.reaches(a, "203.0.113.20:40002")

	b.node.kill()
	b.start()
	b.reaches(a, "203.0.113.20:40002")
	a.reaches(b, "203.0.113.1:7117")
}

// Only a has the cap in its settings. Both offer far more, on a wire that would take it at once.
func TestNetworkWithACap(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const bytesPerSecond = 400 * 125
	left, right := newHost(t), newHost(t)
	cable("wire", left, "2001:db8::1/64", right, "2001:db8::2/64")
	a, b := residents(left, right, "[2001:db8::2]:7117", "--cap-kbit-s", "400")
	a.reaches(b, "[2001:db8::2]")
	body := filepath.Join(t.TempDir(), "body")
	check(t, os.WriteFile(body, make([]byte, mail.MaxBody), 0o600))

	start := time.Now()
	sent := map[string]func() int{"a": left.count("sent", ""), "b": right.count("sent", "")}
	eventually(t, "large messages to cross both ways", func() bool {
		for from, to := range map[resident]string{a: "b", b: "a"} {
			if from.status().Mail.Accepted < 3 {
				from.do("send " + to + " <" + body)
			}
			bytes := sent[from.node.name]()
			if most := link.CapBurst + bytesPerSecond*(time.Since(start)+40*time.Millisecond).Seconds(); float64(bytes) > most {
				t.Fatalf("%s sent %d bytes in %v, and its cap allows %.0f", from.node.name, bytes, time.Since(start), most)
			}
		}
		return a.status().Mail.Unread == 3 && b.status().Mail.Unread == 2
	})
	for name, bytes := range sent {
		if t.Logf("%s sent %d bytes in %v", name, bytes(), time.Since(start)); bytes() < 2*mail.MaxBody {
			t.Error("the counter missed some")
		}
	}
}

func TestNetworkRenewsKeys(t *testing.T) {
	if !*allNetworks {
		t.Skip("it takes over two minutes: use -networks")
	}
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "192.0.2.1/24", right, "192.0.2.2/24")
	a, b := residents(left, right, "192.0.2.2:7117")
	a.reaches(b, "192.0.2.2")
	time.Sleep(100 * time.Second)

	const kind = "@th,64,8 & 7 " // of the packet, behind the UDP header
	both := []resident{a, b}

	var commits, adverts [2]uint64
	var renewed, handshakes [2]func() int
	for i, r := range both {
		status := r.status()
		commits[i], adverts[i] = status.Store.Commits, status.AdvertsSent
		renewed[i], handshakes[i] = r.count("renewed", kind+"== 4"), r.count("handshakes", kind+"< 3")
	}
	eventually(t, "both to use their second keys", func() bool { time.Sleep(time.Second); return renewed[0]() > 0 && renewed[1]() > 0 })
	for i, r := range both {
		s := r.status()
		if s.Store.Commits != commits[i] || s.AdvertsSent != adverts[i] || s.BadPackets > 0 || s.Friends[0].Deaths > 0 || handshakes[i]() > 0 {
			t.Errorf("after %d commits and %d adverts, and with %d bytes of handshakes: %+v", commits[i], adverts[i], handshakes[i](), s)
		}
	}
	a.reaches(b, "192.0.2.2")
	b.reaches(a, "192.0.2.1")
}

// Left alone, the kernel would answer from the address that a did not dial, and a's firewall would drop that.
func TestNetworkAnswersFromTheAddressThatWasDialled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ a, b, second, dial, then string }{
		"IPv4": {"192.0.2.1/24", "192.0.2.2/24", "192.0.2.3/24", "192.0.2.3:7117", "192.0.2.2:7117"},
		"IPv6": {"2001:db8::1/64", "2001:db8::2/64", "2001:db8::8003/64", "[2001:db8::8003]:7117", "[2001:db8::2]:7117"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			left, right := newHost(t), newHost(t)
			cable("wire", left, c.a, right, c.b)
			right.shell("ip address add %s dev wire preferred_lft 0", c.second)
			left.shell("nft 'table inet strict { chain in { type filter hook input priority 0; meta l4proto udp ct state new drop; }; }'")
			a, b := residents(left, right, c.dial)
			a.reaches(b, c.dial)

			left.shell("nft flush ruleset")
			right.shell("ip address del %s dev wire", c.second)
			b.reaches(a, "")
			a.reaches(b, c.then)
		})
	}
}

// The node starts before its cable is there. It cannot bind to an interface that is missing, but it can to an address.
func TestNetworkThatComesUpLate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ a, b, listen string }{
		"IPv4":       {"192.0.2.1/24", "192.0.2.2/24", "192.0.2.2:7117"},
		"IPv6":       {"2001:db8::1/64", "2001:db8::2/64", "[2001:db8::2]:7117"},
		"link-local": {"fe80::1/64", "fe80::2/64", "[fe80::2%wire]:7117"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			left, right := newHost(t), newHost(t)
			a, b := residents(left, right, c.listen)
			b.node.kill()
			b.node.edit(folder.SettingsFile, folder.DefaultListen, c.listen)
			b.node.process = b.command(binary, "run", "--dir", b.node.dir)
			b.node.process.Stderr = &b.node.log
			check(t, b.node.process.Start())
			eventually(t, "the node to say so", func() bool { return strings.Contains(b.node.log.String(), c.listen+" is not up yet") })
			if name != "link-local" {
				eventually(t, "it to run meanwhile", func() bool { return strings.Contains(b.node.log.String(), "is running") })
			}
			cable("wire", left, c.a, right, c.b)
			a.reaches(b, "")
		})
	}
}
