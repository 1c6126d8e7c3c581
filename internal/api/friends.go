package api

import (
	"net/http"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func (s *server) card(r *http.Request) (any, error) { return s.cardAt(r.Form.Get("address")) }

func (s *server) cardAt(address string) (client.Card, error) {
	card, err := s.backend.Card(address)
	if err != nil {
		return client.Card{}, orElse(err, http.StatusBadRequest, "bad_request")
	}
	answer := client.Card{Card: card.String(), Address: card.Address}
	if card.Address == "" {
		answer.Likely = s.backend.LikelyAddress()
	}
	return answer, nil
}

func (s *server) setAddress(r *http.Request) (any, error) {
	if _, err := folder.ParseFriendAddress(r.Form.Get("address")); err != nil {
		return nil, badRequest("%v", err)
	}
	if err := s.backend.SetAddress(r.Form.Get("address")); err != nil {
		return nil, err
	}
	return s.card(r)
}

func readCard(r *http.Request) (identity.Card, error) {
	text, err := readBody(r, identity.MaxText, tooLarge(identity.MaxText))
	if err != nil {
		return identity.Card{}, err
	}
	card, err := identity.ParseCard(string(text))
	if err != nil {
		err = badRequest("%v", err)
	}
	return card, err
}

func (s *server) addFriend(r *http.Request) (any, error) {
	card, err := readCard(r)
	if err != nil {
		return nil, err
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
	if members := s.backend.Members(to); len(members) > 0 {
		return client.Split{Barred: s.barred(to), Shares: []client.Share{}, Members: convert(members, nameJSON)}, nil
	}
	shares, err := s.backend.Split(r.Context(), to)
	return client.Split{Barred: s.barred(to), Shares: convert(shares, func(s node.Share) client.Share {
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
