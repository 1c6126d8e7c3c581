package main

import (
	"net"
	"strings"
	"testing"
)

func occupy(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestATakenWebSocketPortCostsOnlyThatListener(t *testing.T) {
	t.Parallel()
	m, address := enroll(newAuthority(t), "clinic"), freeAddress()
	m.do("init", "clinic", "--listen-ws", address)
	other := occupy(t, address)
	m.start()
	eventually(t, "a warning", func() bool { return m.warns("not_listening") })
	other.Close()
	eventually(t, "the warning to end", func() bool { return !m.warns("not_listening") })
	connection, err := net.Dial("tcp", address)
	check(t, err)
	connection.Close()
}

func TestAFailedWiFiOnLeavesTheListenerThatWorked(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	m, address := line(t, 1)[0], freeAddress()
	url := m.do("wifi", "on", "--address", address)
	for _, taken := range []string{freeAddress(), strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)} {
		occupy(t, taken)
		m.refuses("nothing was changed", "wifi", "on", "--address", taken)
		if expectCurl(t, "200", "--insecure", url); m.warns("not_listening") {
			t.Error("it warns of settings that were not kept")
		}
	}
	m.kill()
	other := occupy(t, address)
	m.start()
	eventually(t, "a warning", func() bool { return m.warns("not_listening") })
	m.do("token", "add", "meanwhile", "--can", "send")
	other.Close()
	m.do("wifi", "on")
	if expectCurl(t, "200", "--insecure", url); m.warns("not_listening") {
		t.Error("the warning stays")
	}
}
