package api

import (
	"cmp"
	"fmt"
	"net/http"
	"net/textproto"
	"strings"
	"unicode/utf8"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A batch is as much as the node takes in one event, so that relaying does not wait for it.
const (
	maxBatch     = 256
	maxBatchBody = 256 << 10
)

// A Result is the answer to one offer of a batch.
type Result struct {
	mail.Accepted
	Err error
}

// sendBatch spares a client that has many messages the cost of a call for each, which is half of what an offer costs.
func (s *server) sendBatch(r *http.Request) (any, error) {
	terms, err := readTerms(r)
	if err != nil {
		return nil, err
	}
	if r.Header["Idempotency-Key"] != nil {
		return nil, badRequest(`a batch takes no Idempotency-Key: give each message a "key"`)
	}
	body, err := readBody(r, maxBatchBody, tooLarge(maxBatchBody))
	if err != nil {
		return nil, err
	}
	var batch struct {
		Messages []client.Offer `json:"messages"`
	}
	if err = readWhole(body, &batch); err == nil && (batch.Messages == nil || len(batch.Messages) > maxBatch) {
		err = fmt.Errorf(`"messages" must be a list of up to %d`, maxBatch)
	}
	if err != nil {
		return nil, badRequest(`the body must be {"messages": [{"to": NAME, "body": BASE64, "key": KEY}, ...]}: %.200v`, err)
	}
	offers, together := make([]mail.Offer, len(batch.Messages)), mail.Batch{}
	for i, m := range batch.Messages {
		key := textproto.TrimString(m.Key) // as a header is, so that it is the same key in both calls
		offers[i] = mail.Offer{To: identity.Name(m.To), Body: m.Body, IdempotencyKey: key, Deadline: terms.Deadline, Urgent: terms.Urgent, Couriers: terms.Couriers, Batch: together}
		offers[i].Fields = mail.Fields{Type: cmp.Or(m.Type, terms.Type), ReplyTo: cmp.Or(m.ReplyTo, terms.ReplyTo)}
		if person, to, err := mail.ParseAddress(m.To); err == nil { // the node refuses any other by itself
			offers[i].Person, offers[i].To = person, to
		}
		if key == "" && m.Key != "" {
			return nil, badRequest("message %d: its key is blank", i+1)
		}
		if strings.ContainsRune(m.Key, utf8.RuneError) { // JSON puts that for any bad byte, so two keys could become one
			return nil, badRequest("message %d: its key is not UTF-8", i+1)
		}
	}
	results, err := deskOf(r).SendBatch(offers)
	answers := convert(results, resultJSON)
	for i, result := range results {
		if result.Err == nil {
			answers[i].Barred = s.barred(offers[i].To)
		}
	}
	return map[string][]client.Result{"results": answers}, err
}

func resultJSON(r Result) client.Result {
	if r.Err == nil {
		return client.Result{Status: http.StatusAccepted, ID: r.ID, Copies: r.Copies}
	}
	e := describe(r.Err)
	return client.Result{Status: e.StatusCode, Code: e.Code, Error: e.Message, RetryAfterS: wholeSeconds(e.RetryAfter)}
}
