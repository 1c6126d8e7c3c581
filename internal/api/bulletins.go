package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

// Bulletins are the part of a [Backend] that warns the whole network.
type Bulletins interface {
	SendBulletin(bulletin.Offer) (id string, _ error)
	WithdrawBulletin(id string) error
	Bulletins(after string) (bulletin.Page, error)
	BulletinGrowth() <-chan struct{}
}

func (s *server) sendBulletin(r *http.Request) (any, error) {
	key, err := idempotencyKey(r)
	if err != nil {
		return nil, err
	}
	offer := bulletin.Offer{Key: key, Replaces: r.Form.Get("replaces")}
	if r.Form.Has("replaces") && offer.Replaces == "" {
		return nil, badRequest("replaces needs a bulletin's id")
	}
	if offer.Lifetime, err = durationParameter(r, "for", 0, bulletin.LeastLifetime, bulletin.MostLifetime); err != nil {
		return nil, err
	}
	if offer.Body, err = readBody(r, bulletin.MaxBody, tooLarge(bulletin.MaxBody)); err != nil {
		return nil, err
	}
	id, err := s.backend.SendBulletin(offer)
	return map[string]string{"id": id}, withPause(err)
}

func (s *server) withdrawBulletin(r *http.Request) (any, error) {
	return done, withPause(s.backend.WithdrawBulletin(r.PathValue("id")))
}

func withPause(err error) error {
	if wait, ok := errors.AsType[bulletin.TooSoon](err); ok {
		return &client.Error{StatusCode: http.StatusTooManyRequests, Code: "busy", Message: err.Error(), RetryAfter: time.Duration(wait)}
	}
	return err
}

// bulletinBytes is the memory that a page takes for each bulletin. The bodies are the node's own.
const bulletinBytes = 256

func (s *server) bulletins(r *http.Request) (any, error) {
	var page bulletin.Page
	err := poll(r, s.backend.BulletinGrowth, func() (_ bool, err error) {
		page, err = s.claimBulletins(r)
		if !page.Changed { // a call that waits must keep no other waiting
			claimOf(r).keep(0)
		}
		return page.Changed, err
	})
	return bulletinPage(page), err
}

// claimBulletins holds no page while it waits for the memory.
func (s *server) claimBulletins(r *http.Request) (bulletin.Page, error) {
	page, err := s.backend.Bulletins(r.Form.Get("after"))
	size := len(page.Bulletins) * bulletinBytes
	if err != nil || size <= smallBody || claimOf(r).try(size) {
		return page, err
	}
	if err := claimOf(r).take(r.Context(), size); err != nil {
		return bulletin.Page{}, err
	}
	return s.backend.Bulletins(r.Form.Get("after"))
}

type bulletinPage bulletin.Page

// write gives a [client.BulletinPage] one bulletin at a time, since every open page asks for it at the same moment.
func (page bulletinPage) write(w io.Writer) {
	io.WriteString(w, `{"bulletins":[`)
	comma := ""
	for _, b := range page.Bulletins {
		one, _ := json.Marshal(client.Bulletin{ID: b.ID, From: string(b.From), Body: b.Body, AgeS: b.Age.Seconds(), AgeIs: client.Accuracy(b.AgeIs.String()), LeftS: b.Left.Seconds()})
		if _, err := fmt.Fprintf(w, "%s%s", comma, one); err != nil {
			return
		}
		comma = ","
	}
	inForce, _ := json.Marshal(append([]string{}, page.InForce...))
	cursor, _ := json.Marshal(page.Cursor)
	fmt.Fprintf(w, `],"in_force":%s,"cursor":%s,"may_send":%t}`+"\n", inForce, cursor, page.MaySend)
}
