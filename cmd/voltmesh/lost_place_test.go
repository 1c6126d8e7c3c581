package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail/feed"
)

func TestAClientGoesOnFromACursorThatHasLostItsPlace(t *testing.T) {
	t.Parallel()
	const letters = feed.MostNames + 1
	members := line(t, 2)
	home, friend := members[0], members[1]
	home.awaitLink(friend)
	eventually(t, "the mail to open", func() bool { return home.status().Mail.CaughtUp })
	offers := make([]client.Offer, letters)
	for i := range offers {
		offers[i] = client.Offer{To: "absent", Body: fmt.Append(nil, i)}
	}
	_, err := home.api.SendBatch(t.Context(), offers, client.SendOptions{Deadline: 8 * time.Second})
	check(t, err)
	eventually(t, "the copies", func() bool { return home.status().Mail.Covered })
	friend.kill()
	cursor := ""
	for listed := 0; listed < letters; {
		page, err := home.api.Outcomes(t.Context(), cursor, time.Minute)
		if check(t, err); len(page.Outcomes) == 0 {
			t.Fatalf("only %d letters have failed", listed)
		}
		cursor, listed = page.Cursor, listed+len(page.Outcomes)
	}
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	friend.start()
	home.start()
	eventually(t, "the catch-up", func() bool { return home.status().Mail.Unconfirmed == letters })
	page, err := home.api.Outcomes(t.Context(), cursor, 10*time.Second)
	from, lost := client.LostPlace(err)
	if !lost {
		t.Fatalf("with no warning, the reader got %+v, %v", page, err)
	}
	if page, err = home.api.Outcomes(t.Context(), from, 10*time.Second); len(page.Outcomes) == 0 {
		t.Errorf("the cursor to go on from got %+v, %v", page, err)
	}
}

// losingPlaces returns a folder whose commands have each cursor of the inbox refused, until they use the one that they are given.
func (m *member) losingPlaces() place {
	return m.proxied(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		query := r.URL.Query()
		if after, warned := strings.CutPrefix(query.Get("after"), "warned-"); warned {
			query.Set("after", after)
			r.URL.RawQuery = query.Encode()
		} else if after != "" {
			w.WriteHeader(http.StatusConflict)
			json.NewEncoder(w).Encode(client.Error{Code: "lost_place", Cursor: "warned-" + after})
			return
		}
		node.ServeHTTP(w, r)
	})
}

func TestTheInboxCommandWarnsOfALostPlaceAndGoesOn(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	m.do("send", m.name, "insulin,")
	m.do("send", m.name, "ice")
	if got, notes, err := m.losingPlaces().try("", "inbox", "--exec", "cat"); got != "insulin,ice" || !strings.Contains(notes, "may be repeats") || err != nil {
		t.Errorf("got %q and %q: %v", got, notes, err)
	}
	m.expectInbox()
}
