package websocket

import (
	"net"
	"time"
)

// TCP doubles its wait with each loss in a row. Once over half of the round trips fail, which takes a loss of 30% each
// way, the mean wait has no bound. So the kernel is told to keep to a few round trips, where it can be.

// retuneGap is how often that follows the round trip, which grows with the queue on a slow wire.
const retuneGap = time.Second

type persistent struct {
	*net.TCPConn
	tunedAt time.Time
}

func persist(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	limitBackOff(tcp)
	return &persistent{tcp, time.Now()}
}

// Read is for one goroutine at a time.
func (p *persistent) Read(into []byte) (int, error) {
	if time.Since(p.tunedAt) >= retuneGap {
		p.tunedAt = time.Now()
		limitBackOff(p.TCPConn)
	}
	return p.TCPConn.Read(into)
}

type persistentListener struct{ net.Listener }

func (l persistentListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return persist(conn), err
}
