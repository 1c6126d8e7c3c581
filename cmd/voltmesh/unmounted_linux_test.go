package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// A link to another file system stands for the disk.
// otherDisk returns a folder on another file system than the nodes'.
func otherDisk(t *testing.T) string {
	disk, err := os.MkdirTemp("/dev/shm", "voltmesh")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(disk) })
	var here, there syscall.Stat_t
	if syscall.Stat(t.TempDir(), &here); syscall.Stat(disk, &there) == nil && here.Dev == there.Dev {
		t.Skip("there is no second file system")
	}
	return disk
}

func TestANodeWaitsForADiskThatAloneHasMailUntilThatIsGivenUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	disk := otherDisk(t)
	members := line(t, 2)
	a, b := members[0], members[1]
	data, sign := filepath.Join(b.dir, folder.DataDir), filepath.Join(b.dir, folder.MountedFile)
	opens := func() {
		a.do("send", b.name, "hello", "--wait")
		eventually(t, "its copies", func() bool { return b.status().Mail.Covered })
	}
	noted := func() bool { _, err := os.Stat(sign); return err == nil }
	mount := func() {
		b.kill()
		check(t, os.RemoveAll(data))
		check(t, os.Symlink(disk, data))
		b.start()
		opens()
	}
	if mount(); !noted() {
		t.Fatal("the disk is not noted")
	}

	b.kill()
	check(t, os.Remove(data))
	b.start()
	opens()
	eventually(t, "a disk that was not needed to be forgotten", func() bool { return !noted() })

	mount()
	a.kill()
	b.do("send", a.name, "in a blackout")
	a.start()
	eventually(t, "its copy to be noted", func() bool { return !folder.ReadMount(b.dir).Uncopied })
	a.kill()
	b.do("send", a.name, "only on that disk")
	b.kill()
	check(t, os.Remove(data))
	a.start()
	b.start()
	eventually(t, "it to ask for its disk", func() bool {
		closed := b.status().Mail.Closed
		return closed != nil && strings.Contains(closed.Cause, folder.MountedFile)
	})
	check(t, os.Remove(sign))
	eventually(t, "it to open", func() bool {
		status, err := b.api.Status(t.Context())
		return err == nil && status.Mail.CaughtUp
	})
}

func TestMailThatALateMountHidesIsWaitedFor(t *testing.T) {
	long.Test(t)
	t.Parallel()
	disk, members := otherDisk(t), line(t, 2)
	a, b := members[0], members[1]
	data := filepath.Join(b.dir, folder.DataDir)
	mount := func() {
		b.kill()
		check(t, os.Rename(data, data+".hidden"))
		check(t, os.Symlink(disk, data))
		b.start()
	}
	unmount := func() {
		b.kill()
		check(t, os.Remove(data))
		check(t, os.Rename(data+".hidden", data))
		b.start()
	}
	covered := func() {
		eventually(t, "its copies", func() bool {
			m := folder.ReadMount(b.dir)
			return b.status().Mail.Covered && !m.Uncopied && !m.Elsewhere
		})
	}
	b.do("send", a.name, "first", "--wait")
	mount()
	covered()
	unmount()
	covered()
	a.kill()
	b.do("send", a.name, "under the mount point")
	mount()
	a.start()
	eventually(t, "it to ask for the hidden mail", func() bool {
		closed := b.status().Mail.Closed
		return closed != nil && strings.Contains(closed.Cause, folder.UnmountedFile)
	})
	unmount()
	covered()
	mount()
	b.do("send", a.name, "last", "--wait")
	a.expectInbox("node-1: first", "node-1: under the mount point", "node-1: last")
}

func TestADiskThatNobodyExpectedHidesNoMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	disk, members := otherDisk(t), line(t, 2)
	a, b := members[0], members[1]
	data := filepath.Join(b.dir, folder.DataDir)
	b.do("send", a.name, "first", "--wait")
	a.kill()
	b.do("send", a.name, "under the mount point")
	b.kill()
	check(t, os.Rename(data, data+".hidden"))
	check(t, os.Symlink(disk, data))
	a.start()
	b.start()
	eventually(t, "it to ask for the hidden mail", func() bool {
		s := b.status().Mail
		if s.CaughtUp {
			t.Fatal("it has opened")
		}
		return s.Closed != nil && strings.Contains(s.Closed.Cause, folder.UnmountedFile)
	})
	b.kill()
	check(t, os.Remove(data))
	check(t, os.Rename(data+".hidden", data))
	b.start()
	b.do("send", a.name, "last", "--wait")
	a.expectInbox("node-1: first", "node-1: under the mount point", "node-1: last")
}

