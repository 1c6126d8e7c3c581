package api

import (
	"net/http"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/identity"
)

// Invitations are the part of a [Backend] that makes friends by name.
type Invitations interface {
	Invitations() ([]client.Invitation, error)
	Invite(name identity.Name, address string, life time.Duration) (client.Invitation, error)
	Accept(name identity.Name, address string) (client.Invitation, error)
	EndInvitation(identity.Name) (client.Invitation, error)
	// LikelyAddress is for a node whose card has none. It may be empty too.
	LikelyAddress() string
}

func (s *server) invitations(*http.Request) (any, error) {
	all, err := s.backend.Invitations()
	return map[string][]client.Invitation{"invitations": all}, err
}

// nameAndAddress returns whom a call says yes to, and where that name is to reach this node.
func (s *server) nameAndAddress(r *http.Request) (identity.Name, string, error) {
	name, err := nameParameter(r)
	if err != nil {
		return "", "", err
	}
	card, err := s.cardAt(r.Form.Get("address"))
	return name, card.Address + card.Likely, err
}

func (s *server) invite(r *http.Request) (any, error) {
	name, address, err := s.nameAndAddress(r)
	if err != nil {
		return nil, err
	}
	life, err := durationParameter(r, "for", invite.Life, time.Second, invite.Life)
	if err != nil {
		return nil, err
	}
	return s.backend.Invite(name, address, life)
}

func (s *server) accept(r *http.Request) (any, error) {
	name, address, err := s.nameAndAddress(r)
	if err != nil {
		return nil, err
	}
	return s.backend.Accept(name, address)
}

func (s *server) endInvitation(r *http.Request) (any, error) {
	name, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return s.backend.EndInvitation(name)
}
