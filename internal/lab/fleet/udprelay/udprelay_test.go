//go:build linux

package udprelay

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/port"
	"harborline.example/voltmesh/internal/lab/radio"
)

var quick = radio.Conditions{Delay: time.Millisecond, KbitPerS: 1e6}

func start(t testing.TB, config Config) *Relay {
	t.Helper()
	r, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

// An endpoint plays a node.
type endpoint struct {
	testing.TB
	relay *Relay
	conn  *net.UDPConn
}

func listen(t testing.TB, r *Relay, node int) endpoint {
	t.Helper()
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(r.Listen(node)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return endpoint{t, r, conn}
}

func (e endpoint) send(to int, text string) {
	e.Helper()
	if _, err := e.conn.WriteToUDPAddrPort([]byte(text), e.relay.StandIn(to)); err != nil {
		e.Fatal(err)
	}
}

func (e endpoint) expect(from int, text string) {
	e.Helper()
	packet := make([]byte, 2000)
	e.conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	size, source, err := e.conn.ReadFromUDPAddrPort(packet)
	if err != nil || string(packet[:size]) != text || source != e.relay.StandIn(from) {
		e.Fatalf("got %.20q from %s (%v), want %.20q from %s", packet[:size], source, err, text, e.relay.StandIn(from))
	}
}

func TestFriendsAnswerFromWhereTheyAreDialled(t *testing.T) {
	slow := radio.Conditions{Delay: 30 * time.Millisecond, KbitPerS: 1000}
	r := start(t, Config{Nodes: 3, Links: []Link{{0, 1, slow}, {1, 2, quick}}})
	a, b, c := listen(t, r, 0), listen(t, r, 1), listen(t, r, 2)

	began := time.Now()
	a.send(1, "from a")
	b.expect(0, "from a")
	if took := time.Since(began); took < slow.Delay {
		t.Errorf("arrived after %s, before the link's delay", took)
	}
	c.send(1, "from c")
	b.expect(2, "from c")

	largest := string(make([]byte, radio.MTU-radio.Headers))
	a.send(2, "to one who is no friend")
	b.send(2, largest+largest)
	b.send(2, largest)
	c.expect(1, largest)
	if h := r.TakeHealth(); h.Strays != 1 || h.Packets != 3 || h.Overflows != 0 {
		t.Errorf("health is %+v, want 1 stray and 3 packets", h)
	}
	if got := r.Counters()[1][0]; got.Oversize != 1 || got.ControlBytes != radio.MTU {
		t.Errorf("b to c counted %+v", got)
	}
}

func TestCutSwallowsPackets(t *testing.T) {
	r := start(t, Config{Nodes: 2, Links: []Link{{0, 1, quick}}})
	a, b := listen(t, r, 0), listen(t, r, 1)
	r.SetCut(0, true)
	b.send(0, "vanishes")
	for r.Counters()[0][1].Vanished == 0 {
		time.Sleep(time.Millisecond)
	}
	r.SetCut(0, false)
	b.send(0, "arrives")
	a.expect(1, "arrives")
}

func TestOverflowsAreCounted(t *testing.T) {
	r := start(t, Config{Nodes: 2, Links: []Link{{0, 1, quick}}})
	a := listen(t, r, 0)
	r.shardOf(1).mu.Lock() // the shard falls behind
	for range 2 * socketBuffer / 500 {
		a.send(1, string(make([]byte, 1000)))
	}
	r.shardOf(1).mu.Unlock()
	if h := r.TakeHealth(); h.Overflows == 0 {
		t.Errorf("health is %+v, want overflows", h)
	}
}

func TestTrunkJoinsMachines(t *testing.T) {
	machines := []netip.AddrPort{port.ForTest(), port.ForTest()}
	var ends [2]endpoint
	for i := range ends {
		trunk := &TrunkConfig{Machines: machines, Index: i, MachineOf: []int{0, 1}, Run: 7}
		ends[i] = listen(t, start(t, Config{Nodes: 2, Links: []Link{{0, 1, quick}}, Trunk: trunk}), i)
	}
	for _, stray := range [][]byte{{}, appendFrame(nil, 8, 0, 1, []byte("old run")), appendFrame(nil, 7, 9, 1, nil)} {
		if _, err := ends[0].conn.WriteToUDPAddrPort(stray, machines[1]); err != nil {
			t.Fatal(err)
		}
	}
	ends[0].send(1, "there")
	ends[1].expect(0, "there")
	ends[1].send(0, "back")
	ends[0].expect(1, "back")
	if h := ends[1].relay.TakeHealth(); h.Strays != 3 {
		t.Errorf("health is %+v, want 3 strays", h)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, 7, 1, 2, []byte("packet")))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if from, to, packet, ok := readFrame(frame, 7); ok && !bytes.Equal(appendFrame(nil, 7, from, to, packet), frame) {
			t.Errorf("%x does not encode to itself", frame)
		}
	})
}

// BenchmarkLateness sends 150,000 packets a second round a ring of 1,000 nodes.
func BenchmarkLateness(b *testing.B) {
	const nodes, senders, perSecond = 1000, 4, 150_000
	config := Config{Nodes: nodes}
	for i := range nodes {
		config.Links = append(config.Links, Link{i, (i + 1) % nodes, radio.Conditions{Delay: 2 * time.Millisecond, KbitPerS: 20000}})
	}
	r := start(b, config)
	var ends []endpoint
	for i := range nodes {
		ends = append(ends, listen(b, r, i))
	}
	b.ResetTimer()
	began, done, packet := time.Now(), make(chan bool), string(make([]byte, 300))
	for first := range senders {
		go func() {
			for i := first; i < b.N; i += senders {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
				ends[i%nodes].send((i+1)%nodes, packet)
			}
			done <- true
		}()
	}
	for range senders {
		<-done
	}
	b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "packets/s")
	time.Sleep(10 * time.Millisecond)
	h := r.TakeHealth()
	b.ReportMetric(float64(h.Lateness.Microseconds())/float64(h.Packets), "mean-µs-late")
	b.ReportMetric(100*float64(h.Late)/float64(h.Packets), "%-over-1ms")
	b.ReportMetric(float64(h.Overflows), "overflows")
}