func TestAMountThatHidesNothingLetsANodeOpenWithAFriendGivenUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	disk, members := otherDisk(t), line(t, 3)
	a, b, c := members[0], members[1], members[2]
	data := filepath.Join(b.dir, folder.DataDir)
	sends := func(text string) {
		b.start()
		b.do("send", a.name, text, "--wait")
		eventually(t, "its copies", func() bool {
			m := folder.ReadMount(b.dir)
			return b.status().Mail.Covered && !m.Uncopied && !m.Elsewhere
		})
		b.expectCleanStop()
	}
	b.kill()
	check(t, os.RemoveAll(data))
	check(t, os.Symlink(disk, data))
	sends("on the disk")
	check(t, os.Remove(data))
	sends("without it")
	c.kill()
	check(t, os.RemoveAll(data))
	check(t, os.Symlink(disk, data))
	b.start()
	b.says("catching_up", "waits for ", c.name+" (silent") // the other is named too while a repeated question is on its way
	b.do("friend", "give-up", c.name)
	eventually(t, "it to open", func() bool { return b.status().Mail.CaughtUp })
	b.do("send", a.name, "last", "--wait")
	a.expectInbox("node-1: on the disk", "node-1: without it", "node-1: last")
}

// onOwnDisk has a node begin again on a disk of its own, and returns ways to take that away and give it back.
func (m *member) onOwnDisk() (unmount, mount func()) {
	disk, data := otherDisk(m.t.(*testing.T)), filepath.Join(m.dir, folder.DataDir)
	unmount = func() {
		m.kill()
		check(m.t, os.RemoveAll(data))
	}
	mount = func() {
		unmount()
		check(m.t, os.Symlink(disk, data))
		m.start()
	}
	mount()
	return unmount, mount
}

func (m *member) awaitCopies() {
	m.t.Helper()
	eventually(m.t, "the copies of "+m.name, func() bool { s := m.status().Mail; return s.CaughtUp && s.Covered })
}

// awaitSigns also waits until the folder says that friends know of all, and that the node runs where it last did.
func (m *member) awaitSigns() {
	m.t.Helper()
	m.awaitCopies()
	eventually(m.t, "the signs of "+m.name, func() bool { s := folder.ReadMount(m.dir); return !s.Uncopied && !s.Elsewhere })
}

// stayClosed gives linked nodes far more time than a catch-up takes.
func stayClosed(a, b *member) {
	a.t.Helper()
	a.awaitLink(b)
	time.Sleep(2 * time.Second)
	if a.status().Mail.CaughtUp || b.status().Mail.CaughtUp {
		a.t.Fatal("one has opened")
	}
}

func TestTwoFriendsWhoseDisksAreLateLoseNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	var unmounts, mounts []func()
	for _, m := range members {
		unmount, mount := m.onOwnDisk()
		unmounts, mounts = append(unmounts, unmount), append(mounts, mount)
		a.do("send", b.name, "before", "--wait")
		a.awaitCopies()
		b.awaitCopies()
	}
	unmounts[1]()
	eventually(t, "the link to go", func() bool { return !a.status().Friends[0].Up })
	id := a.do("send", b.name, "it never left")
	unmounts[0]()
	a.start()
	b.start()
	stayClosed(a, b)
	for _, mount := range mounts {
		mount()
	}
	a.do("sent", id, "--wait")
}

func TestACatchUpWaitsForAFriendWhoseDiskIsLate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, signal := range []os.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			members := line(t, 3)
			shelter, hub, clinic := members[0], members[1], members[2]
			unmount, mount := hub.onOwnDisk()
			shelter.do("send", clinic.name, "first", "--wait")
			clinic.awaitCopies()
			eventually(t, "the hub's copies", func() bool { return hub.status().Mail.Covered && !folder.ReadMount(hub.dir).Uncopied })
			hub.end(signal)
			unmount()
			clinic.kill()
			check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir)))
			hub.start()
			clinic.start()
			stayClosed(clinic, hub)
			mount()
			shelter.do("send", clinic.name, "later", "--wait")
			clinic.expectInbox("node-0: first", "node-0: later")
		})
	}
}

