package websocket

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	ws "github.com/coder/websocket"
)

// A stranger's time can be shorter than a round trip.
func TestAFriendsProofGoesWithItsRequest(t *testing.T) {
	early := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { early <- strings.Join(r.Header.Values(dialHeader), "") }))
	defer server.Close()
	calling(t, nil).Send(URL("ws://"+server.Listener.Addr().String()), []byte(sealed))
	if got := <-early; got != base64.StdEncoding.EncodeToString([]byte(sealed)) {
		t.Errorf("the request has %q", got)
	}
}

func TestAFarFriendsAnswerIsWaitedFor(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
			return
		case <-time.After(tryGap + time.Second):
		}
		if conn, err := ws.Accept(w, r, nil); err == nil {
			conn.Write(t.Context(), ws.MessageBinary, []byte(dial))
			conn.Close(ws.StatusNormalClosure, "")
		}
	}))
	defer server.Close()
	calling(t, nil).echo(t, URL("ws://"+server.Listener.Addr().String()), dial)
}

// A race for a far address takes longer than a stranger may stay, and has no sealed packet.
func TestAnEchoMakesAConnectionAFriends(t *testing.T) {
	for number, want := range map[string]step{"\x02": answered, "\x03": proven} {
		in := &incoming{life: time.NewTimer(strangerLife)}
		NewBind(t.Context(), nil).answer(in, []byte("\x30\x00\x00\x00\x00\x00"+number+strings.Repeat(".", 16)))
		if in.step != want {
			t.Errorf("after the number %q, it is at step %d", number, in.step)
		}
	}
}
