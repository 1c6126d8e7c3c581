package api

import (
	"cmp"
	"context"
	"crypto/subtle"
	"net/http"
	"strings"
	"sync"

	"harborline.example/voltmesh/internal/access"
)

// Tickets are the part of a [Backend] that lets a link sign a browser in only once.
type Tickets interface {
	TicketKey() access.TicketKey
	// Spent fails while the node may lack the record of an earlier trade.
	Spent(access.Ticket) (bool, error)
	// Spend comes after that. It allows a repeat that has the same claim.
	Spend(_ context.Context, _ access.Ticket, claim string) (allowed bool, _ error)
}

const (
	redeemPath = "/v1/redeem"
	leastClaim = 16
)

var errSpent = refusal(http.StatusUnauthorized, "link_used", "this link has been used, and works only once")

func (s *server) ticketOf(r *http.Request) (access.Ticket, bool) {
	if secret := strings.TrimSpace(secretOf(r)); strings.HasPrefix(secret, access.TicketPrefix) {
		return s.backend.TicketKey().Open(secret)
	}
	return access.Ticket{}, false
}

// tokenOf lets a ticket stand for its token until it is spent, so a program may still take its token from a link.
func (s *server) tokenOf(r *http.Request) (string, error) {
	ticket, ok := s.ticketOf(r)
	if !ok {
		return strings.TrimSpace(secretOf(r)), nil
	}
	if spent, err := s.backend.Spent(ticket); err != nil || spent && r.URL.Path != redeemPath {
		return "", cmp.Or(err, error(errSpent))
	}
	return ticket.Token, nil
}

// ticketCalls are the calls under way that a ticket has opened.
type ticketCalls struct {
	mu  sync.Mutex
	all map[*context.CancelCauseFunc]access.Pass
}

// add returns a context that ends once the ticket is spent. It comes before the look at the ticket, so no trade falls between.
func (t *ticketCalls) add(ticket access.Ticket) (_ context.Context, remove func()) {
	life, end := context.WithCancelCause(context.Background())
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.all == nil {
		t.all = map[*context.CancelCauseFunc]access.Pass{}
	}
	t.all[&end] = ticket.Pass()
	return life, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.all, &end)
	}
}

func (t *ticketCalls) end(ticket access.Ticket) {
	t.mu.Lock()
	defer t.mu.Unlock()
	spent := ticket.Pass()
	for end, pass := range t.all {
		if pass == spent {
			(*end)(errSpent)
		}
	}
}

// redeem comes after the ticket's token has been found good on this listener.
func (s *server) redeem(r *http.Request) (any, error) {
	ticket, ok := s.ticketOf(r)
	claim := r.Header.Get("Idempotency-Key")
	if !ok || len(claim) < leastClaim {
		return nil, badRequest("send a link's ticket in place of the token, and a random Idempotency-Key of at least %d characters", leastClaim)
	}
	if held := r.Header.Get("Held-Token"); held != "" {
		return s.recognize(ticket, []byte(held))
	}
	allowed, err := s.backend.Spend(r.Context(), ticket, claim)
	if spent, _ := s.backend.Spent(ticket); spent { // even if that could not be stored
		s.byTicket.end(ticket)
	}
	if !allowed {
		return nil, cmp.Or(err, error(errSpent))
	}
	return map[string]string{"token": ticket.Token}, nil
}

// recognize tells a browser that has a token whether a used link is its own, so that it need not take that for a new user's.
func (s *server) recognize(ticket access.Ticket, held []byte) (any, error) {
	if spent, err := s.backend.Spent(ticket); err != nil {
		return nil, err
	} else if !spent || subtle.ConstantTimeCompare(held, []byte(ticket.Token)) != 1 {
		return nil, badRequest("this is no used link of the token in Held-Token")
	}
	return map[string]string{"token": ticket.Token}, nil
}
