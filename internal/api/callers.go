package api

import (
	"cmp"
	"context"
	"crypto/subtle"
	"net/http"
	"strings"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/page"
	"harborline.example/voltmesh/internal/host/folder"
)

// anyone is what a route needs that takes no token.
const anyone = ^access.Rights(0)

// A caller is who makes a request, and where.
type caller struct {
	*access.Grant
	onWiFi bool
	ticket context.Context // ends when the one that it came with is spent
}

var (
	owner    = &access.Grant{Token: access.Token{Rights: access.All}, Life: context.Background()}
	stranger = &access.Grant{Life: context.Background()}

	errNoToken = refusal(http.StatusUnauthorized, "unauthorized", `send "Authorization: Bearer" with the contents of this node's api.token, or with a token from "voltmesh token add" that is not revoked`)
	errRevoked = refusal(http.StatusUnauthorized, "unauthorized", "the token has been revoked")
)

type callerKey struct{}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

// secretOf also takes Basic authentication, with the token as the password or as the only name. No answer asks for
// that, or a browser would remember it, and add it to requests that other sites make.
func secretOf(r *http.Request) string {
	if name, password, basic := r.BasicAuth(); basic {
		return cmp.Or(password, name)
	}
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

func (s *server) grantOf(r *http.Request) (*access.Grant, error) {
	switch secret, err := s.tokenOf(r); {
	case secret == "":
		return stranger, err
	case subtle.ConstantTimeCompare([]byte(secret), s.token) == 1:
		return owner, nil
	default:
		grant, err := s.backend.Grant(secret)
		return cmp.Or(grant, stranger), err
	}
}

// authenticate gives a request its caller, and a context that ends if the token is revoked or the ticket spent.
func (s *server) authenticate(next http.Handler, onWiFi bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if page.Serve(w, r) || s.prove(w, r, onWiFi) {
			return
		}
		c := caller{onWiFi: onWiFi, ticket: context.Background()}
		if ticket, ok := s.ticketOf(r); ok && r.URL.Path != redeemPath {
			var remove func()
			c.ticket, remove = s.byTicket.add(ticket)
			defer remove()
		}
		var unsure error
		c.Grant, unsure = s.grantOf(r)
		if c.Grant == stranger {
			if w.Header().Set("Connection", "close"); r.URL.Path != "/healthz" {
				refuse(w, cmp.Or(unsure, error(errNoToken)))
				return
			}
		} else if !beginCall(r, c.Grant) {
			return
		}
		if folder.IsOwners(c.Token) && inTheClear(r) {
			s.overheard.note(c.Digest, s.backend.NoteOverheard)
		}
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), callerKey{}, c))
		defer cancel()
		defer context.AfterFunc(c.Life, cancel)()
		defer context.AfterFunc(c.ticket, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// allow refuses a call unless the caller has one of the rights that it needs. So nobody may make one that states none.
func (c caller) allow(needs access.Rights) error {
	has := c.Rights & needs
	switch {
	case needs == anyone:
		return nil
	case c.onWiFi && c.Grant == owner:
		return refusal(http.StatusForbidden, "forbidden", `the node's own token is not taken on the Wi-Fi: make one with "voltmesh token add"`)
	case needs == ownerAlone && c.Dormant:
		return access.ErrDormant
	case needs == ownerAlone && (c.Grant == owner || folder.IsOwners(c.Token)):
		return nil
	case needs == ownerAlone:
		return refusal(http.StatusForbidden, "forbidden", "this is only for the node's own token, and for the browser that set the node up")
	case c.onWiFi && needs == access.Admin|access.Friends && has&access.Friends == 0:
		return refusal(http.StatusForbidden, "forbidden", "this is for the node's owner, and cannot be done on the Wi-Fi without the right friends")
	case c.onWiFi && (needs&access.All == access.Admin && has == 0 || has == access.Admin):
		return refusal(http.StatusForbidden, "forbidden", "this is for the node's owner, and cannot be done on the Wi-Fi")
	case has == 0 && c.Rights == access.Person:
		return refusal(http.StatusForbidden, "forbidden", "a person's token is only for that person's mail")
	case has == 0:
		return refusal(http.StatusForbidden, "forbidden", "this needs the right %s, and the token %s has only %s", strings.ReplaceAll((needs&access.All).String(), ",", " or "), c.Label, c.Rights)
	}
	return nil
}

// lapsed is checked wherever a call has waited, and has not yet acted.
func (c caller) lapsed() error {
	if cause := context.Cause(c.Life); cause != context.Canceled {
		return cmp.Or(cause, context.Cause(c.ticket))
	}
	return errRevoked
}