func TestACatchUpWaitsForAFriendWhoseCopiesAMountHides(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 3)
	shelter, hub, clinic := members[0], members[1], members[2]
	unmount, mount := hub.onOwnDisk()
	arrives := func(text string) {
		shelter.do("send", clinic.name, text, "--wait")
		clinic.awaitCopies()
		hub.awaitSigns()
	}
	arrives("first")
	unmount()
	hub.start()
	arrives("second")
	hub.kill()
	clinic.kill()
	check(t, errors.Join(os.RemoveAll(clinic.data()), os.Rename(hub.data(), hub.data()+".hidden")))
	mount()
	clinic.start()
	stayClosed(clinic, hub)
	unmount()
	check(t, os.Rename(hub.data()+".hidden", hub.data()))
	hub.start()
	shelter.do("send", clinic.name, "later", "--wait")
	clinic.expectInbox("node-0: first", "node-0: second", "node-0: later")
}

// moveBoth has a letter wait for a node that is off, and then copies the data/ of both ends to new disks.
func moveBoth(t *testing.T, signal os.Signal) (a, b *member, id string) {
	members := line(t, 2)
	a, b = members[0], members[1]
	if exec.Command("sh", "-c", `[ "$(stat -c %W "$0")" -gt 0 ]`, a.dir).Run() != nil {
		t.Skip("this file system keeps no birth times")
	}
	a.do("send", b.name, "before", "--wait")
	a.awaitCopies()
	b.awaitCopies()
	b.end(signal)
	eventually(t, "the link to go", func() bool { return !a.status().Friends[0].Up })
	id = a.do("send", b.name, "it never left")
	a.end(signal)
	for _, m := range members {
		m.shell(fmt.Sprintf("cp -a data/. %[1]q && rm -r data && ln -s %[1]q data", otherDisk(t)), m)
		m.start()
	}
	return a, b, id
}

func TestTwoFriendsThatAreStoppedAndMovedToNewDisksLoseNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, _, id := moveBoth(t, syscall.SIGTERM)
	a.do("sent", id, "--wait")
}

func TestLimitLostHistoryTwoFriendsThatAreKilledAndMovedCallWaitingMailUnknown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, b, id := moveBoth(t, syscall.SIGKILL)
	eventually(t, "it to be unknown", func() bool {
		outcome, _ := a.api.Sent(t.Context(), id, 0)
		return outcome.Reason == "unknown"
	})
	a.do("send", b.name, "after", "--wait")
	b.expectInbox("node-0: before", "node-0: after")
}

func TestANodeThatWaitsForItsDiskStopsNoSoundFriendsMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := mesh(t, "shelter:hub hub:home hub:off", nil)
	shelter, hub, home := members["shelter"], members["hub"], members["home"]
	unmount, _ := hub.onOwnDisk()
	shelter.do("send", home.name, "first", "--wait")
	for _, m := range []*member{members["off"], hub, home} {
		m.kill()
	}
	unmount()
	hub.start()
	home.start()
	shelter.do("send", home.name, "evacuate")
	home.awaitUnread(2)
}

// bothRanWithoutTheirDisks has two friends do so in turn, and then start with them.
func bothRanWithoutTheirDisks(t *testing.T) []*member {
	members := line(t, 2)
	settle := func() {
		members[0].do("send", members[1].name, "hello", "--wait")
		for _, m := range members {
			m.awaitSigns()
		}
	}
	var mounts []func()
	for _, m := range members {
		unmount, mount := m.onOwnDisk()
		settle()
		unmount()
		m.start()
		settle()
		mounts = append(mounts, mount)
	}
	for _, m := range members {
		m.expectCleanStop()
	}
	for _, mount := range mounts {
		mount()
	}
	return members
}

