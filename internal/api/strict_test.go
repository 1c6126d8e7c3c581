package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestARequestIsReadWhollyOrRefused(t *testing.T) {
	for _, c := range []struct{ path, body, words string }{
		{"alerts", `{"list": "a", "text": "boil water"}`, "unknown field"},
		{"alerts", `{"list": "a"}`, "is missing"},
		{"alerts", `{"list": "a", "body": null}`, "is missing"},
		{"alerts", `{"list": "a", "body": "", "List": "b"}`, "given twice"},
		{"alerts", `{"list": "a", "body": ""} {"list": "b", "body": ""}`, "after the end"},
		{"batch", `{"messages": [{"to": "a", "key": " "}]}`, "blank"},
		{"batch", `{"messages": [{"to": "a", "urgent": true}]}`, "unknown field"},
		{"batch", `{"messages": [{"to": "a"}, {"to": "a", "to": "b"}]}`, "given twice"},
		{"batch", "{\"messages\": [{\"to\": \"a\", \"key\": \"\xff\"}]}", "not UTF-8"},
		{"batch", `{"messages": [{"to": "a", "key": " "}]}`, "blank"},
	} {
		if w := record(newFake(), http.MethodPost, "/v1/"+c.path, "right", strings.NewReader(c.body)); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), c.words) {
			t.Errorf("%s got %d %s", c.body, w.Code, w.Body)
		}
	}
	if w := record(newFake(), http.MethodPost, "/v1/alerts", "right", strings.NewReader(`{"list": "a", "body": ""}`+"\n")); w.Code != http.StatusAccepted {
		t.Errorf("an empty message got %d %s", w.Code, w.Body)
	}
}

func TestABatchHasTheKeyThatAHeaderWouldHave(t *testing.T) {
	f := newFake()
	record(f, http.MethodPost, "/v1/batch", "right", strings.NewReader(`{"messages": [{"to": "a", "key": " order 41 "}]}`))
	if offer := f.look(); offer == nil || offer.IdempotencyKey != "order 41" {
		t.Errorf("the offer is %+v", offer)
	}
}

func TestAKeyThatWouldNotCountIsRefused(t *testing.T) {
	for path, key := range map[string]string{"/v1/batch": "k", "/v1/send/a": ""} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, strings.NewReader(`{"messages": []}`))
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {key}}
		if NewServer(t.Context(), newFake(), token, nil).Handler.ServeHTTP(w, r); w.Code != http.StatusBadRequest {
			t.Errorf("%s with the key %q got %d", path, key, w.Code)
		}
	}
}
