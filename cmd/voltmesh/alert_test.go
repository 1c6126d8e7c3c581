package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func (m *member) awaitUnread(n int) {
	m.t.Helper()
	eventually(m.t, "mail for "+m.name, func() bool { return m.status().Mail.Unread >= n })
}

func TestAnInterruptedListIsNeverSentTwice(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	clinic, home := members[0], members[1]
	args := []string{"send", "--to-list", writeList(t, "node-1\ndark"), "take one tablet", "--deadline", "5s", "--wait"}
	interrupted := exec.Command(binary, append(args, "--dir", clinic.dir)...)
	check(t, interrupted.Start())
	home.awaitUnread(1)
	check(t, interrupted.Process.Kill())
	interrupted.Wait()
	eventually(t, "the deadline", func() bool { s := clinic.status().Mail; return s.Unconfirmed == 1 && s.Covered })
	clinic.kill()
	check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir)))
	clinic.start()
	clinic.refuses("nothing was sent now", args...)
	clinic.do("send", "node-1", "last", "--wait")
	home.expectInbox("node-0: take one tablet", "node-0: last")
}

func TestCancellingAnAlertSaysWhetherThatCameInTime(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	clinic, home := members[0], members[2]
	start := func(text string) string {
		a, err := clinic.api.StartAlert(t.Context(), home.name, []byte(text), client.SendOptions{})
		check(t, err)
		return a.ID
	}
	late := start("late")
	home.awaitUnread(1)
	clinic.refuses("1 have it", "cancel", late, "--wait")
	clinic.refuses("stopped nothing", "cancel", late)
	home.kill()
	stopped := start("stopped")
	clinic.do("cancel", stopped)
	for _, m := range members { // so that no copy is on its way
		m.kill()
	}
	for _, m := range members {
		m.start()
	}
	if out := clinic.do("cancel", stopped, "--wait"); !strings.Contains(out, "reached none") {
		t.Errorf("it printed %q", out)
	}
}

func TestCancellingARollCallAnswersForItsRepeats(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	office, home := members[0], members[1]
	ask := func(list, replyTo string) string {
		a, err := office.api.StartAlert(t.Context(), list, []byte("safe?"), client.SendOptions{Ask: []string{"Yes", "No"}, ReplyTo: replyTo})
		check(t, err)
		return a.ID
	}
	first := ask(office.name, "")
	ask(home.name, first)
	home.awaitUnread(1)
	office.refuses("2 have it", "cancel", first, "--wait")
	again := ask("dark", first)
	if out := office.do("cancel", first); !strings.Contains(out, "ask it again") {
		t.Errorf("it printed %q", out)
	}
	if a, err := office.api.Alert(t.Context(), again); !a.Cancelled {
		t.Error("the repeat goes on", err)
	}
}

// The file is as that release wrote it for b, 210 homes and c, but for its times.
func TestAnAlertOfTheLastReleaseGoesOn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	a, c := enroll(authority, "a"), enroll(authority, "c")
	befriend(a, c)
	a.start()
	c.start()
	a.do("send", "c", "before", "--wait")
	a.kill()
	file, err := os.ReadFile("testdata/alert-843aa44.json")
	check(t, err)
	text := string(file)
	for field, at := range map[string]time.Time{"at": time.Now().Add(-time.Minute), "until": time.Now().Add(time.Hour)} {
		text = regexp.MustCompile(`"`+field+`":"[^"]*"`).ReplaceAllString(text, `"`+field+`":"`+at.Format(time.RFC3339)+`"`)
	}
	dir := filepath.Join(a.dir, folder.DataDir, "alerts")
	whole, damaged := filepath.Join(dir, "whole.json"), filepath.Join(dir, "damaged.json")
	check(t, os.MkdirAll(whole, 0o700)) // so that it cannot be read at first
	check(t, os.WriteFile(damaged, []byte(strings.Replace(text, `"home-12"`, `"home-13"`, 1)), 0o600))
	a.start()
	eventually(t, "both to be logged", func() bool {
		return strings.Contains(a.log.String(), "damaged.json goes to no further names") && strings.Contains(a.log.String(), "whole.json waits")
	})
	check(t, os.Remove(whole))
	check(t, folder.Save(whole, text))
	eventually(t, "the file to go", func() bool { _, err := os.Stat(whole); return err != nil })
	a.do("send", "c", "after", "--wait")
	c.expectInbox("a: before", "[urgent] a: boil water", "a: after")
}

func TestAnInterruptedListThatTheNodeHasForgottenIsNotCalledDelivered(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	run, err := beginRun(t.Context(), m.api, m.dir, "node-0\n", []byte("evacuate"), fieldsOf(client.SendOptions{}))
	check(t, errors.Join(err, run.started(client.AlertPrefix+"forgotten")))
	args := []string{"send", "--to-list", writeList(t, "node-0"), "evacuate", "--wait"}
	m.refuses("nothing was sent now", args...)
	m.expectInbox()
	m.do(args...)
	m.expectInbox("node-0: evacuate")
}

func TestAnInterruptedListThatIsSortedIsTheSameAlert(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	clinic, home := members[0], members[1]
	interrupted := exec.Command(binary, "send", "--to-list", writeList(t, "node-1\ndark"), "boil water", "--wait", "--dir", clinic.dir)
	check(t, interrupted.Start())
	home.awaitUnread(1)
	check(t, interrupted.Process.Kill())
	interrupted.Wait()
	_, notes, err := clinic.try("", "send", "--to-list", writeList(t, "dark\nnode-1"), "boil water")
	if alerts, listErr := clinic.api.Alerts(t.Context()); err != nil || listErr != nil || len(alerts) != 1 {
		t.Fatal(alerts, err, listErr)
	}
	key := regexp.MustCompile(`--key (\w+)`).FindStringSubmatch(notes)
	if key == nil {
		t.Fatalf("no key is given in %q", notes)
	}
	clinic.do("send", "--to-list", writeList(t, "node-1\nnode-0"), "boil water", "--wait", "--key", key[1])
	clinic.do("send", home.name, "last", "--wait")
	home.expectInbox("node-0: boil water", "node-0: last")
}

func TestARepeatOfAListThatAsksForMoreIsRefused(t *testing.T) {
	t.Parallel()
	clinic := line(t, 1)[0]
	args := []string{"send", "--to-list", writeList(t, "dark"), "leave now", "--key", "k"}
	clinic.do(append(args, "--deadline", "1h")...)
	clinic.refuses("as ordinary mail", append(args, "--deadline", "1h", "--urgent")...)
	clinic.refuses("with a deadline of 1h", append(args, "--deadline", "2h")...)
	clinic.do(append(args, "--deadline", "1h")...)
}

func TestAListThatIsSortedUnderItsKeyIsTheSameAlert(t *testing.T) {
	t.Parallel()
	clinic := line(t, 1)[0]
	for _, list := range []string{"dark-2\ndark-1", "dark-1\ndark-2"} {
		clinic.do("send", "--to-list", writeList(t, list), "leave now", "--key", "k")
	}
	if alerts, err := clinic.api.Alerts(t.Context()); err != nil || len(alerts) != 1 {
		t.Error(len(alerts), err)
	}
}
