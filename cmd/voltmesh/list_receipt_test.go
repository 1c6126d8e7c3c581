package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// A listWorld is all that a run of send --to-list depends on, with a model in place of the node.
type listWorld struct {
	files, image map[string]string // the folder, and a copy of it
	alerts       []string          // the node's, oldest first
	over         int               // how many of those have ended

	untold  bool // an alert has begun, and no command has run to its end since
	damaged bool // the folder has been lost or put back
}

// A listNode answers one run. It kills that at a step, and there is one before and one after each call.
type listNode struct {
	*listWorld
	killAt int
	busy   bool
}

type killed struct{}

func (n *listNode) step() {
	if n.killAt--; n.killAt == 0 {
		panic(killed{})
	}
}

func (n *listNode) alert(i int) client.Alert {
	return client.Alert{ID: n.alerts[i], At: time.Now(), Until: time.Now().Add(mail.DefaultDeadline), Cancelled: i < n.over,
		Pending: 1, Recipients: []client.Recipient{{To: "home", State: client.Pending}}}
}

func (n *listNode) answer(r *http.Request) (status int, _ any) {
	id := path.Base(r.URL.Path)
	switch {
	case r.Method == http.MethodPost && n.busy:
		return http.StatusInsufficientStorage, client.Error{Code: "disk_full"}
	case r.Method == http.MethodPost:
		for name, values := range r.Header {
			if strings.EqualFold(name, "Idempotency-Key") {
				id = lists.New(mail.Offer{IdempotencyKey: values[0]}, []identity.Name{"home"}).ID
			}
		}
		if !slices.Contains(n.alerts, id) {
			n.alerts, n.untold = append(slices.Clip(n.alerts), id), true
		}
	case id == "forgotten-alerts":
		return http.StatusOK, map[string]any{}
	case !isAlert(id):
		var all []client.Alert
		for i := range n.alerts {
			all = append(all, n.alert(i))
		}
		return http.StatusOK, map[string]any{"alerts": all}
	}
	if i := slices.Index(n.alerts, id); i >= 0 {
		return http.StatusOK, n.alert(i)
	}
	return http.StatusNotFound, client.Error{Code: "no_such_id"}
}

func (n *listNode) RoundTrip(r *http.Request) (*http.Response, error) {
	n.step()
	status, body := n.answer(r)
	n.step()
	w := httptest.NewRecorder()
	w.WriteHeader(status)
	err := json.NewEncoder(w).Encode(body)
	return w.Result(), err
}

