package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestNamedReadersShareTheInboxThroughAKillAndALostDisk(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	prints := func(want string, args ...string) {
		t.Helper()
		if got := strings.Join(strings.Fields(strings.ReplaceAll(b.do(args...), a.name+":", "")), " "); got != want {
			t.Fatalf("%q printed %q, not %q", args, got, want)
		}
	}
	restart := func(lost ...string) {
		b.kill()
		for _, path := range lost {
			check(t, os.RemoveAll(filepath.Join(b.dir, path)))
		}
		b.start()
		eventually(t, "it to open", func() bool { return b.status().Mail.CaughtUp })
	}
	prints("", "inbox", "--reader", "Pager")
	prints("", "inbox", "--reader", "archive")
	b.refuses("not a name", "inbox", "--reader", "", "--ack")
	a.do("send", b.name, "one", "--wait")
	prints("one", "inbox", "--reader", "pager", "--ack")
	a.do("send", b.name, "two", "--wait")
	restart()
	prints("two", "inbox", "--reader", "pager", "--exec", "cat")
	restart(folder.DataDir)
	prints("", "inbox", "--reader", "pager")
	prints("archive 2 pager 0", "reader", "list")

	page, err := b.api.As("archive").Next(t.Context(), "", 0)
	check(t, err)
	address, token, err := folder.Access(b.dir)
	check(t, err)
	for reader, status := range map[string]int{"archive": 200, "nobody": 404, "": 400} {
		request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v1/inbox/ack", strings.NewReader(fmt.Sprintf(`{"cursor": %q, "reader": %q}`, page.Cursor, reader)))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(token))
		response, err := b.api.HTTP.Do(request)
		check(t, err)
		if response.Body.Close(); response.StatusCode != status {
			t.Errorf("the reader %q got %s", reader, response.Status)
		}
	}
	prints("two", "inbox")
	b.do("reader", "remove", "archive")
	b.refuses("no reader", "reader", "remove", "archive")
	prints("", "inbox")
}

func TestCommandsOfDifferentReadersRunSideBySide(t *testing.T) {
	t.Parallel()
	m := line(t, 2)[0]
	first := exec.CommandContext(t.Context(), binary, "inbox", "--dir", m.dir, "--reader", "pager", "--follow", "--exec", "true")
	check(t, first.Start())
	t.Cleanup(func() { first.Wait() })
	eventually(t, "the reader to be made", func() bool { return len(m.status().Readers) == 1 })
	m.do("inbox", "--reader", "archive", "--exec", "true")
	m.refuses("reading as pager", "inbox", "--reader", "pager", "--exec", "true")
}
