package api

import (
	"net/http"

	"harborline.example/voltmesh/internal/mail"
)

func wishParameter(r *http.Request) (mail.Wish, error) {
	switch wanted, err := boolParameter(r, "couriers"); {
	case wanted:
		return mail.WithCouriers, nil
	case r.Form.Has("couriers"):
		return mail.WithoutCouriers, err
	}
	return mail.AsTheNodeIsSet, nil
}

func (s *server) wishCouriers(r *http.Request) (any, error) {
	if err := lettersOf(r).WishCouriers(r.PathValue("id")); err != nil {
		return nil, err
	}
	return s.sent(r)
}
