package udp

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// Whatever their sizes and addresses, packets that waited for Flush arrive whole, apart and in order.
func TestConvoysArriveAsTheirPackets(t *testing.T) {
	for _, c := range []struct{ listen, reach string }{{"127.0.0.1:0", "127.0.0.1"}, {"0.0.0.0:0", "127.0.0.1"}, {"[::]:0", "127.0.0.1"}, {"[::]:0", "::1"}} {
		t.Run(c.listen+" to "+c.reach, func(t *testing.T) {
			s, port := open(t, c.listen)
			ip, dice := netip.MustParseAddr(c.reach), rand.New(rand.NewPCG(1, 2))
			var friends [2]*Socket
			var ports [2]uint16
			for i := range friends {
				friends[i], ports[i] = open(t, c.listen)
			}
			var b *Bind
			heard := make(bell, 1)
			b = NewBind(s, nil, func(burst Burst) { b.Deliver(0, burst, heard) })
			b.Serve(s)
			friends[0].send(netip.AddrPortFrom(ip, port), []byte("so that answers to this one name their source"))
			<-heard

			for range 50 {
				var sent [2][][]byte
				b.convoy.open = true
				for to, size, n := 0, 1200, dice.IntN(2*longestConvoy); n > 0; n-- {
					switch dice.IntN(30) {
					case 0:
						to = 1 - to
					case 1:
						size = 1 + dice.IntN(1200)
					}
					packet := bytes.Repeat([]byte{byte(n)}, size)
					sent[to] = append(sent[to], packet)
					b.Send(0, Endpoint(netip.AddrPortFrom(ip, ports[to])), packet)
				}
				b.Flush(0)
				for to, friend := range friends {
					for i, want := range sent[to] {
						got := make([]byte, maxDatagram)
						friend.conn.SetReadDeadline(time.Now().Add(time.Minute))
						if n, err := friend.conn.Read(got); err != nil || !bytes.Equal(got[:n], want) {
							t.Fatalf("packet %d has %d bytes, not %d, or other ones: %v", i, n, len(want), err)
						}
					}
				}
			}
		})
	}
}
