package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// readWhole decodes a request of which nothing may be left out in silence: an unknown field, one that is given twice, or
// text after the end.
func readWhole(body []byte, request any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return err
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return errors.New("there is text after the end")
	}
	return refuseRepeats(json.NewDecoder(bytes.NewReader(body)))
}

// refuseRepeats reads one value, which is known to be well formed.
func refuseRepeats(decoder *json.Decoder) error {
	token, err := decoder.Token()
	if token != json.Delim('{') && token != json.Delim('[') {
		return err
	}
	seen := map[string]bool{}
	for decoder.More() {
		if token == json.Delim('{') {
			key, _ := decoder.Token()
			field := strings.ToLower(fmt.Sprint(key))
			if seen[field] {
				return fmt.Errorf("the field %.80q is given twice", field)
			}
			seen[field] = true
		}
		if err := refuseRepeats(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
