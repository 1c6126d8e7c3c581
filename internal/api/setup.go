package api

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io/fs"
	"log"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/page"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// A setup serves a node that has not joined. Only the page uses its calls.
type setup struct {
	folder.Setup
	dir       string
	overheard *atomic.Bool // the code has come without TLS
}

// NewSetupServer returns the server of such a node. It does nothing for a caller who lacks the code.
func NewSetupServer(ctx context.Context, dir string, settings folder.Setup, errorLog *log.Logger) *Server {
	s, u := new(server), setup{settings, dir, new(atomic.Bool)}
	s.memory.limit(maxMemory)
	calls := router([]route{
		{http.MethodGet, "/v1/setup", access.Admin, s.serve(http.StatusOK, u.request), []string{"page"}},
		{http.MethodPut, "/v1/setup/name/{name...}", access.Admin, s.serve(http.StatusOK, u.name), nil},
		{http.MethodPost, "/v1/setup/check", access.Admin, s.serve(http.StatusOK, u.check), nil},
		{http.MethodPost, "/v1/setup/join", access.Admin, s.serve(http.StatusOK, u.join), nil},
	})
	server := newServer(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch saved, err := folder.ReadSetup(dir); {
		case page.Serve(w, r):
		case !strings.HasPrefix(r.URL.Path, "/v1/setup"), err == nil && saved != settings: // then this server is about to be replaced
			w.Header().Set("Connection", "close")
			refuse(w, refusal(http.StatusServiceUnavailable, "not_set_up", "the node has not joined a network yet"))
		case subtle.ConstantTimeCompare([]byte(secretOf(r)), []byte(u.Code)) != 1:
			w.Header().Set("Connection", "close")
			refuse(w, refusal(http.StatusUnauthorized, "unauthorized", "this is not the node's setup code"))
		case beginCall(r, owner):
			if inTheClear(r) && !u.overheard.Swap(true) {
				u.NoteOverheard(dir) // where that fails, this run still knows
			}
			calls.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{Grant: owner})))
		}
	}), log.New(withoutHandshakes{errorLog}, "", 0))
	server.OfferTLS(folder.OwnCertificate(dir))
	return server
}

// request has no name until the node has one.
func (u setup) request(r *http.Request) (any, error) {
	request, err := folder.Request(u.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return client.Code{}, nil
	} else if err != nil {
		return nil, err
	}
	return drawn(client.Code{Name: string(request.Name()), Line: request.String()}, r)
}

func (u setup) name(r *http.Request) (any, error) {
	name, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, u.Name(u.dir, name)
}

// A joining is the body of a call with a certificate.
type joining struct{ Text, Token, Passphrase string }

// certificate finds the node's own in a call.
func (u setup) certificate(r *http.Request) (m identity.Membership, given joining, _ error) {
	body, err := readBody(r, folder.MaxText, tooLarge(folder.MaxText))
	if err != nil {
		return m, given, err
	}
	request, err := folder.Request(u.dir)
	if err == nil {
		err = json.Unmarshal(body, &given)
	}
	if err == nil {
		m, err = identity.ParseMembershipOf(request, given.Text)
	}
	if err != nil {
		return m, given, badRequest("%v", err)
	}
	if c := m.Certificate; c.Name != request.Name() || c.Keys != request.Keys() {
		return m, given, badRequest("the certificate is for another node, called %s", c.Name)
	}
	return m, given, nil
}

// check says which network a certificate would join.
func (u setup) check(r *http.Request) (any, error) {
	m, _, err := u.certificate(r)
	return client.Code{Name: string(m.Certificate.Name), Network: m.Network.String()}, err
}

// join answers with a backup, if there is a passphrase. No other call does, so nobody can take the key unnoticed.
func (u setup) join(r *http.Request) (any, error) {
	var backup string
	m, given, err := u.certificate(r)
	if err == nil && given.Passphrase != "" {
		if u.overheard.Load() || u.Overheard(u.dir) {
			return nil, refusal(http.StatusForbidden, "forbidden", `the link was used without https, so others may have it: join with no passphrase, and then run "voltmesh backup"`)
		}
		backup, err = u.Backup(u.dir, m, norm.NFC.String(strings.TrimSpace(given.Passphrase)))
	}
	if err == nil {
		err = u.Finish(u.dir, m, given.Token)
	}
	if err != nil {
		return nil, orElse(err, http.StatusConflict, "not_added")
	}
	return client.Code{Name: string(m.Certificate.Name), Line: backup}, nil
}
