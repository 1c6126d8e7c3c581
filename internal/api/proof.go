package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strconv"

	"harborline.example/voltmesh/internal/access"
)

// Proof is what /healthz answers to a challenge, so that a command can tell the node from another program on its port.
func Proof(token, challenge string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("voltmesh api proof 1 " + challenge))
	return hex.EncodeToString(mac.Sum(nil))
}

// LimitedProof is that for a limited token, of which the node has only the digest.
func LimitedProof(digest access.Digest, challenge string) string {
	return Proof(string(digest[:]), challenge)
}

// prove answers such a call, and keeps its connection. The Wi-Fi's listener must not do so for the owner's token, or it
// could be asked on another's behalf.
func (s *server) prove(w http.ResponseWriter, r *http.Request, onWiFi bool) (answered bool) {
	if r.Method != http.MethodGet || r.URL.Path != "/healthz" || r.ContentLength != 0 || !r.URL.Query().Has("challenge") {
		return false
	}
	query := r.URL.Query()
	var grant *access.Grant
	if pass, err := strconv.ParseUint(query.Get("for"), 16, 64); err == nil && access.Pass(pass) != access.DigestOf(string(s.token)).Pass() {
		if grant, err = s.backend.GrantWith(access.Pass(pass)); err != nil {
			refuse(w, err)
			return true
		}
	}
	proof := Proof(string(s.token), query.Get("challenge"))
	if grant != nil {
		proof = LimitedProof(grant.Digest, query.Get("challenge"))
	} else if onWiFi {
		return false
	}
	answer(w, http.StatusOK, map[string]any{"ok": true, "proof": proof})
	return true
}
