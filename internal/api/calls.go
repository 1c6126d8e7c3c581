package api

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func (s *server) send(r *http.Request) (any, error) { return s.submit(r, deskOf(r).Send) }

// submit gives the offer in a request to send.
func (s *server) submit(r *http.Request, send func(mail.Offer) (mail.Accepted, error)) (any, error) {
	offer, err := readOffer(r)
	if err != nil {
		return nil, err
	}
	accepted, err := send(offer)
	if err != nil {
		return nil, err
	}
	return client.Accepted{ID: accepted.ID, Copies: accepted.Copies, Barred: s.barred(offer.To)}, nil
}

func readOffer(r *http.Request) (offer mail.Offer, err error) {
	person, to, err := addressParameter(r)
	if err != nil {
		return offer, err
	}
	if offer, err = readTerms(r); err != nil {
		return offer, err
	}
	offer.Person, offer.To, offer.IdempotencyKey = person, to, r.Header.Get("Idempotency-Key")
	offer.Body, err = readBody(r, mail.MaxBody, mail.ErrTooLarge)
	return offer, err
}

// readTerms returns an offer with what the query says.
func readTerms(r *http.Request) (offer mail.Offer, err error) {
	if _, err := idempotencyKey(r); err != nil {
		return offer, err
	}
	offer.Fields = mail.Fields{Type: r.Form.Get("type"), ReplyTo: r.Form.Get("reply_to")}
	if r.Form.Has("ask") {
		offer.Ask = lists.ParseChoices(r.Form.Get("ask"))
	}
	if err := offer.Fields.Check(); err != nil && strings.ContainsAny(r.URL.RawQuery, "+;") {
		return offer, badRequest("%v (a query has %%2B for +, and %%3B for ;)", err)
	} else if err != nil {
		return offer, badRequest("%v", err)
	}
	if offer.Couriers, err = wishParameter(r); err != nil {
		return offer, err
	}
	if offer.Deadline, err = durationParameter(r, "deadline", mail.DefaultDeadline, mail.MinDeadline, mail.MaxDeadline); err == nil {
		offer.Urgent, err = boolParameter(r, "urgent")
	}
	return offer, err
}

func idempotencyKey(r *http.Request) (string, error) {
	if keys := r.Header["Idempotency-Key"]; len(keys) > 1 || len(keys) == 1 && keys[0] == "" {
		return "", badRequest("the idempotency key is blank, or is given twice")
	}
	return r.Header.Get("Idempotency-Key"), nil
}

func (s *server) sent(r *http.Request) (any, error) {
	var outcome mail.Outcome
	err := poll(r, deskOf(r).OutcomeGrowth, func() (_ bool, err error) {
		outcome, err = lettersOf(r).Sent(r.PathValue("id"))
		return outcome.State != mail.Pending, err
	})
	outcome, err = mail.WithoutRecord(r.PathValue("id"), outcome, err)
	return s.present(outcome), err
}

func (s *server) outcomes(r *http.Request) (any, error) {
	var page client.OutcomePage
	err := poll(r, deskOf(r).OutcomeGrowth, func() (bool, error) {
		if err := claimOf(r).take(r.Context(), outcomePage*entryBytes); err != nil {
			return false, err
		}
		outcomes, cursor, err := lettersOf(r).Outcomes(r.Form.Get("after"), outcomePage)
		claimOf(r).keep(len(outcomes) * entryBytes)
		listed := len(outcomes)
		outcomes = slices.DeleteFunc(outcomes, func(o mail.Outcome) bool { return o == mail.Gap })
		page = client.OutcomePage{Outcomes: convert(outcomes, outcomeJSON), Cursor: cursor, Missed: len(outcomes) < listed}
		return listed > 0, err
	})
	return page, err
}

func (s *server) inbox(r *http.Request) (any, error) {
	most, err := limitParameter(r, inboxPage)
	if err != nil {
		return nil, err
	}
	look, err := s.inboxOf(r)
	if err != nil {
		return nil, err
	}
	var page client.InboxPage
	err = poll(r, deskOf(r).InboxGrowth, func() (bool, error) {
		// While memory is short, a page has one message, so that many readers are served at once.
		held, limit := claimOf(r), most
		if !held.try(inboxBytes(limit, min(limit*mail.MaxBody, mail.PageBytesWithin(s.memory.forMail)))) {
			limit = 1
			if err := held.take(r.Context(), inboxBytes(1, mail.MaxBody)); err != nil {
				return false, err
			}
		}
		messages, cursor, err := look(limit)
		bodies := 0
		for _, m := range messages {
			bodies += len(m.Body) + m.Fields.Size()
		}
		held.keep(inboxBytes(len(messages), bodies))
		page = client.InboxPage{Messages: convert(messages, MessageJSON), Cursor: cursor}
		return len(messages) > 0, err
	})
	reader, _ := readerParameter(r) // inboxOf has checked it
	page.Forward = r.Form.Has("reader") && deskOf(r).IsForward(reader)
	return page, err
}

// inboxBytes is the memory that a page of the inbox takes, with the buffer of writeInbox.
func inboxBytes(messages, bodies int) int {
	return messages*entryBytes + bodies + 2*min(bodies, mail.MaxBody)
}

func (s *server) trace(r *http.Request) (any, error) {
	to, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	route, err := s.backend.Trace(r.Context(), to)
	if barred, is := errors.AsType[node.BarredError](err); is {
		return nil, refusal(http.StatusGatewayTimeout, string(barred.Bar), "%v", err)
	} else if err != nil {
		return nil, orElse(err, http.StatusGatewayTimeout, "no_answer")
	}
	return client.Route{Path: convert(route.Path, nameJSON), Hops: route.Hops, RoundTripMs: milliseconds(route.RoundTrip)}, nil
}

func (s *server) status(*http.Request) (any, error) {
	status, err := s.backend.Status()
	return statusJSON(status), err
}

func (s *server) reload(*http.Request) (any, error) {
	if err := s.backend.Reload(); err != nil {
		return nil, orElse(err, http.StatusConflict, "bad_settings")
	}
	return done, nil
}
