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
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/page"
	"harborline.example/voltmesh/internal/apps/spare"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// A setup serves a node that has not joined. Only the page uses its calls.
type setup struct {
	folder.Setup
	dir       string
	overheard *overheard
	result    *SetupResult
}

// A SetupResult is what the node needs to know of its setup once that has ended.
type SetupResult struct {
	Token  atomic.Pointer[access.Digest] // of the browser that has joined or restored the node, if one has
	Backup atomic.Pointer[spare.Backup]  // the note of one that it gave as it joined
}

// NewSetupServer returns the server of such a node. It does nothing for a caller who lacks the code.
func NewSetupServer(ctx context.Context, dir string, settings folder.Setup, errorLog *log.Logger, result *SetupResult) *Server {
	s, u := new(server), setup{settings, dir, new(overheard), result}
	s.memory.limit(maxMemory)
	calls := router([]route{
		{http.MethodGet, "/v1/setup", access.Admin, s.serve(http.StatusOK, u.request), []string{"page"}},
		{http.MethodPut, "/v1/setup/name/{name...}", access.Admin, s.serve(http.StatusOK, u.name), nil},
		{http.MethodDelete, "/v1/setup", access.Admin, s.serve(http.StatusOK, u.forget), nil},
		{http.MethodPost, "/v1/setup/restore", access.Admin, s.serve(http.StatusOK, u.restore), nil},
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
			if inTheClear(r) {
				u.overheard.note(access.DigestOf(u.Code), u.noteOverheard)
			}
			calls.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{Grant: owner, ticket: context.Background()})))
		}
	}), log.New(withoutHandshakes{errorLog}, "", 0))
	server.OfferTLS(folder.OwnCertificate(dir))
	return server
}

func (u setup) noteOverheard(secret access.Digest) error { return folder.NoteOverheard(u.dir, secret) }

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

// A joining is the body of a call with a certificate or a backup.
type joining struct{ Text, Token, Passphrase string }

// certificate finds the node's own in a call.
func (u setup) certificate(r *http.Request) (m identity.Membership, given joining, _ error) {
	body, err := readBody(r, folder.MaxText, tooLarge(folder.MaxText))
	if err != nil {
		return m, given, err
	}
	var request identity.Request
	if err = json.Unmarshal(body, &given); err == nil {
		m, request, err = folder.CertificateIn(u.dir, given.Text)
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

// join answers with a backup, if there is a passphrase.
func (u setup) join(r *http.Request) (any, error) {
	var backup string
	m, given, err := u.certificate(r)
	if err == nil {
		err = folder.TakeKeyBack(u.dir, m.Certificate)
	}
	if err == nil && given.Passphrase != "" {
		if code := access.DigestOf(u.Code); u.overheard.is(code) || folder.Overheard(u.dir, code) {
			return nil, refusal(http.StatusForbidden, "forbidden", "the link was used without https, so others may have it: join by https with no passphrase, and then make the backup under This node")
		}
		backup, err = u.Backup(u.dir, m, folder.Passphrase(given.Passphrase))
	}
	if err == nil && inTheClear(r) {
		err = u.noteOverheard(access.DigestOf(strings.TrimSpace(given.Token)))
	}
	if err == nil {
		err = u.issue(given.Token, func() error { return u.Finish(u.dir, m, given.Token) })
	}
	if err != nil {
		return nil, orElse(err, http.StatusConflict, "not_added")
	}
	if backup != "" {
		u.result.Backup.Store(&spare.Backup{At: time.Now(), By: "the setup link", From: hostOf(r)})
	}
	return client.Code{Name: string(m.Certificate.Name), Line: backup}, nil
}

// issue notes the browser's token before the step that ends the setup, since the node starts as soon as that is saved.
func (u setup) issue(token string, end func() error) error {
	digest := access.DigestOf(strings.TrimSpace(token))
	earlier := u.result.Token.Swap(&digest)
	err := end()
	if err != nil {
		u.result.Token.Store(earlier)
	}
	return err
}

func (u setup) forget(*http.Request) (any, error) {
	if err := u.Forget(u.dir); err != nil {
		return nil, orElse(err, http.StatusConflict, "not_added")
	}
	return done, nil
}

// readBackup returns a body that holds a node's key, unless the call came in the clear.
func readBackup(r *http.Request) ([]byte, error) {
	if inTheClear(r) {
		return nil, errInTheClear
	}
	return readBody(r, 2*folder.MaxText, tooLarge(2*folder.MaxText))
}

func (u setup) restore(r *http.Request) (any, error) {
	body, err := readBackup(r)
	if err != nil {
		return nil, err
	}
	var given joining
	var backup folder.Backup
	if err = json.Unmarshal(body, &given); err == nil {
		backup, err = folder.OpenBackup(given.Text, folder.Passphrase(given.Passphrase))
	}
	if err != nil {
		return nil, badRequest("%v", err)
	}
	if err := u.issue(given.Token, func() error { return u.Restore(u.dir, backup, given.Token) }); errors.Is(err, folder.ErrHasKey) {
		return nil, refusal(http.StatusConflict, "has_key", "%v", err)
	} else if err != nil {
		return nil, orElse(err, http.StatusConflict, "not_added")
	}
	return client.Code{Name: string(backup.Name)}, nil
}
