package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// unpackTown returns the nodes of a fixture, on free ports. None is running.
func unpackTown(t *testing.T, town fixture.Town) (members []*member) {
	dir := t.TempDir()
	check(t, town.Unpack(dir))
	var moves []string
	for _, name := range fixture.Names {
		m := &member{place: place{t, filepath.Join(dir, name)}, name: name, listen: freeAddress()}
		n, err := folder.Load(m.dir)
		check(t, err)
		members, moves = append(members, m), append(moves, n.Listen, m.listen, n.API, freeAddress())
	}
	for _, m := range members {
		settings, err := os.ReadFile(filepath.Join(m.dir, "voltmesh.toml"))
		check(t, err)
		m.edit("voltmesh.toml", string(settings), strings.NewReplacer(moves...).Replace(string(settings)))
		m.api, err = client.Open(m.dir)
		check(t, err)
		t.Cleanup(func() {
			m.kill()
			if t.Failed() {
				t.Logf("%s:\n%s", m.name, m.log.String())
			}
		})
	}
	return members
}

func (m *member) awaitConversion() {
	m.t.Helper()
	eventually(m.t, m.name+" to remove its old store", func() bool {
		_, err := os.Stat(filepath.Join(m.dir, folder.DataDir, format1.FileName))
		return err != nil && m.status().Mail.CaughtUp
	})
}

func sameMessage(a, b client.Message) bool { return a.ID == b.ID && string(a.Body) == string(b.Body) }

// By the time of day the fixture's unsent letters may have expired. The tests of internal/migrate set the clock.
func TestTheFoldersOfTheFirstReleaseAreTakenOver(t *testing.T) {
	t.Parallel()
	story, members := fixture.Format1.Read(), unpackTown(t, fixture.Format1)
	clinic, shelter := members[0], members[1]
	for _, m := range members {
		for _, wait := range []time.Duration{2, 5, 10, 20} { // each is a crash at some step of the start
			m.process = exec.Command(binary, "run", "--dir", m.dir)
			check(t, m.process.Start())
			time.Sleep(wait * time.Millisecond)
			m.kill()
		}
		m.start()
	}
	for _, m := range members {
		m.awaitConversion()
	}
	var arrived []client.Message
	for _, m := range story.Taken {
		shelter.awaitOutcome(m.ID, client.Delivered, "")
	}
	for _, m := range story.Unsent {
		eventually(t, "an outcome", func() bool {
			o, err := shelter.api.Sent(t.Context(), m.ID, time.Second)
			if o.State == client.Delivered {
				arrived = append(arrived, m)
			}
			return err == nil && (o.State == client.Delivered || o.Reason == client.Expired)
		})
	}
	for cursor, old := range story.Nodes[fixture.Clinic].Inbox {
		page, err := clinic.api.Inbox(t.Context(), cursor, 0)
		check(t, err)
		if want := slices.Concat(old, arrived); !slices.EqualFunc(page.Messages, want, sameMessage) {
			t.Errorf("a saved cursor gets %d messages, want %d", len(page.Messages), len(want))
		}
	}
	// The shelter's page had two letters whose outcomes it now hears.
	for m, news := range map[*member]int{clinic: len(arrived), shelter: 2} {
		old := story.Nodes[m.name].Conversation
		for i := range old { // that release did not record what was read
			old[i].Unread = old[i].Kind == client.EntryReceived
		}
		eventually(t, m.name+"'s conversations", func() bool {
			page, err := m.api.Conversations(t.Context(), "", 0)
			check(t, err)
			entries := slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return e.Reason == client.Unconfirmed })
			isNew := func(e client.Entry) bool {
				return !slices.ContainsFunc(old, func(was client.Entry) bool { return reflect.DeepEqual(e, was) })
			}
			isOutcome := func(e client.Entry) bool { return e.Kind == client.EntryOutcome } // each now follows its message at once
			all, kept := len(entries), slices.DeleteFunc(entries, isNew)
			return all == len(old)+news && len(kept) == len(old) && reflect.DeepEqual(slices.DeleteFunc(kept, isOutcome), slices.DeleteFunc(slices.Clone(old), isOutcome))
		})
	}
}

