package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// A guest has a page and a named reader, and at times a forward.
type guest struct {
	*client.Client
	name       string
	sent, read []string
	forward    string   // its name, if she has one
	owed       []string // to that
}

type guestHouse struct {
	*member
	guests    []*guest
	settings  string // with no forward
	hook      string
	down      atomic.Bool
	forwarded lockedBuffer
}

func (h *guestHouse) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var item struct{ Text string }
	if h.down.Load() || json.NewDecoder(r.Body).Decode(&item) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(&h.forwarded, "%s=%s ", r.URL.Path, item.Text)
}

func (h *guestHouse) reloadForwards() {
	settings := h.settings
	for _, g := range h.guests {
		if g.forward != "" {
			settings += fmt.Sprintf("\n[[forward]]\nname = '%s'\nperson = '%s'\nwebhook = '%s/%[2]s'\n", g.forward, g.name, h.hook)
		}
	}
	check(h.t, os.WriteFile(filepath.Join(h.dir, folder.SettingsFile), []byte(settings), 0o600))
	check(h.t, h.api.Reload(h.t.Context()))
}

func (h *guestHouse) inboxOf(c *client.Client) (bodies []string, cursor string) {
	eventually(h.t, "a page", func() bool {
		page, err := c.Inbox(h.t.Context(), "", 0)
		for _, m := range page.Messages {
			bodies = append(bodies, string(m.Body))
		}
		cursor = page.Cursor
		return err == nil
	})
	return bodies, cursor
}

func (h *guestHouse) readerRuns(g *guest) {
	bodies, cursor := h.inboxOf(g.As("program"))
	check(h.t, g.As("program").Ack(h.t.Context(), cursor))
	if g.read = append(g.read, bodies...); !slices.Equal(g.read, g.sent) {
		h.t.Fatalf("%s's reader has had %q of %q", g.name, g.read, g.sent)
	}
}

func (h *guestHouse) looksAtPage(g *guest) {
	showsJust(h.t.(*testing.T), g.Client, g.sent...)
	page, err := g.Conversations(h.t.Context(), "", 0)
	check(h.t, err)
	for _, e := range page.Entries {
		if e.Unread {
			check(h.t, g.MarkRead(h.t.Context(), e.With, []string{e.ID}))
		}
	}
}

func (h *guestHouse) keepsWhatIsOwed(g *guest) {
	kept, _ := h.inboxOf(g.Client)
	for i, body := range g.sent {
		unforwarded := slices.Contains(g.owed, body) && !strings.Contains(h.forwarded.String(), "/"+g.name+"="+body+" ")
		if (i >= len(g.read) || unforwarded) && !slices.Contains(kept, body) {
			h.t.Fatalf("%s was freed too early", body)
		}
	}
}

func TestPeopleReadersForwardsAndPagesLoseNoMailAndKeepNoneForGood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			members, dice := line(t, 2), rand.New(rand.NewPCG(seed, 53))
			home, h := members[0], &guestHouse{member: members[1]}
			server := httptest.NewServer(h)
			defer server.Close()
			settings, err := os.ReadFile(filepath.Join(h.dir, folder.SettingsFile))
			check(t, err)
			h.settings, h.hook = string(settings), server.URL
			for _, name := range []string{"ana", "bob"} {
				g := &guest{Client: h.withToken(h.do("person", "add", name)), name: name}
				h.guests = append(h.guests, g)
				showsJust(t, g.Client)
				h.readerRuns(g)
			}
			for turn := range 80 {
				switch g, step := h.guests[dice.IntN(2)], dice.IntN(20); {
				case step < 8:
					body := fmt.Sprint(g.name, turn)
					home.do("send", g.name+"@"+h.name, body, "--wait")
					if g.sent = append(g.sent, body); g.forward != "" {
						g.owed = append(g.owed, body)
					}
				case step < 11:
					h.readerRuns(g)
				case step < 14 && g.forward == "":
					g.forward = fmt.Sprint("hook", turn)
					h.reloadForwards()
				case step == 11:
					gone := g.forward
					g.forward, g.owed = "", nil
					h.reloadForwards()
					h.try("", "reader", "remove", gone, "--person", g.name) // it may have stored no place yet
				case step < 16:
					h.down.Store(!h.down.Load())
				case step == 16:
					h.reloadForwards()
				case step < 19:
					h.reopen(func() {})
				default:
					h.loseDisk()
				}
				for _, g := range h.guests {
					h.keepsWhatIsOwed(g)
					h.looksAtPage(g)
				}
			}
			h.down.Store(false)
			for _, g := range h.guests {
				h.readerRuns(g)
				eventually(t, "all to be freed", func() bool { kept, _ := h.inboxOf(g.Client); return kept == nil })
				h.keepsWhatIsOwed(g)
			}
		})
	}
}
