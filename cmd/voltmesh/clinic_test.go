package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
)

func writeList(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "homes.txt")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// The list is longer than the allowance of urgent mail, and the real homes are at both ends of it.
func TestAnAlertOutlivesItsCommandAndItsNode(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	first, clinic, last := members[0], members[1], members[2]
	text := "\ufeffNode-0\r\n\r\n"
	for i := range 140 {
		text += fmt.Sprintf("dark-%d\r\n", i)
	}
	args := []string{"send", "--to-list", writeList(t, text+"node-2\r\nnode-0\r\n"), "boil water", "--urgent"}
	interrupted := exec.Command(binary, append(args, "--dir", clinic.dir)...)
	check(t, interrupted.Start())
	eventually(t, "the first home to have it", func() bool { return first.status().Mail.Unread > 0 })
	check(t, interrupted.Process.Kill())
	interrupted.Wait()
	clinic.kill()
	clinic.start()
	eventually(t, "the last home to have it", func() bool { return last.status().Mail.Unread > 0 })
	if lines := strings.Split(clinic.do(args...), "\n"); len(lines) != 142 || !strings.HasPrefix(lines[0], "node-0\tnode-1.") {
		t.Errorf("it printed %d lines, from %q", len(lines), lines[0])
	}
	if pending := clinic.status().Mail.Pending; pending > 141 {
		t.Errorf("%d messages wait", pending)
	}

	// A run that is through leaves nothing behind, so the same words can be sent another day.
	args = []string{"send", "--to-list", writeList(t, "node-0\nnode-2"), "safe now", "--wait"}
	for range 2 {
		if out := clinic.do(args...); strings.Count(out, "\tdelivered") != 2 {
			t.Errorf("it printed %q", out)
		}
	}
	for _, home := range []*member{first, last} {
		home.expectInbox("[urgent] node-1: boil water", "node-1: safe now", "node-1: safe now")
	}
}

func TestAnAlertSaysWhomItMissedAndCanBeStopped(t *testing.T) {
	t.Parallel()
	clinic := line(t, 2)[0]
	clinic.refuses(`homes.txt: line 2: "node 2" is not a name`, "send", "--to-list", writeList(t, "node-1\nnode 2"), "x")
	clinic.refuses("usage", "send", "--to-list", writeList(t, "node-1"), "boil", "water")
	out, remarks, err := clinic.try("", "send", "--to-list", writeList(t, "dark"), "x", "--wait", "--deadline", "2s")
	if err == nil || !strings.HasSuffix(out, "failed (unconfirmed)") || !strings.Contains(remarks, "failed for 1 of 1") {
		t.Errorf("got %v, %q, %q", err, out, remarks)
	}
	a, err := clinic.api.StartAlert(t.Context(), "dark", []byte("wrong"), client.SendOptions{})
	check(t, err)
	eventually(t, "the alert to wait", func() bool { return clinic.status().Mail.Pending == 1 })
	clinic.do("cancel", a.ID)
	eventually(t, "the alert to stop", func() bool { return clinic.status().Mail.Pending == 0 })
}

func TestARejectedMessageCanBeSetAside(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	m.do("send", m.name, "garbled", "--wait")
	m.do("send", m.name, "chest pain", "--urgent", "--wait")
	aside := filepath.Join(t.TempDir(), "aside")
	m.refuses("add --set-aside", "inbox", "--exec", "grep pain")
	m.refuses("stays in the inbox", "inbox", "--exec", "no-such-handler", "--set-aside", aside)
	m.refuses("could not be set aside", "inbox", "--exec", "grep pain", "--set-aside", filepath.Join(writeList(t, ""), "x"))
	if out := m.do("inbox", "--exec", "grep pain", "--set-aside", aside); out != "chest pain" {
		t.Errorf("the handler printed %q", out)
	}
	m.expectInbox()
	files, _ := filepath.Glob(filepath.Join(aside, "*"))
	if len(files) != 1 {
		t.Fatalf("%q are set aside", files)
	}
	var saved client.Message
	text, err := os.ReadFile(files[0])
	if check(t, err); json.Unmarshal(text, &saved) != nil || string(saved.Body) != "garbled" || saved.From != m.name {
		t.Errorf("the file holds %q", text)
	}
}

func (m *member) metrics() string {
	address, token, err := folder.Access(m.dir)
	check(m.t, err)
	request, err := http.NewRequestWithContext(m.t.Context(), http.MethodGet, "http://"+address+"/metrics", nil)
	check(m.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := m.api.HTTP.Do(request)
	check(m.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(m.t, err)
	return string(text)
}

func TestAnOperatorCanFindTheCause(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	clinic, off, oneSided, rekeyed := enroll(authority, "clinic"), enroll(authority, "off"), enroll(authority, "one-sided"), enroll(authority, "rekeyed")
	if roster := authority.do("network", "list"); roster != "clinic\noff\none-sided\nrekeyed" {
		t.Errorf("the roster is %q", roster)
	}
	befriend(clinic, off)
	clinic.do("friend", "add", oneSided.do("friend", "card"))
	clinic.do("friend", "add", rekeyed.do("friend", "card"))
	check(t, os.Remove(filepath.Join(authority.dir, "issued", identity.Name("rekeyed").ID().String()+".cert")))
	rekeyed = enroll(authority, "rekeyed")
	rekeyed.do("friend", "add", clinic.do("friend", "card"))
	for _, m := range []*member{clinic, off, oneSided, rekeyed} {
		m.start()
	}
	clinic.awaitLink(off)
	off.kill()

	clinic.edit(folder.SettingsFile, "version = 1", "verison = “1")
	clinic.do("send", "off", "waits")
	clinic.refuses("unconfirmed", "send", "off", "fails", "--deadline", "1s", "--wait")
	shows := func(what string, text func() string, parts ...string) {
		t.Helper()
		eventually(t, fmt.Sprintf("%s to say %q", what, parts), func() bool {
			got := text()
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(got, part) })
		})
	}
	shows("the status", func() string { return clinic.do("status") }, "to off: it was last connected", "to one-sided: it has never answered at "+oneSided.listen,
		"to rekeyed: it calls, but", "no friend is connected", "the oldest for", "1 ran out of time", "(go1.")
	shows("the metrics", clinic.metrics, `voltmesh_warning{code="no_link"} 1`, "voltmesh_mail_failed_total 1", `voltmesh_build_info{version="`, "voltmesh_mail_oldest_pending_seconds")
	shows("the log", clinic.log.String, "1 more, the latest to off", "warning: no friend is connected")
	if oldest := clinic.status().Mail.OldestS; oldest < 1 {
		t.Errorf("the oldest message has waited %v s", oldest)
	}
}
