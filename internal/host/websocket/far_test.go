package websocket

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
