package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
)

// Proof is what /healthz answers to a challenge, so that a command can tell the node from another program on its port.
func Proof(token, challenge string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("voltmesh api proof 1 " + challenge))
	return hex.EncodeToString(mac.Sum(nil))
}

// prove answers such a call, and keeps its connection. The Wi-Fi's listener must not, or it could be asked on another's behalf.
func (s *server) prove(w http.ResponseWriter, r *http.Request) (asked bool) {
	if asked = r.Method == http.MethodGet && r.URL.Path == "/healthz" && r.ContentLength == 0 && r.URL.Query().Has("challenge"); asked {
		answer(w, http.StatusOK, map[string]any{"ok": true, "proof": Proof(string(s.token), r.URL.Query().Get("challenge"))})
	}
	return asked
}
