package legacy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// manyLines are of some names in turn. Most have been read or delivered. It returns what the page shows of each name.
func manyLines(count, names, size int) (lines []*line, want map[string][]string) {
	want = map[string][]string{}
	for n := range count {
		l, shows := sent(fmt.Sprint(n), int64(n+1)), fmt.Sprint(n)
		l.With, l.Body = fmt.Sprint("home-", n%names), fmt.Appendf(l.Body, " %*s", size, "")
		lines = append(lines, l)
		switch {
		case n%997 == 0:
			l.Kind, shows = client.EntryReceived, shows+"*"
		case n%991 == 0:
			failed := outcome(l)
			failed.State, failed.Reason = client.Failed, client.Expired
			lines, shows = append(lines, failed), shows+" failed"
		case n%7 < 3:
			lines, shows = append(lines, outcome(l)), shows+" delivered"
		default:
			l.Kind = client.EntryReceived
			lines = append(lines, shown(l))
		}
		want[l.With] = append(want[l.With], shows)
	}
	return lines, want
}

func (w *town) showsOfEach(want map[string][]string) {
	w.Helper()
	got, with := map[string][]string{}, map[string]string{}
	for cursor, more := "", true; more; {
		var page client.ConversationPage
		err := w.use(func(b *conversation.Book, now time.Duration, done func(error)) {
			var err error
			page, err = b.Read(now, cursor)
			done(err)
		})
		check(w.T, err)
		for _, e := range page.Entries {
			word, _, _ := strings.Cut(string(e.Body), " ")
			if e.With != "" {
				with[e.ID] = e.With
			}
			if e.Unread {
				word += "*"
			}
			got[with[e.ID]] = append(got[with[e.ID]], word+string(e.State))
		}
		cursor, more = page.Cursor, page.More
	}
	for name := range got {
		if a, b := strings.Join(got[name], " "), strings.Join(want[name], " "); a != b {
			w.Fatalf("with %q the page has %d bytes, not %d: %.200s", name, len(a), len(b), a)
		}
	}
	if len(got) != len(want) {
		w.Fatalf("the page has %d conversations, not %d", len(got), len(want))
	}
}

func (w *town) keepsWithin(memory int) {
	w.Helper()
	w.Do(home, func(n *node.Node, now time.Duration) {
		if tables, _ := n.State(now); tables.Memory() > memory {
			w.Errorf("the tables take %d bytes", tables.Memory())
		}
	})
}

func TestMoreLinesThanFitInMemoryAreAllKept(t *testing.T) {
	const memory = 1 << 20
	for _, names := range []int{1, 3, 300} {
		for _, hasRows := range []bool{false, true} {
			t.Run(fmt.Sprint(names, hasRows), func(t *testing.T) {
				w := newTownWith(t, memory)
				lines, want := manyLines(12_000, names, 0)
				text := encode(lines...)
				if hasRows { // as 0.7 leaves a node that dies in its import
					w.importAs07(encode(lines[:len(lines)*3/4]...))
				}
				for range 2 { // the second time it is an old copy of the file
					w.write(0, linesFile, text)
					check(t, w.boot())
					w.wait(time.Second)
					w.showsOfEach(want)
					w.keepsWithin(memory / 2)
				}
				check(t, w.use(func(b *conversation.Book, now time.Duration, done func(error)) {
					b.Remove(now, "home-0", "", func(_ int, err error) { done(err) })
				}))
				var unread []string
				for _, shows := range want["home-0"] {
					if strings.HasSuffix(shows, "*") {
						unread = append(unread, shows)
					}
				}
				want["home-0"] = unread
				w.write(0, linesFile, text)
				check(t, w.boot())
				w.showsOfEach(want)
			})
		}
	}
}

func TestASlowLinkKeepsNoPageShutForRowsThatAnAllowanceHolds(t *testing.T) {
	w := newTownWith(t, 4<<20)
	lines, want := manyLines(9_000, 1, 0)
	w.importAs07(encode(lines...))
	w.wait(time.Minute)
	w.Change(home, clinic, func(c *radio.Conditions) { c.KbitPerS = 9.6 })
	check(t, w.boot())
	w.wait(30 * time.Second)
	w.Do(home, func(_ *node.Node, now time.Duration) {
		_, err := w.importer.Shelf.Book(now, mail.OwnTray)
		check(t, err)
	})
	w.showsOfEach(want)
}

