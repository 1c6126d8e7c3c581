package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
	"harborline.example/voltmesh/internal/long"
)

// need returns the path of a program or file that a machine with only Go lacks. Without it the test is skipped,
// unless VOLTMESH_TEST_ALL is set, as it is by .ci/run.
func need(t *testing.T, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("VOLTMESH_TEST_ALL") != "" {
		t.Fatalf("%s is not installed", names[0])
	}
	t.Skipf("%s is not installed: .ci/run installs it", names[0])
	return ""
}

// TestPageInABrowser gives internal/apps/page/browser a diamond of nodes, one that has no friend yet, and one that waits for its only friend.
func TestPageInABrowser(t *testing.T) {
	t.Parallel()
	authority, members := newAuthority(t), map[string]*member{}
	for _, name := range []string{"home-12", "harbor", "school", "clinic-17", "shelter-4", "wiped"} {
		members[name] = enroll(authority, name)
	}
	for _, relay := range []string{"harbor", "school"} {
		befriend(members["home-12"], members[relay])
		befriend(members["clinic-17"], members[relay])
	}
	befriend(members["wiped"], enroll(authority, "ruined-shelter-north-4"))
	check(t, os.Remove(filepath.Join(members["wiped"].dir, folder.NeverRunFile)))
	browse(t, "page.test.js", members)
}

// TestClinicInABrowser gives internal/apps/page/browser a clinic with twelve homes, and a farm that has lost its disk while mail was waiting.
func TestClinicInABrowser(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	clinic, farm := enroll(authority, "clinic"), enroll(authority, "farm")
	members := map[string]*member{"clinic": clinic, "farm": farm}
	for i := range 12 {
		home := enroll(authority, fmt.Sprint("home-", i+1))
		members[home.name] = home
		befriend(clinic, home)
	}
	befriend(clinic, farm)
	befriend(clinic, enroll(authority, "dark"))

	// One home cancels a message before the clinic has ever run, so that no copy of it can arrive.
	home := members["home-8"]
	home.start()
	check(t, home.api.KeepConversations(t.Context(), true))
	accepted, err := home.api.Say(t.Context(), "clinic", []byte("Never mind"), client.SendOptions{})
	check(t, err)
	_, err = home.api.Cancel(t.Context(), accepted.ID, 0)
	check(t, err)
	home.kill()

	clinic.start()
	farm.start()
	farm.awaitLink(clinic)
	farm.do("send", "vet", "the calf is sick")
	eventually(t, "a copy", func() bool { mail := farm.status().Mail; return mail.Covered && len(mail.Keepers) > 0 })
	farm.kill()
	clinic.kill()
	check(t, os.RemoveAll(filepath.Join(farm.dir, folder.DataDir)))
	browse(t, "clinic.test.js", members)
}

// TestMishapsInABrowser gives internal/apps/page/browser a clinic with nine homes.
func TestMishapsInABrowser(t *testing.T) {
	t.Parallel()
	browse(t, "mishaps.test.js", clinicWithNineHomes(t))
}

// TestFingersInABrowser gives it the same, and the clinic serves its Wi-Fi.
func TestFingersInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := clinicWithNineHomes(t)
	members["clinic"].do("wifi", "on", "--address", freeAddress())
	browse(t, "fingers.test.js", members)
}

func clinicWithNineHomes(t *testing.T) map[string]*member {
	authority := newAuthority(t)
	members := map[string]*member{"clinic": enroll(authority, "clinic")}
	for i := range 9 {
		home := enroll(authority, fmt.Sprint("home-", i+1))
		members[home.name] = home
		befriend(members["clinic"], home)
	}
	return members
}