// run runs the real command in dir, and returns the world after it.
func (w listWorld) run(t *testing.T, dir string, killAt int, busy bool) (after listWorld, ended bool) {
	for name, text := range w.files {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	defer func() {
		if cause := recover(); cause != nil && cause != (killed{}) {
			panic(cause)
		}
		entries, err := os.ReadDir(dir)
		check(t, err)
		w.files = map[string]string{}
		for _, entry := range entries {
			text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
			check(t, err)
			check(t, os.Remove(filepath.Join(dir, entry.Name())))
			w.files[entry.Name()] = string(text)
		}
		after = w
	}()
	c := client.New("node", "token")
	c.HTTP.Transport = &listNode{&w, killAt, busy}
	if err := sendToList(t.Context(), c, dir, "home\n", nil, client.SendOptions{}, false, func() {}); err == nil || strings.HasSuffix(err.Error(), "repeat this command") {
		w.untold = false
	}
	return w, true
}

// shape is the same for worlds that differ only in their random keys.
func (w listWorld) shape() string {
	folder := func(files map[string]string) (shapes []string) {
		for name, text := range files {
			kind, id, _ := strings.Cut(name, "-")
			if key, rest, isRun := strings.Cut(text, "\n"); isRun {
				kind, id = fmt.Sprint(kind, isAlert(rest)), lists.New(mail.Offer{IdempotencyKey: key}, []identity.Name{"home"}).ID
			}
			shapes = append(shapes, fmt.Sprint(kind, slices.Index(w.alerts, id)))
		}
		return slices.Sorted(slices.Values(shapes))
	}
	return fmt.Sprint(folder(w.files), folder(w.image), maps.Equal(w.files, w.image), len(w.alerts), w.over, w.untold, w.damaged)
}

// next returns the worlds that one event can lead to, and checks the runs among those.
func (w listWorld) next(t *testing.T, dir, history string) map[string]listWorld {
	lost, copied, putBack, over := w, w, w, w
	lost.files, lost.damaged = nil, true
	putBack.files, putBack.damaged = w.image, true
	copied.image, over.over = w.files, len(w.alerts)
	next := map[string]listWorld{"folder lost": lost, "image made": copied, "image put back": putBack, "alerts end": over}
	next["node refuses"], _ = w.run(t, dir, 0, true)
	for step := 1; ; step++ {
		after, ended := w.run(t, dir, step, false)
		began := len(after.alerts) > len(w.alerts)
		if began && w.untold {
			t.Fatalf("the list goes out twice after: %s", history)
		}
		if !ended {
			next[fmt.Sprint("killed at step ", step)] = after
			continue
		}
		resumed := slices.ContainsFunc(slices.Collect(maps.Keys(w.files)), func(name string) bool { return strings.HasPrefix(name, runPrefix) })
		if !began && !resumed && !w.damaged {
			t.Fatalf("a new run sends nothing after: %s", history)
		}
		next["run"] = after
		return next
	}
}

// quiet drops what commands print in this process. The test must not be parallel.
func quiet(t *testing.T) {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	check(t, err)
	stdout, stderr := os.Stdout, os.Stderr
	os.Stdout, os.Stderr = null, null
	t.Cleanup(func() { os.Stdout, os.Stderr = stdout, stderr; null.Close() })
}

func TestNoHistoryOfKillsAndRestoresSendsAListTwice(t *testing.T) {
	long.Test(t)
	quiet(t)
	const mostAlerts = 2
	synctest.Test(t, func(t *testing.T) {
		dir, histories := t.TempDir(), map[string]string{listWorld{}.shape(): "start"}
		for queue := []listWorld{{}}; len(queue) > 0; queue = queue[1:] {
			history := histories[queue[0].shape()]
			for event, w := range queue[0].next(t, dir, history) {
				if shape := w.shape(); histories[shape] == "" && len(w.alerts) <= mostAlerts {
					histories[shape], queue = history+", "+event, append(queue, w)
				}
			}
		}
		t.Log(len(histories), "states")
	})
}

func TestARefusalOf891f273CountsAndOldReceiptsGo(t *testing.T) {
	quiet(t)
	const kept, forgotten = client.AlertPrefix + "kept", client.AlertPrefix + "forgotten"
	w := listWorld{alerts: []string{kept}, over: 1,
		files: map[string]string{"refused-" + kept: "", "refused-" + forgotten: "", "sent-" + forgotten: "", "sent-letters.txt": "", "sending-other": "key"}}
	w, _ = w.run(t, t.TempDir(), 0, false)
	want := []string{"refused-" + kept, "sending-other", "sent-" + w.alerts[len(w.alerts)-1], "sent-letters.txt"}
	if got := slices.Sorted(maps.Keys(w.files)); len(w.alerts) != 2 || !slices.Equal(got, want) {
		t.Errorf("the node has %q, and the folder %q", w.alerts, got)
	}
}

func TestARunThatIsFinishedWithItsKeyLeavesNoFile(t *testing.T) {
	quiet(t)
	dir, c := t.TempDir(), client.New("node", "token")
	c.HTTP.Transport = &listNode{listWorld: &listWorld{}}
	run, err := beginRun(t.Context(), c, dir, "home\n", nil, mail.Fields{})
	check(t, err)
	check(t, sendToList(t.Context(), c, dir, "home\n", nil, client.SendOptions{IdempotencyKey: run.key}, false, func() {
		if !exists(run.path) {
			t.Error("an interrupt could still end it with no key left")
		}
	}))
	if exists(run.path) {
		t.Error("the next run would send nothing")
	}
}