func (w *town) setRate(kbitPerS float64) {
	w.Change(home, clinic, func(c *radio.Conditions) { c.KbitPerS = kbitPerS })
}

func TestAHistoryThat07HasHeldKeepsItsPageAndItsCopies(t *testing.T) {
	w := newTownWith(t, 4<<20)
	lines, want := manyLines(9_000, 1, 0)
	w.importAs07(encode(lines...))
	check(t, w.Call(func(now time.Duration, done func(error)) {
		i, err := w.importer.Shelf.Import(now, mail.OwnTray)
		check(t, err)
		done(i.Finish(now, conversation.Settings{Kept: true}))
	}))
	check(t, os.RemoveAll(w.dir))
	w.wait(time.Minute)
	w.setRate(9.6)
	check(t, w.boot())
	w.showsOfEach(want)
	w.wait(30 * time.Second)
	w.setRate(1e6)
	check(t, w.boot(w.Wipe))
	w.showsOfEach(want)
}

func TestOldNotesStandInForNoNewLine(t *testing.T) {
	w := newTownOn(t, 9.6, 0)
	old := sent("old", 1)
	w.noteLines(old, outcome(old))
	check(t, w.boot())
	check(t, w.use((*conversation.Book).Begin))
	w.wait(time.Minute)
	w.get("new")
	check(t, w.Call(func(now time.Duration, done func(error)) {
		w.importer.Shelf.Readers(mail.OwnTray).Ack(now, readers.Default, w.cursor, done)
	}))
	if w.wait(5 * time.Second); w.notes() == 0 {
		t.Fatal("the notes are gone")
	}
	check(t, w.boot(w.Wipe))
	w.shows("old delivered new*")
}

// importAs07 gives each line a row, and makes no packs.
func (w *town) importAs07(text []byte) {
	check(w.T, w.boot()) // with no file, so that the shelf knows of no import
	w.write(0, linesFile, text)
	r, b := &round{Importer: w.importer}, newBook(newErasures())
	r.begin()
	check(w.T, b.readFiles(folders(w.dir, mail.OwnTray), r.termOf()))
	writer := &writer{round: r, book: b}
	check(w.T, errors.Join(writer.addFiles(false), writer.flush(), r.confirm()))
}

func TestAPackedLineThatTheInboxStillHasIsShownOnce(t *testing.T) {
	w := newTownWith(t, 1<<20)
	first := w.get("first")[0]
	lines, want := manyLines(3000, 1, 0)
	first.Shown, want["clinic"] = true, []string{"first"}
	w.write(0, linesFile, encode(append([]*line{first, w.copied()}, lines...)...))
	for range 2 {
		check(t, w.boot())
		w.showsOfEach(want)
		w.emptyInbox()
	}
}

func sizeOf(dir string) (bytes int64) {
	filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func TestAnImportThatIsShortOfRoomFreesTheFileAsItGoes(t *testing.T) {
	w := newTown(t)
	inInbox := w.get("shown", "unread")
	inInbox[0].Shown = true
	lines, want := manyLines(150, 2, 30_000)
	want["clinic"] = []string{"shown", "unread*"}
	w.write(0, linesFile, encode(append([]*line{inInbox[0], inInbox[1], w.copied()}, lines...)...))
	before := sizeOf(w.dir)
	err := w.boot(func(identity.Name) { w.Disk(home).SetFree(w.Disk(home).Room().Reserve/4 + 1<<20) })
	for rounds := 0; err != nil; rounds++ { // the simulated disk is told of the room only between the starts
		freed := before - sizeOf(w.dir)
		if !errors.Is(err, mail.ErrDiskFull) || freed <= 0 || rounds > 20 {
			t.Fatalf("round %d has freed %d bytes: %v", rounds, freed, err)
		}
		before -= freed
		err = w.boot(func(identity.Name) { w.Disk(home).SetFree(w.Disk(home).Room().Free + freed) })
	}
	if w.showsOfEach(want); sizeOf(w.dir) > 0 {
		t.Error("some files stay")
	}
}
