package api

import (
	"net/http"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func (s *server) card(r *http.Request) (any, error) {
	card, err := s.backend.Card(r.Form.Get("address"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	return client.Card{Card: card.String(), Address: card.Address}, nil
}

func (s *server) addFriend(r *http.Request) (any, error) {
	text, err := readBody(r, identity.MaxText, tooLarge(identity.MaxText))
	if err != nil {
		return nil, err
	}
	card, err := identity.ParseCard(string(text))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	friend, err := s.backend.AddFriend(card)
	if err != nil {
		return nil, orElse(err, http.StatusConflict, "not_added")
	}
	return friend, nil
}

func (s *server) giveUp(r *http.Request) (any, error) {
	friend, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, s.backend.GiveUp(friend)
}

func (s *server) split(r *http.Request) (any, error) {
	to, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	shares, err := s.backend.Split(r.Context(), to)
	return client.Split{Shares: convert(shares, func(s node.Share) client.Share {
		return client.Share{Friend: string(s.Friend), Share: s.Share}
	})}, err
}

func (s *server) removeFriend(r *http.Request) (any, error) {
	friend, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	if err := s.backend.RemoveFriend(friend); err != nil {
		return nil, orElse(err, http.StatusConflict, "not_removed")
	}
	return done, nil
}