// browse starts the nodes, and runs one file of tests against them.
func browse(t *testing.T, file string, members map[string]*member, others ...place) {
	const pageDir = "../../internal/apps/page"
	node, chromium := need(t, "node"), need(t, "chromium", "chromium-browser", "google-chrome")
	need(t, filepath.Join(pageDir, "node_modules/.bin/playwright-core"))
	dirs, pids := map[string]string{}, map[string]int{}
	for name, m := range members {
		if m.process == nil {
			m.start()
		}
		dirs[name], pids[name] = m.dir, m.process.Process.Pid
	}
	for _, p := range others {
		dirs[filepath.Base(p.dir)] = p.dir
	}
	setting, err := json.Marshal(map[string]any{"program": binary, "chromium": chromium, "dirs": dirs, "pids": pids})
	check(t, err)
	_, err = os.ReadDir(filepath.Join(pageDir, "browser")) // so that go test does not answer from its cache after an edit there
	check(t, err)
	cmd := exec.CommandContext(t.Context(), node, "--test", "--test-timeout=480000", "--test-reporter=spec", filepath.Join(pageDir, "browser", file))
	cmd.Env = append(os.Environ(), "VOLTMESH_RIG="+string(setting))
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}

func TestTheTokenIsNeitherInThePageLinkNorInTheLog(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	token, err := os.ReadFile(filepath.Join(m.dir, "api.token"))
	check(t, err)
	base, linked, _ := strings.Cut(m.do("page"), "#token=")
	if strings.Contains(linked, strings.TrimSpace(string(token))) || client.New(base, linked).Reload(t.Context()) != nil {
		t.Errorf("the link is to %s with %q", base, linked)
	}
	eventually(t, "the log to name the command", func() bool { return strings.Contains(m.log.String(), "voltmesh page") })
	if strings.Contains(m.log.String(), linked) || strings.Contains(m.log.String(), strings.TrimSpace(string(token))) {
		t.Error("the token is in the log")
	}
	for host, first := range map[string]string{"0.0.0.0": "127.0.0.1", "": "127.0.0.1", "::": "127.0.0.1", "::1": "::1", "clinic.example": "clinic.example"} {
		if hosts, err := inet.HostsOf(host); err != nil || hosts[0] != first {
			t.Errorf("a server on %q is at %q, %v", host, hosts, err)
		}
	}
}

func TestConversationsOutliveAReaderAndACrash(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	home, clinic := members[0], members[1]
	check(t, home.api.KeepConversations(t.Context(), true))
	clinic.do("send", home.name, "first", "--wait")
	eventually(t, "a program to take the mail", func() bool { return home.do("inbox", "--ack") == "node-1: first" })
	clinic.kill()
	options := client.SendOptions{IdempotencyKey: "k", Deadline: time.Hour}
	_, err := home.api.Say(t.Context(), clinic.name, []byte("second"), options)
	check(t, err)
	home.kill()
	home.start()
	clinic.start()
	want := []string{"received first", "sent second", "outcome delivered"}
	eventually(t, "the conversation", func() bool {
		page, err := home.api.Conversations(t.Context(), "", 0)
		return err == nil && slices.EqualFunc(page.Entries, want, func(e client.Entry, want string) bool {
			return string(e.Kind)+" "+string(e.Body)+string(e.State) == want
		})
	})
}

func TestWhatWasSentFromThePageOutlivesTheDisk(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	home, clinic := members[0], members[1]
	check(t, home.api.KeepConversations(t.Context(), true))
	for _, to := range []string{"removed", clinic.name} {
		_, err := home.api.Say(t.Context(), to, bytes.Repeat([]byte(to[:1]), 64<<10), client.SendOptions{})
		check(t, err)
	}
	check(t, home.api.RemoveConversation(t.Context(), "removed"))
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	home.start()
	eventually(t, "the conversation", func() bool {
		home.api.KeepConversations(t.Context(), true)
		page, err := home.api.Conversations(t.Context(), "", 0)
		return err == nil && len(page.Entries) == 2 && page.Entries[0].With == clinic.name && len(page.Entries[0].Body) == 64<<10 && page.Entries[1].State == client.Delivered
	})
}