func TestAnOldStoreThatIsPutBackIsNoticed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := unpackTown(t, fixture.Format1)
	clinic := members[0]
	for _, m := range members {
		m.start()
	}
	clinic.awaitConversion()
	members[1].awaitOutcome(fixture.Format1.Read().Overdue, client.Failed, client.Expired)
	members[1].kill()
	members[2].do("send", clinic.name, "since", "--wait")
	clinic.do("inbox", "--ack")
	clinic.kill()
	data := filepath.Join(clinic.dir, folder.DataDir)
	check(t, os.RemoveAll(data))
	check(t, os.Mkdir(data, 0o700))
	check(t, os.WriteFile(filepath.Join(data, format1.FileName), fixture.Format1.File("clinic/data/"+format1.FileName), 0o600))
	clinic.start()
	clinic.awaitConversion()
	if !strings.Contains(clinic.log.String(), "has run with a later one") {
		t.Error("the log does not say so")
	}
	clinic.expectInbox()
}

func TestTheOldStoreOfAFriendIsRefused(t *testing.T) {
	t.Parallel()
	clinic := unpackTown(t, fixture.Format1)[0]
	path := filepath.Join(clinic.dir, folder.DataDir, format1.FileName)
	check(t, os.WriteFile(path, fixture.Format1.File("mast/data/"+format1.FileName), 0o600))
	clinic.refuses("another node's", "run")
	if files, err := os.ReadDir(filepath.Dir(path)); err != nil || slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() == store.FormatFile }) {
		t.Error(files, err)
	}
}

func TestADamagedOldStoreIsSetAside(t *testing.T) {
	t.Parallel()
	members := unpackTown(t, fixture.Format1)
	clinic := members[0]
	clinic.edit(filepath.Join(folder.DataDir, format1.FileName), "from the farm", "FROM THE FARM")
	for _, m := range members {
		m.start()
	}
	clinic.awaitConversion()
	if aside, _ := filepath.Glob(filepath.Join(clinic.dir, folder.DataDir, format1.FileName+".damaged*")); len(aside) != 1 {
		t.Error("it is deleted")
	}
}

// A folder in a file's place can be opened, and not read.
func TestAnOldStoreIsWaitedForAtALaterStartToo(t *testing.T) {
	t.Parallel()
	clinic := unpackTown(t, fixture.Format1)[0]
	clinic.start()
	clinic.kill()
	path := filepath.Join(clinic.dir, folder.DataDir, format1.FileName)
	check(t, os.Remove(path))
	check(t, os.Mkdir(path, 0o700))
	clinic.launch(binary)
	eventually(t, "the log to say so", func() bool { return strings.Contains(clinic.log.String(), "trying again") })
}

func TestAnOldStoreThatCannotBeReadForAWhileIsWaitedFor(t *testing.T) {
	long.Test(t)
	t.Parallel()
	clinic := unpackTown(t, fixture.Format1)[0]
	path := filepath.Join(clinic.dir, folder.DataDir, format1.FileName)
	check(t, os.Rename(path, path+".away"))
	check(t, os.Mkdir(path, 0o700))
	clinic.launch(binary)
	eventually(t, "the log to say so", func() bool { return strings.Contains(clinic.log.String(), "trying again") })
	check(t, clinic.end(syscall.SIGTERM))
	check(t, os.Remove(path))
	check(t, os.Rename(path+".away", path))
	clinic.start()
	eventually(t, "it to open with no friend", func() bool { return clinic.status().Mail.CaughtUp })
	if unread, want := clinic.status().Mail.Unread, len(fixture.Format1.Read().Nodes[fixture.Clinic].Inbox[""]); unread != want {
		t.Errorf("%d are unread, want %d", unread, want)
	}
}

func TestAnEarlyStoreThatFriendsDisownIsNotShown(t *testing.T) {
	long.Test(t)
	for name, town := range map[string]fixture.Town{"e73af8b": fixture.Format1, "245135b": fixture.Format2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := unpackTown(t, town)
			clinic, shelter := members[0], members[1] // no friends of each other
			data := func(m *member) string { return filepath.Join(m.dir, folder.DataDir) }
			check(t, os.RemoveAll(filepath.Join(data(clinic), folder.ConversationsFile)))
			check(t, os.RemoveAll(data(shelter)))
			check(t, os.Rename(data(clinic), data(shelter)))
			for _, m := range slices.Backward(members[1:]) {
				m.start()
			}
			for range 2 {
				eventually(t, "the refusal", func() bool {
					closed := shelter.status().Mail.Closed
					return closed != nil && strings.Contains(closed.Cause, folder.VouchedFile)
				})
				if _, err := shelter.api.Conversations(t.Context(), "", 0); err == nil {
					t.Error("the conversations are shown")
				}
				shelter.kill()
				shelter.start()
			}
			shelter.kill()
			sign := filepath.Join(shelter.dir, folder.VouchedFile)
			check(t, os.WriteFile(sign, nil, 0o600))
			shelter.start()
			eventually(t, "the owner's word to be taken", func() bool {
				_, err := os.Stat(sign)
				return err != nil && shelter.status().Mail.CaughtUp
			})
		})
	}
}