func TestTwoFriendsWhoseDisksAreBackDoNotBlameEachOther(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, m := range bothRanWithoutTheirDisks(t) {
		eventually(t, m.name+" to open, or to name the hidden data/", func() bool {
			s := m.status().Mail
			return s.CaughtUp || s.Closed != nil && strings.Contains(s.Closed.Cause, folder.UnmountedFile)
		})
	}
}

// Each hidden data/ may hold the other's only copies.
func TestTwoFriendsThatEachRanWithoutTheirDisksOpenOnTheirOwnersWord(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := bothRanWithoutTheirDisks(t)
	eventually(t, "both to open", func() bool {
		open := 0
		for _, m := range members {
			if s, _ := m.api.Status(t.Context()); s.Mail.CaughtUp {
				open++
			} else if s.Mail.Closed != nil && strings.Contains(s.Mail.Closed.Cause, "delete "+folder.UnmountedFile) {
				os.Remove(filepath.Join(m.dir, folder.UnmountedFile))
			}
		}
		return open == len(members)
	})
	members[0].do("send", members[1].name, "hello", "--wait")
	members[1].awaitUnread(4) // of five: one lay only in the two hidden folders, which is what the wait is for
}

func TestASignThatCouldNotBeWrittenIsTriedAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	b.do("send", a.name, "first", "--wait")
	eventually(t, "its copies", func() bool { return b.status().Mail.Covered && !folder.ReadMount(b.dir).Uncopied })
	a.kill()
	sign := filepath.Join(b.dir, folder.UnmountedFile)
	check(t, os.Symlink("missing/sign", sign)) // so that not even root can write it
	b.do("send", a.name, "in a blackout")
	check(t, os.Remove(sign))
	eventually(t, "the sign", func() bool { return folder.ReadMount(b.dir).Uncopied })
}

func TestANodeThatMayNotWriteInItsMountPointRelaysUntilTheDiskIsBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var unprivileged []string
	if os.Geteuid() == 0 {
		unprivileged = []string{"setpriv", "--inh-caps=-all", "--bounding-set=-all"}
		if err := exec.Command(unprivileged[0], append(unprivileged[1:], "true")...).Run(); err != nil {
			t.Skip("root cannot give up its rights: ", err)
		}
	}
	disk, members := otherDisk(t), mesh(t, "shelter:hub hub:home", nil)
	shelter, hub, home := members["shelter"], members["hub"], members["home"]
	hub.kill()
	check(t, errors.Join(os.RemoveAll(hub.data()), os.Symlink(disk, hub.data())))
	hub.start()
	shelter.do("send", home.name, "before", "--wait")
	hub.awaitSigns()
	hub.kill()
	check(t, errors.Join(os.Remove(hub.data()), os.Mkdir(hub.data(), 0o500)))
	hub.start(unprivileged...)
	hub.says("catching_up", "the disk of data/ is not mounted")
	id := shelter.do("send", home.name, "through the hub")
	home.awaitUnread(2)
	check(t, errors.Join(os.Remove(hub.data()), os.Symlink(disk, hub.data())))
	hub.awaitCopies()
	shelter.do("sent", id, "--wait")
}

