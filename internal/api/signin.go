package api

import (
	"errors"
	"net/http"
	"strings"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/host/folder"
)

// SignIns are the part of a [Backend] for the tokens from before a lost disk.
type SignIns interface {
	// MayBeRevoked is [access.Token.Dormant] for a node whose mail is closed while it waits for friends.
	MayBeRevoked(access.Pass) bool
	// Vouched reports whether the token is new, or the whole log has been heard since the process began.
	Vouched(access.Pass) bool
	// SignIn is [folder.SignIn].
	SignIn(proof, passphrase, token, from string) error
}

const signInPath = "/v1/sign-in"

// unlessDormant has those routes refuse such calls.
func (s *server) unlessDormant(routes []route) []route {
	for i, route := range routes {
		routes[i].handler = func(w http.ResponseWriter, r *http.Request) {
			if s.isDormantFor(callerOf(r), route) {
				refuse(w, access.ErrDormant)
			} else {
				route.handler(w, r)
			}
		}
	}
	return routes
}

// isDormantFor reports whether a call must wait, since an absent friend may know that its token is revoked. Such a token may
// change nothing, or it could give that friend up. Most calls that show mail are refused later, for want of a desk.
func (s *server) isDormantFor(c caller, call route) bool {
	switch {
	case c.Grant == owner || call.pattern == signInPath:
		return false
	case call.method == http.MethodGet || call.pattern == "/v1/code":
		return c.Dormant && (call.needs == access.Send || strings.HasPrefix(call.pattern, "/v1/people"))
	}
	return c.Dormant || call.needs&(access.Send|access.Person) == 0 && s.backend.MayBeRevoked(c.Digest.Pass()) // closed mail refuses the others itself
}

// signIn is the way in for a home with no terminal, whose token is dormant. Nothing shows that token to be in force. But
// whoever has the node's key could run the node on another machine anyway.
func (s *server) signIn(r *http.Request) (any, error) {
	body, err := readBackup(r)
	if err != nil {
		return nil, err
	}
	var given joining
	if err := readWhole(body, &given); err != nil {
		return nil, badRequest(`the body must be {"text": "BACKUP", "passphrase": "WORDS", "token": "NEW"}`)
	}
	if err = s.backend.SignIn(given.Text, folder.Passphrase(given.Passphrase), given.Token, hostOf(r)); errors.Is(err, folder.ErrNoProof) {
		return nil, badRequest("%v", err)
	}
	return done, err
}
