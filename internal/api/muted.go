package api

import (
	"net/http"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// Muting is the part of a [Desk] that says whose mail does not ring.
type Muting interface {
	Muted() ([]string, error)
	Mute(name string) error
	Unmute(name string) error
}

func (s *server) muted(r *http.Request) (any, error) {
	names, err := deskOf(r).Muted()
	return client.MutedNames{Muted: names}, err
}

func changeMuted(change func(Desk, string) error) call {
	return func(r *http.Request) (any, error) {
		person, node, err := addressParameter(r)
		if err != nil {
			return nil, err
		}
		return done, change(deskOf(r), mail.Address(person, node))
	}
}