func TestAnEarlyStoreThatWasCopiedIsKnownByFriends(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := unpackTown(t, fixture.Format2)
	clinic := members[0]
	check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir, folder.ConversationsFile)))
	check(t, os.WriteFile(filepath.Join(clinic.dir, folder.RestoredFile), nil, 0o600))
	for _, m := range members {
		m.start()
	}
	eventually(t, "the store to get its name", func() bool {
		named, _ := filepath.Glob(filepath.Join(clinic.dir, folder.DataDir, "owner-clinic-*"))
		return len(named) == 1
	})
}

// Friends have only copies of format 1, so none of them knows a mark of the converted log.
func TestAStoreThatWasConvertedBeforeItGotItsNameCatchesUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := unpackTown(t, fixture.Format1)
	clinic, data := members[0], filepath.Join(members[0].dir, folder.DataDir)
	clinic.start()
	eventually(t, "the conversion", func() bool { return clinic.status().Mail.CaughtUp })
	clinic.kill()
	for _, pattern := range []string{"owner-*", "*/owner-*", folder.ConversationsFile} {
		files, _ := filepath.Glob(filepath.Join(data, pattern))
		for _, file := range files {
			check(t, os.Remove(file))
		}
	}
	check(t, os.CopyFS(data+".new", os.DirFS(data)))
	check(t, os.RemoveAll(data))
	check(t, os.Rename(data+".new", data))
	for _, m := range members {
		m.start()
	}
	clinic.awaitConversion()
}

func TestAnEarlyStoreTakesNoMailFromANodeThatHadItByMistake(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := unpackTown(t, fixture.Format1)
	clinic, shelter := members[0], members[1] // no friends of each other
	data := func(m *member) string { return filepath.Join(m.dir, folder.DataDir) }
	check(t, os.Remove(filepath.Join(data(clinic), folder.ConversationsFile)))
	for _, m := range slices.Backward(members[1:]) {
		m.start()
	}
	shelter.awaitConversion()
	members[2].do("send", shelter.name, "for the shelter", "--wait")
	shelter.kill()
	check(t, os.RemoveAll(data(shelter)))
	check(t, os.Rename(data(clinic), data(shelter)))
	shelter.start()
	eventually(t, "the refusal", func() bool {
		closed := shelter.status().Mail.Closed
		return closed != nil && strings.Contains(closed.Cause, folder.VouchedFile)
	})
	shelter.kill()
	check(t, os.Rename(data(shelter), data(clinic)))

	old := filepath.Join(data(clinic), format1.FileName)
	check(t, os.Rename(old, old+".away"))
	clinic.refuses("another node has made", "run")
	check(t, os.Rename(old+".away", old))
	clinic.start()
	clinic.awaitConversion()
	page, err := clinic.api.Inbox(t.Context(), "", 0)
	if want := fixture.Format1.Read().Nodes[fixture.Clinic].Inbox[""]; err != nil || !slices.EqualFunc(page.Messages, want, sameMessage) {
		t.Errorf("the inbox has %d messages, want %d: %v", len(page.Messages), len(want), err)
	}
}

func TestAStoreThatFriendsDisownKeepsItsCopiesForOthers(t *testing.T) {
	t.Parallel()
	members := unpackTown(t, fixture.Format2)
	clinic, shelter, mast, farm := members[0], members[1], members[2], members[3]
	data := func(m *member) string { return filepath.Join(m.dir, folder.DataDir) }
	check(t, os.RemoveAll(filepath.Join(data(clinic), folder.ConversationsFile)))
	check(t, os.RemoveAll(data(shelter)))
	check(t, os.Rename(data(clinic), data(shelter)))
	copies := func() []string {
		files, _ := filepath.Glob(filepath.Join(data(shelter), store.DirName, farm.name+".*"))
		return files
	}
	before := copies()
	shelter.do("friend", "remove", farm.name)
	mast.start()
	farm.start()
	shelter.start()
	eventually(t, "the refusal", func() bool {
		closed := shelter.status().Mail.Closed
		return closed != nil && strings.Contains(closed.Cause, folder.VouchedFile)
	})
	if check(t, shelter.end(syscall.SIGTERM)); len(before) == 0 || !slices.Equal(copies(), before) {
		t.Errorf("the copies for %s were %q, and are %q", farm.name, before, copies())
	}
}
