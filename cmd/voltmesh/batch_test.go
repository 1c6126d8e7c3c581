package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
)

func TestABatchKeepsItsOrderThroughRefusals(t *testing.T) {
	t.Parallel()
	members := mesh(t, "a:b", nil)
	a, b := members["a"], members["b"]
	var offers []client.Offer
	var lines []string
	for i := range 200 {
		offers = append(offers, client.Offer{To: b.name, Body: fmt.Append(nil, i), Key: fmt.Sprint(i)})
		lines = append(lines, fmt.Sprint("[urgent] a: ", i))
	}
	// The allowance for urgent mail ends within the large message, and would still take the small ones after it.
	offers[100].Body = []byte(strings.Repeat("x", 60_000))
	results, err := a.api.SendBatch(t.Context(), offers, client.SendOptions{Urgent: true})
	check(t, err)
	for i, r := range results {
		if i < 100 && r.Status != http.StatusAccepted || i >= 100 && (r.Status != http.StatusTooManyRequests || r.RetryAfterS == 0) {
			t.Fatalf("message %d got %+v", i, r)
		}
	}
	a.do("sent", results[99].ID, "--wait")
	b.expectInbox(lines[:100]...)
}

func TestASlipInANameOrAKeyIsRefusedAndNoMore(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	results, err := m.api.SendBatch(t.Context(), []client.Offer{{To: "clinic_"}, {To: m.name, Body: []byte("sound")}}, client.SendOptions{})
	if err != nil || len(results) != 2 || results[0].Status != http.StatusBadRequest || results[1].Status != http.StatusAccepted {
		t.Errorf("got %+v, %v", results, err)
	}
	m.refuses("blank", "send", m.name, "with no key", "--key", " ")
	m.expectInbox("node-0: sound")
}