// The next start without that disk would be a plain restart, whose copies pass for whole.
func TestANodeTakesNoCopiesOnADiskThatItHasYetToOpenOn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := mesh(t, "clinic:hub hub:off", nil)
	clinic, hub := members["clinic"], members["hub"]
	unmount, mount := hub.onOwnDisk()
	hub.awaitSigns()
	unmount()
	hub.start()
	hub.awaitSigns()
	members["off"].kill()
	mount()
	hub.awaitLink(clinic)
	for range 10 {
		accepted, err := clinic.api.Send(t.Context(), "off", []byte("waits"), client.SendOptions{})
		if check(t, err); accepted.Copies != 1 {
			t.Fatalf("a letter has %d copies", accepted.Copies)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// The sign is renamed, as at the first start of a folder that has been moved off the device of its volume.
func TestAStoreThatOnlySeemsToHaveMovedKeepsItsSign(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	b.onOwnDisk()
	b.do("send", a.name, "first", "--wait")
	b.awaitSigns()
	a.kill()
	b.do("send", a.name, "only on that disk")
	b.expectCleanStop()
	check(t, os.Rename(filepath.Join(b.dir, folder.MountedFile), filepath.Join(b.dir, folder.UnmountedFile)))
	b.start()
	eventually(t, "it to open", func() bool { return !folder.ReadMount(b.dir).Elsewhere })
	if !folder.ReadMount(b.dir).Uncopied {
		t.Fatal("no sign speaks of the letter")
	}
	a.start()
	b.awaitSigns()
}

func TestANodeOpensOnACopyThatWasMadeAfterAKillInABlackout(t *testing.T) {
	t.Parallel()
	disk, members := otherDisk(t), line(t, 2)
	a, b := members[0], members[1]
	b.do("send", a.name, "first", "--wait")
	a.kill()
	b.do("send", a.name, "in a blackout")
	b.kill()
	check(t, exec.Command("cp", "-a", b.data()+"/.", disk).Run())
	check(t, errors.Join(os.RemoveAll(b.data()), os.Symlink(disk, b.data())))
	a.start()
	b.start()
	eventually(t, "it to open", func() bool {
		s := b.status().Mail
		if s.Closed != nil && strings.Contains(s.Closed.Cause, folder.UnmountedFile) {
			t.Fatal(s.Closed.Cause)
		}
		return s.CaughtUp
	})
	a.awaitUnread(2)
}

func TestACopyThatLacksTheLastLetterWaitsForTheOriginal(t *testing.T) {
	long.Test(t)
	t.Parallel()
	disk, members := otherDisk(t), line(t, 2)
	a, b := members[0], members[1]
	b.do("send", a.name, "first", "--wait")
	a.kill()
	check(t, exec.Command("cp", "-a", b.data()+"/store-2.db", disk).Run())
	b.do("send", a.name, "in a blackout")
	b.kill()
	check(t, errors.Join(os.Rename(b.data(), b.data()+".hidden"), os.Symlink(disk, b.data())))
	a.start()
	b.start()
	b.says("catching_up", folder.UnmountedFile)
}

func TestAnotherMountDoesNotPassForTheDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, program := range map[string]string{"this version": binary, "at the upgrade": buildRelease(t, "891f273").program} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, point, members := otherDisk(t), otherDisk(t), release{program: program}.in(t).town(2, [2]int{0, 1})
			a, b := members[0], members[1]
			mount := func(place string) { check(t, errors.Join(os.RemoveAll(b.data()), os.Symlink(place, b.data()))) }
			b.kill()
			mount(disk)
			b.launch(program)
			eventually(t, "the sign", func() bool {
				return exists(filepath.Join(b.dir, folder.MountedFile)) && b.api.Health(t.Context()) == nil
			})
			b.awaitCopies()
			a.kill()
			id := release{T: t, program: program}.do(b.dir, "send", a.name, "only on that disk")
			b.kill()
			mount(point)
			a.start()
			for range 2 {
				b.kill()
				b.start()
				eventually(t, "it to ask for its disk", func() bool {
					closed := b.status().Mail.Closed
					return closed != nil && strings.Contains(closed.Cause, "no friend knows of")
				})
			}
			mount(disk)
			b.awaitOutcome(id, client.Delivered, "")
			b.awaitSigns()
		})
	}
}

func TestANodeThatCannotRemoveTheSignOfItsStopWritesNothing(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("a mount namespace needs root: ", err)
	}
	members := line(t, 2)
	a, b := members[0], members[1]
	a.do("send", b.name, "first", "--wait")
	b.expectCleanStop()
	b.shell(`sha256sum data/store-2.db/*.0.* >../sums`, b)
	b.start("unshare", "--mount", "sh", "-c", `mount --bind "$0" "$0" && mount --bind "$0"/data "$0"/data && mount -o remount,bind,ro "$0" && exec "$@"`, b.dir)
	b.awaitLink(a)
	eventually(t, "it to open", func() bool { return b.status().Mail.CaughtUp })
	a.do("send", b.name, "second")
	b.refuses("data.stopped", "send", a.name, "refused")
	b.shell(`sha256sum data/store-2.db/*.0.* | cmp - ../sums`, b)
	check(t, exec.Command("nsenter", "--mount", "--target", fmt.Sprint(b.process.Process.Pid), "mount", "-o", "remount,bind,rw", b.dir).Run())
	b.awaitUnread(2)
}
