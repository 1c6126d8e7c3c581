package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// smallDisk has one node run with its data on a file system of that size, which vanishes with its process.
func smallDisk(t *testing.T, name string, mib int) func(*member) []string {
	private := []string{"unshare", "--mount"}
	if os.Geteuid() != 0 {
		private = append(private, "--map-root-user")
	}
	wrapper := func(dir string) []string {
		return append(private, "sh", "-c", fmt.Sprintf(`mkdir -p "$0" && mount -t tmpfs -o size=%dm,mode=700 none "$0" && exec "$@"`, mib), dir)
	}
	probe := append(wrapper(t.TempDir()), "true")
	if out, err := exec.Command(probe[0], probe[1:]...).CombinedOutput(); err != nil {
		if os.Getenv("VOLTMESH_TEST_ALL") != "" {
			t.Fatalf("no file system can be mounted: %v: %s", err, out)
		}
		t.Skipf("no file system can be mounted: %v: %s", err, out)
	}
	return func(m *member) []string {
		if m.name != name {
			return nil
		}
		return wrapper(filepath.Join(m.dir, folder.DataDir))
	}
}

// diskMiB is what a running node's data takes.
func (m *member) diskMiB() (mib float64) {
	filepath.WalkDir(fmt.Sprintf("/proc/%d/root%s/%s", m.process.Process.Pid, m.dir, folder.DataDir), func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Stat(path, &stat) == nil { // it may have just been removed
			mib += float64(stat.Blocks) / 2048
		}
		return nil
	})
	return mib
}

func anonymousMiB(pid int) (kib int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, after, _ := strings.Cut(string(status), "RssAnon:")
	fmt.Sscan(after, &kib)
	return kib >> 10
}

// pour sends up to that many numbered messages, and returns how many. It repeats those that meet backpressure, and
// stops once the destination is full.
func (m *member) pour(to *member, most, size int) (count int) {
	m.t.Helper()
	for full := false; count < most && !full; {
		eventually(m.t, fmt.Sprint("message ", count, " to be accepted"), func() bool {
			_, err := m.api.Send(m.t.Context(), to.name, fmt.Appendf(nil, "%-*d", size, count), client.SendOptions{})
			if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Code == "busy" {
				full = m.waitsForRoom()
				return full
			}
			check(m.t, err)
			count++
			return true
		})
	}
	return count
}

func (m *member) waitsForRoom() bool {
	page, err := m.api.Outbox(m.t.Context(), "")
	return err == nil && len(page.Messages) > 0 && page.Messages[0].WaitingFor == client.ForRoom
}

// drain reads what was poured, which must come once and in order. With ack it keeps no cursor, and acknowledges each page.
func (m *member) drain(count int, ack bool) (cursor string) {
	m.t.Helper()
	for next := 0; next < count; {
		page, err := m.api.Inbox(m.t.Context(), cursor, patience)
		if err != nil || len(page.Messages) == 0 {
			m.t.Fatalf("%d of %d were read: %v", next, count, err)
		}
		for _, message := range page.Messages {
			if got := strings.TrimSpace(string(message.Body)); got != fmt.Sprint(next) {
				m.t.Fatalf("read %.20s, and not %d", got, next)
			}
			next++
		}
		if ack {
			check(m.t, m.api.Ack(m.t.Context(), page.Cursor))
		} else {
			cursor = page.Cursor
		}
	}
	return cursor
}

func TestADiskFullOfUnreadMailEmptiesAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := mesh(t, "home:left home:right clinic:left clinic:right", smallDisk(t, "clinic", 2))
	home, clinic := net["home"], net["clinic"]
	count := home.pour(clinic, 1500, 2000)
	eventually(t, "both ends to say why mail waits", func() bool { return home.waitsForRoom() && clinic.warns("disk_full") })
	clinic.drain(count, true)
	clinic.do("send", "home", "there is room again", "--wait")
	eventually(t, "the warning to end", func() bool { return !clinic.warns("disk_full") })
}

// The router is the only friend of a node that does not read its mail.
func TestAFriendCannotFillTheDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	limited := func(m *member) []string {
		if m.name == "router" {
			m.edit(folder.SettingsFile, "version = 1\n", "version = 1\ncopies_mib = 4\n")
		}
		return nil
	}
	for name, prepare := range map[string]func(*testing.T) func(*member) []string{
		"small disk": func(t *testing.T) func(*member) []string { return smallDisk(t, "router", 8) },
		"setting":    func(*testing.T) func(*member) []string { return limited },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := mesh(t, "home:left home:right home:router router:absent", prepare(t))
			home, router, absent := net["home"], net["router"], net["absent"]
			count := home.pour(absent, 200, 60000)
			eventually(t, "more mail to arrive than its share holds", func() bool { return absent.status().Mail.Unread == count })
			for range 10 {
				router.do("send", "home", "a short message", "--wait")
				time.Sleep(100 * time.Millisecond)
			}
			if kept := router.status().Mail.KeptBytes; kept == 0 || kept > 4<<20 {
				t.Errorf("the router keeps %d bytes", kept)
			}
			absent.drain(count, true)
			eventually(t, "the copies to go", func() bool { return router.status().Mail.KeptBytes < 1<<20 })
			if name == "small disk" {
				eventually(t, "the disk to be at most half full", func() bool { return router.diskMiB() <= 4 })
			}
		})
	}
}

// 100 MB of mail waits, is acknowledged by one call, and is then trimmed.
func TestABigInboxTakesLittleMemoryAndGivesItsRoomBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const count, mostMiB = 1600, 48
	net := mesh(t, "home:keeper keeper:clinic", nil)
	home, clinic := net["home"], net["clinic"]
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watching, stop := context.WithCancel(t.Context())
	defer stop()
	for _, m := range []*member{net["keeper"], clinic} {
		pid := m.process.Process.Pid
		watchers.Go(func() {
			peak := 0
			for ; watching.Err() == nil; time.Sleep(20 * time.Millisecond) {
				peak = max(peak, anonymousMiB(pid))
			}
			if peak == 0 || peak > mostMiB {
				t.Errorf("%s took %d MiB", m.name, peak)
			}
		})
	}
	home.pour(clinic, count, 65000)
	cursor := clinic.drain(count, false)
	if clinic.diskMiB() < 99 || net["keeper"].diskMiB() < 99 {
		t.Errorf("the mail takes %.0f MiB, and %.0f at its keeper", clinic.diskMiB(), net["keeper"].diskMiB())
	}
	check(t, clinic.api.Ack(t.Context(), cursor))
	for _, m := range net {
		eventually(t, "the store of "+m.name+" to shrink", func() bool { return m.diskMiB() < 25 })
	}
}
