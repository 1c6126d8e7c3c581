package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// A robbed node has one of each thing that an owner can revoke, and one of each that she keeps.
type robbed struct {
	*member
	authority        place
	thief            *member
	wifi             string
	revoked, kept    []string // tokens
	table            string
	leaked, received *lockedBuffer
}

func newRobbed(t *testing.T, prepare ...func(*member)) *robbed {
	r := &robbed{authority: newAuthority(t), wifi: freeAddress()}
	r.member, r.thief = enroll(r.authority, "home"), enroll(r.authority, "thief")
	befriend(r.member, r.thief)
	var other string
	r.table, r.leaked = webhookTable(t, "old")
	other, r.received = webhookTable(t, "new")
	r.edit(folder.SettingsFile, "[[friend]]", r.table+other+"[[friend]]")
	r.do("announce", r.authority.do("network", "allow", "home", "--bulletins"))
	for _, f := range prepare {
		f(r.member)
	}
	r.start()
	r.thief.start()
	r.do("wifi", "on", "--address", r.wifi)
	r.revoked = []string{r.do("token", "add", "phone", "--can", "read"), r.do("person", "add", "ana")}
	r.kept = []string{r.do("token", "add", "screen", "--can", "read"), r.do("person", "add", "bo")}
	r.awaitLink(r.thief)
	return r
}

// revoke returns a function that repeats the commands which have said that they failed.
func (r *robbed) revoke() (repeat func()) {
	r.edit(folder.SettingsFile, r.table, "")
	failed := slices.DeleteFunc([][]string{
		{"token", "revoke", "phone"},
		{"person", "renew", "ana"},
		{"announce", r.authority.do("network", "revoke", "thief")},
		{"announce", r.authority.do("network", "allow", "home", "--none")},
	}, func(args []string) bool { _, _, err := r.try("", args...); return err == nil })
	return func() {
		for _, args := range failed {
			r.try("", args...)
		}
	}
}

func (r *robbed) thiefLinked() bool {
	status, _ := r.api.Status(r.t.Context())
	return slices.ContainsFunc(status.Friends, func(f client.FriendStatus) bool { return f.Up })
}

func (r *robbed) expectShutOut(when string) {
	r.t.Helper()
	for i, token := range r.revoked {
		if codeOf(r.wifi, token) == http.StatusOK {
			r.t.Errorf("%s, revoked token %d reads mail", when, i)
		}
	}
	if _, err := r.api.SendBulletin(r.t.Context(), []byte("a false alarm"), client.BulletinOptions{}); err == nil {
		r.t.Errorf("%s, the node still sends bulletins", when)
	}
	if r.thiefLinked() {
		r.t.Errorf("%s, the thief has a link", when)
	}
}

// expectWell gives the node no help.
func (r *robbed) expectWell(when string) {
	r.t.Helper()
	eventually(r.t, "the node to be well "+when, func() bool {
		return codeOf(r.wifi, r.kept[0]) == http.StatusOK && codeOf(r.wifi, r.kept[1]) == http.StatusOK && !r.hasWarning("folder_failing") && !r.hasWarning("disk_failing")
	})
	r.expectShutOut(when)
	r.do("send", "home", when)
	eventually(r.t, "the forward that was kept", func() bool { return strings.Contains(r.received.String(), when) })
	if r.leaked.String() != "" {
		r.t.Errorf("the deleted forward got %s", r.leaked)
	}
}

// failCalls has those calls of the running node fail on some files of its folder, until it is healed.
func (m *member) failCalls(calls, how string, files ...string) (heal func()) {
	args := []string{"-f", "-o", os.DevNull, "-p", fmt.Sprint(m.process.Process.Pid), "-e", "trace=" + calls, "-e", "inject=" + calls + ":" + how}
	for _, file := range files {
		args = append(args, "-P", filepath.Join(m.dir, file))
	}
	tracer, said := exec.CommandContext(m.t.Context(), "strace", args...), new(lockedBuffer)
	tracer.Stderr = said
	check(m.t, tracer.Start())
	eventually(m.t, "strace", func() bool { return strings.Contains(said.String(), "attached") })
	return func() {
		tracer.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(5*time.Second, func() { tracer.Process.Kill() }).Stop() // strace can wait for good on a node that is just exiting
		tracer.Wait()
	}
}

// startFailing starts a node whose calls fail from its first moment. It does not wait for it.
func (m *member) startFailing(calls string, files ...string) (heal func()) {
	m.process = exec.Command("sh", "-c", `read go; exec "$0" run --dir "$1"`, binary, m.dir)
	begin, err := m.process.StdinPipe()
	m.process.Stderr = &m.log
	check(m.t, errors.Join(err, m.process.Start()))
	defer begin.Close()
	return m.failCalls(calls, "error=EIO", files...)
}

