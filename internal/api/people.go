package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// People are the part of a [Backend] that says who has mail there.
type People interface {
	People() ([]client.Person, error)
	AddPerson(identity.Name) error
	RenewPerson(identity.Name) error
	RemovePerson(identity.Name) error
}

var errNoPerson = refusal(http.StatusUnauthorized, "unauthorized", "this node no longer has the person whose token this is: she was removed, or the record of her was lost with a disk")

type deskKey struct{}

// deskOf is the only way to mail, and only a route that a person may call has one.
func deskOf(r *http.Request) Desk { return r.Context().Value(deskKey{}).(Desk) }

// lettersOf is deskOf for following and cancelling letters. Only the node's own token may know whom a person wrote to.
func lettersOf(r *http.Request) Desk {
	if callerOf(r).Grant == owner {
		return deskOf(r).WithDeparted()
	}
	return deskOf(r)
}

// atDesks gives those routes their desks, and the parameter that names one.
func (s *server) atDesks(routes []route) []route {
	for i, route := range routes {
		if route.needs == anyone || route.needs&access.Person == 0 {
			continue
		}
		routes[i].parameters = append(slices.Clip(route.parameters), "person")
		routes[i].handler = func(w http.ResponseWriter, r *http.Request) {
			desk, err := s.awaitDesk(r, route)
			if errors.Is(err, mail.ErrCatchingUp) && (route.pattern == "/v1/bulletins" || strings.HasPrefix(route.pattern, topicsPath)) { // warnings do not wait for mail
				err = nil
			}
			if err != nil {
				refuse(w, err)
			} else {
				route.handler(w, r.WithContext(context.WithValue(r.Context(), deskKey{}, desk)))
			}
		}
	}
	return routes
}

// startPoll is the pace at which an offer asks whether a start is over.
const startPoll = 50 * time.Millisecond

// awaitDesk lets an offer, or a read's wait, outlast a start, during which no person can be looked up. It leaves the read the rest of that time.
func (s *server) awaitDesk(r *http.Request, route route) (Desk, error) {
	desk, err := s.deskFor(r)
	for began := time.Now(); r.Method != http.MethodGet && mail.Starting(err) && time.Since(began) < mail.PausePatience && r.Context().Err() == nil; {
		time.Sleep(startPoll)
		desk, err = s.deskFor(r)
	}
	wait, _ := durationParameter(r, "wait", 0, 0, maxWait) // the route refuses a bad one
	if !errors.Is(err, mail.ErrCatchingUp) || wait <= 0 || r.Method != http.MethodGet || route.pattern == "/v1/bulletins" {
		return desk, err
	}
	end := time.Now().Add(wait)
	err = poll(r, func() <-chan struct{} { return nil }, func() (_ bool, err error) {
		desk, err = s.deskFor(r)
		return true, err
	})
	r.Form.Set("wait", max(0, time.Until(end).Round(time.Millisecond)).String())
	return desk, err
}

func (s *server) deskFor(r *http.Request) (Desk, error) {
	c := callerOf(r)
	var named identity.Name
	if r.Form.Has("person") {
		var err error
		if named, err = identity.ParseName(r.Form.Get("person")); err != nil {
			return nil, badRequest("the person %v", err)
		}
	}
	switch {
	case c.Dormant:
		return nil, access.ErrDormant
	case c.Rights == access.Person && (named == "" || string(named) == c.Label):
		desk, err := s.backend.Desk(mail.Person{Name: c.Label, Tray: c.Tray})
		if errors.Is(err, mail.ErrNoSuchPerson) {
			err = errNoPerson
		}
		return desk, err
	case named != "" && c.Grant != owner:
		return nil, refusal(http.StatusForbidden, "forbidden", "only the node's own token may name a person")
	}
	return s.backend.Desk(mail.Person{Name: string(named)})
}

func addressParameter(r *http.Request) (person string, node identity.Name, err error) {
	if person, node, err = mail.ParseAddress(r.PathValue("name")); err != nil {
		err = badRequest("%v", err)
	}
	return person, node, err
}

func (s *server) me(r *http.Request) (any, error) { return deskOf(r).Me() }

func (s *server) people(*http.Request) (any, error) {
	people, err := s.backend.People()
	return map[string][]client.Person{"people": people}, err
}

func (s *server) addPerson(r *http.Request) (any, error) {
	name, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, s.backend.AddPerson(name)
}

func (s *server) renewPerson(r *http.Request) (any, error) {
	name, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, s.backend.RenewPerson(name)
}

func (s *server) removePerson(r *http.Request) (any, error) {
	name, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, s.backend.RemovePerson(name)
}
