package api

import (
	"encoding/json"
	"net/http"
)

// withCopies adds the field "copies" to the answer of a cancel, an acknowledgement or an erasure. With 1, a lost disk would undo the call.
func (s *server) withCopies(c call) call {
	return func(r *http.Request) (any, error) {
		before := s.backend.Confirmations()
		answer, err := c(r)
		copies := s.backend.Confirmations().FewestSince(before)
		if err != nil || copies == 0 {
			return answer, err
		}
		return withField(answer, "copies", copies)
	}
}

// withField adds to a value that is a JSON object.
func withField(object any, name string, value any) (fields map[string]json.RawMessage, err error) {
	text, err := json.Marshal(object)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	if err == nil {
		fields[name], err = json.Marshal(value)
	}
	return fields, err
}
