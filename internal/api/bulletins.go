package api

import (
	"errors"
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

func (s *server) bulletins(r *http.Request) (any, error) {
	var page bulletin.Page
	err := poll(r, s.backend.BulletinGrowth, func() (_ bool, err error) {
		page, err = s.backend.Bulletins(r.Form.Get("after"))
		return page.Changed, err
	})
	return client.BulletinPage{
		Cursor: page.Cursor, InForce: append([]string{}, page.InForce...), MaySend: page.MaySend,
		Bulletins: convert(page.Bulletins, func(b bulletin.Bulletin) client.Bulletin {
			return client.Bulletin{ID: b.ID, From: string(b.From), Body: b.Body, AgeS: b.Age.Seconds(), LeftS: b.Left.Seconds()}
		}),
	}, err
}