func TestANodeThatCanReadNoNoticesRelaysForNoThief(t *testing.T) {
	long.Test(t)
	need(t, "strace")
	t.Parallel()
	r := newRobbed(t)
	r.revoke()
	r.kill()
	heal := r.startFailing("read", "notices", filepath.Join(folder.DataDir, "notices"))
	eventually(t, "the node to run without its store", func() bool {
		_, err := r.api.Status(t.Context())
		return err == nil
	})
	time.Sleep(2 * time.Second) // for the thief to link
	r.expectShutOut("while no notices can be read")
	heal()
	eventually(t, "the store", func() bool { return r.api.Health(t.Context()) == nil })
	r.expectWell("once they can")
}

func TestNoFailedReadOrWriteOfTheFolderUndoesARevocation(t *testing.T) {
	long.Test(t)
	need(t, "strace")
	t.Parallel()
	model := newRobbed(t)
	model.revoke()
	model.expectWell("with no fault")
	model.kill()
	files, err := filepath.Glob(filepath.Join(model.dir, "[a-z]*"))
	check(t, err)
	for _, path := range append(files, model.dir, filepath.Join(model.dir, folder.DataDir, "notices")) {
		file, _ := filepath.Rel(model.dir, path)
		if file == folder.DataDir {
			continue
		}
		for kind, calls := range map[string]string{"read": "read,getdents64", "write": "/^rename,write,fallocate,fsync"} {
			t.Run(kind+" "+file, func(t *testing.T) {
				t.Parallel()
				r := newRobbed(t)
				heal := r.failCalls(calls, "error=EIO", file)
				repeat := r.revoke()
				heal()
				repeat()
				r.expectWell("after the fault")

				r.kill()
				heal = r.startFailing(calls, file)
				refused := false
				eventually(t, "a start or a refusal", func() bool {
					refused = strings.Contains(r.log.String(), "\nvoltmesh: ")
					return refused || r.api.Health(t.Context()) == nil
				})
				if !refused {
					time.Sleep(time.Second) // for the thief to link
					r.expectShutOut("at a start with the fault")
				}
				if heal(); refused {
					r.kill()
					r.start()
				}
				r.expectWell("after that start")
			})
		}
	}
}

func TestANodeThatOpensItsStoreAgainKeepsItsLastGoodSettings(t *testing.T) {
	t.Parallel()
	r := newRobbed(t)
	r.edit(folder.SettingsFile, r.table, "")
	check(t, r.api.Reload(t.Context()))
	r.do("send", "thief", "all before this has its copy", "--wait")
	r.edit(folder.SettingsFile, "version =", "vresion =")
	check(t, os.Rename(filepath.Join(r.dir, folder.DataDir), filepath.Join(t.TempDir(), "lost")))
	eventually(t, "the next boot", func() bool {
		r.api.Send(t.Context(), "thief", nil, client.SendOptions{})
		return strings.Contains(r.log.String(), "starting again")
	})
	eventually(t, "the Wi-Fi", func() bool { return codeOf(r.wifi, r.kept[0]) == http.StatusOK })
	r.do("send", "home", "private")
	if r.received.awaits(t, "private"); r.leaked.String() != "" {
		t.Errorf("the deleted forward got %s", r.leaked)
	}
}

func TestRevocationsAreSavedOnAFullDisk(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, func(m *member) {
		aside := t.TempDir()
		check(t, os.CopyFS(aside, os.DirFS(m.dir)))
		if err := syscall.Mount("none", m.dir, "tmpfs", 0, "size=32m,mode=700"); err != nil {
			t.Skip("it needs to mount a disk: ", err)
		}
		t.Cleanup(func() { syscall.Unmount(m.dir, syscall.MNT_DETACH) })
		check(t, os.CopyFS(m.dir, os.DirFS(aside)))
	})
	r.kill() // so that it frees nothing
	if err := os.WriteFile(filepath.Join(r.dir, "other.log"), make([]byte, 32<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	r.refuses(unchecked, "announce", r.authority.do("network", "revoke", "thief"), r.authority.do("network", "allow", "home", "--none"))
	r.do("token", "revoke", "phone")
	check(t, os.Remove(filepath.Join(r.dir, "other.log")))
	r.revoked = r.revoked[:1]
	r.start()
	time.Sleep(time.Second) // for the thief to link
	r.expectShutOut("after a restart")
}

func TestAHungDataDiskHoldsUpNoRevocation(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRobbed(t)
	check(t, syscall.Mkfifo(filepath.Join(r.dir, folder.DataDir, "notices"), 0o600)) // whoever opens it waits for good
	r.revoke()
	r.expectShutOut("while the disk hangs")
}
