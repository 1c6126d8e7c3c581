package api

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// checkQuery fills r.Form. A misspelt parameter is refused, or its default would quietly take its place.
func checkQuery(r *http.Request, known []string) (err error) {
	if r.Form, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return badRequest("the query is malformed: %v", err)
	}
	for key, values := range r.Form {
		if !slices.Contains(known, key) {
			return badRequest("unknown parameter %.80q: this call takes %q", key, known)
		}
		if len(values) > 1 {
			return badRequest("the parameter %s is given twice", key)
		}
	}
	return nil
}

// ParseDuration reads a duration as Go writes it, or a number of days such as 7d.
func ParseDuration(text string) (time.Duration, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if number, ok := strings.CutSuffix(text, "d"); ok {
		if days, err := strconv.ParseUint(number, 10, 16); err == nil {
			return time.Duration(days) * 24 * time.Hour, nil
		}
	}
	return time.ParseDuration(text)
}

func durationParameter(r *http.Request, key string, otherwise, least, most time.Duration) (time.Duration, error) {
	text := r.Form.Get(key)
	if text == "" && (least == 0 || !r.Form.Has(key)) { // an empty one is 0
		return otherwise, nil
	}
	d, err := ParseDuration(text)
	if err != nil || d < least || d > most {
		return 0, badRequest("%s is %.80q: it must be a duration such as 30s or 10m, from %s to %s", key, text, least, most)
	}
	return d, nil
}

func boolParameter(r *http.Request, key string) (bool, error) {
	if !r.Form.Has(key) {
		return false, nil
	}
	value, err := strconv.ParseBool(r.Form.Get(key))
	if err != nil {
		return false, badRequest("%s is %.80q: it must be true or false", key, r.Form.Get(key))
	}
	return value, nil
}

func nameParameter(r *http.Request) (identity.Name, error) {
	name, err := identity.ParseName(r.PathValue("name"))
	if err != nil {
		return "", badRequest("%v", err)
	}
	return name, nil
}

func limitParameter(r *http.Request, most int) (int, error) {
	if !r.Form.Has("limit") {
		return most, nil
	}
	limit, err := strconv.Atoi(r.Form.Get("limit"))
	if err != nil || limit < 1 || limit > most {
		return 0, badRequest("limit is %.80q: it must be a number from 1 to %d", r.Form.Get("limit"), most)
	}
	return limit, nil
}

func readBody(r *http.Request, limit int, tooLarge error) (body []byte, err error) {
	if r.ContentLength > int64(limit) {
		return nil, tooLarge
	}
	held, size := claimOf(r), int(r.ContentLength)
	if size < 0 {
		size = limit
	}
	if size > smallBody {
		if err := held.takeForBody(r.Context(), size); err != nil {
			return nil, err
		}
	}
	held.transfer(func() {
		if r.ContentLength < 0 {
			body, err = io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
			return
		}
		body = make([]byte, size) // the node keeps the body, so it gets no spare room
		_, err = io.ReadFull(r.Body, body)
	})
	if err != nil {
		return nil, badRequest("the body could not be read: %v", err)
	}
	if len(body) > limit {
		return nil, tooLarge
	}
	if err := callerOf(r).lapsed(); err != nil {
		return nil, err
	}
	return body, nil
}

// poll calls look until that finds what the client waits for, or the request's wait is over. It waits out an
// ordinary start too, so that clients do not keep asking while the node has least time for them.
func poll(r *http.Request, growth func() <-chan struct{}, look func() (found bool, err error)) error {
	wait, err := durationParameter(r, "wait", 0, 0, maxWait)
	if err != nil {
		return err
	}
	over := time.NewTimer(wait)
	defer over.Stop()
	for {
		grown := growth() // taken before the look, so that nothing falls between the two
		found, err := look()
		var again <-chan time.Time
		if mail.Starting(err) {
			again = time.After(time.Second) // nothing grows if the start turns into a catch-up
		} else if found || err != nil {
			return err
		}
		select {
		case <-grown:
		case <-again:
		case <-over.C:
			return err
		case <-r.Context().Done():
			return err
		}
	}
}
