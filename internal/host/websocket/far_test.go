package websocket

import (
	"testing"
	"time"

	ws "github.com/coder/websocket"
)

func TestAFarFriendHasTimeToProveItself(t *testing.T) {
	t.Parallel()
	conn, err := calling(t, nil).connect(URL("ws://"+listening(t)), []byte(dial))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.CloseNow()
	conn.Read(t.Context())
	time.Sleep(strangerLife + time.Second/2)
	conn.Write(t.Context(), ws.MessageBinary, []byte(sealed))
	if _, got, err := conn.Read(t.Context()); string(got) != sealed {
		t.Errorf("got %q, %v", got, err)
	}
}
