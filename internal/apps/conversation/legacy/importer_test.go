package legacy

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
)

const home, clinic identity.Name = "home", "clinic"

// A town has a simulated home, whose folder has the files of an earlier release.
type town struct {
	*testing.T
	*sim.Network
	dir      string
	node     *node.Node
	importer *Importer
	cursor   string // at the end of the inbox
}

func newTown(t *testing.T) *town { return newTownWith(t, 0) }

// newTownWith takes the memory for mail, or 0 for any amount.
func newTownWith(t *testing.T, memory int64) *town { return newTownOn(t, 1e6, memory) }

func newTownOn(t *testing.T, kbitPerS float64, memory int64) *town {
	net, err := sim.New([]sim.Link{{A: home, B: clinic, Conditions: radio.Conditions{Delay: time.Millisecond, KbitPerS: kbitPerS}}}, sim.Options{Seed: 1, Workers: 1, Check: true, Memory: memory})
	check(t, err)
	net.IgnoreInbox(home, true)
	net.Settle(sim.SettleLimit)
	return &town{T: t, Network: net, dir: t.TempDir(), node: net.Node(home)}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (w *town) Opening() <-chan struct{} { return nil }

func (w *town) Call(f func(now time.Duration, done func(error))) (err error) {
	answered := false
	w.wait(20 * time.Millisecond)
	w.Do(home, func(_ *node.Node, now time.Duration) { f(now, func(answer error) { answered, err = true, answer }) })
	for end := w.Now() + time.Minute; !answered && w.Now() < end; {
		w.wait(10 * time.Millisecond)
	}
	return err
}

func (w *town) wait(d time.Duration) {
	for end := w.Now() + d; w.Now() < end; w.Network.Run(10 * time.Millisecond) {
		w.Do(home, func(_ *node.Node, now time.Duration) {
			if w.importer != nil {
				w.importer.Shelf.OutcomesGrew()
				w.importer.Shelf.Advance(now)
			}
		})
	}
}

// boot starts the node on this release, and imports until that waits for copies.
func (w *town) boot(meanwhile ...func(identity.Name)) error {
	w.Kill(home)
	for _, f := range meanwhile {
		f(home)
	}
	w.Start(home)
	w.Network.Run(time.Minute)
	w.node = w.Node(home)
	im := New(w.dir, w.node, w)
	im.Shelf = conversation.New(w.node, conversation.Config{
		Readers: func(tray mail.Tray) readers.Readers {
			return readers.OfTray(w.node, tray).With(readers.Needs{Page: im.Shelf.Page(tray)})
		},
		Date: time.Now, Changed: func(mail.Tray) {}, Earlier: im,
	})
	w.importer = im
	ctx, end := context.WithCancel(w.Context())
	end()
	return w.round(ctx)
}

func (w *town) round(ctx context.Context) error {
	if r := (&round{Importer: w.importer, trays: map[mail.Tray]*book{}}); r.begin() {
		if err := r.run(ctx); !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}

func (w *town) use(f func(b *conversation.Book, now time.Duration, done func(error))) error {
	return w.Call(func(now time.Duration, done func(error)) {
		if b, err := w.importer.Shelf.Book(now, mail.OwnTray); err != nil {
			done(err)
		} else {
			f(b, now, done)
		}
	})
}

func (w *town) shows(want string) {
	w.Helper()
	var got []string
	check(w.T, w.use(func(b *conversation.Book, now time.Duration, done func(error)) {
		page, err := b.Read(now, "")
		for rest := page; rest.More && err == nil; {
			rest, err = b.Read(now, rest.Cursor)
			page.Entries = append(page.Entries, rest.Entries...)
		}
		for _, e := range page.Entries {
			if got = append(got, string(e.Body)+string(e.State)); e.Unread {
				got[len(got)-1] += "*"
			} else if got[len(got)-1] == "" {
				got[len(got)-1] = string(e.Kind)
			}
		}
		done(err)
	}))
	if strings.Join(got, " ") != want {
		w.Errorf("the page shows %q, not %q", got, want)
	}
}

// get returns the lines of messages that arrive.
func (w *town) get(texts ...string) (lines []*line) {
	for _, text := range texts {
		w.Send(clinic, mail.Offer{To: home, Body: []byte(text), Deadline: time.Hour})
	}
	w.Network.Run(5 * time.Second)
	w.Do(home, func(n *node.Node, now time.Duration) {
		messages, cursor, err := n.Inbox(now, w.cursor, 100)
		check(w.T, err)
		for i := range messages {
			lines = append(lines, lineOfMessage(&messages[i]))
			lines[i].Tick = int64(w.Now()) + int64(i)
		}
		w.cursor = cursor
	})
	return lines
}

func (w *town) emptyInbox() {
	check(w.T, w.Call(func(now time.Duration, done func(error)) { w.node.Ack(now, w.cursor, done) }))
}

func (w *town) copied() *line { return &line{Entry: client.Entry{Kind: "note"}, Copied: w.cursor} }

func shown(l *line) *line {
	return &line{Entry: client.Entry{Kind: "note", With: l.With}, ShownIDs: []string{l.ID}}
}

func sent(text string, tick int64) *line {
	return &line{Entry: client.Entry{Kind: client.EntrySent, ID: "home." + text, With: string(clinic), Body: []byte(text)}, Run: 77, Number: uint64(tick), Tick: tick}
}

func outcome(of *line) *line {
	return &line{Entry: client.Entry{Kind: client.EntryOutcome, ID: of.ID, State: client.Delivered}}
}

func (l *line) encode() []byte {
	text, _ := json.Marshal(l)
	text = text[:len(text)-1]
	return fmt.Appendf(text, "%s%08x\"}\n", sumField, crc32.ChecksumIEEE(text))
}

func (w *town) write(folder int, name string, text []byte) string {
	dir := folders(w.dir, mail.OwnTray)[folder]
	check(w.T, errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, name), text, 0o600)))
	return filepath.Join(dir, name)
}

func encode(lines ...*line) (text []byte) {
	for _, l := range lines {
		text = append(text, l.encode()...)
	}
	return text
}

func (w *town) note(key mail.NoteKey, data []byte) {
	check(w.T, w.Call(func(now time.Duration, done func(error)) {
		w.node.ChangeNotes(now, nil, []mail.Note{{Key: key, Data: data}}, done)
	}))
}

func (w *town) noteLines(lines ...*line) {
	for _, l := range lines {
		fields := *l
		fields.Body = nil
		w.note(mail.NoteKey(hashOf(string(l.Kind), l.ID)), append(fields.encode(), l.Body...))
	}
}

// noteErasure names one line of a conversation.
func (w *town) noteErasure(with hash, l *line) {
	data := binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, l.Run), uint64(with))
	w.note(mail.LastingNotes|ofExtents+mail.NoteKey(w.notes()), binary.AppendUvarint(binary.AppendUvarint(data, l.Number), l.Number))
}

func (w *town) notes() (count int) {
	w.Do(home, func(n *node.Node, now time.Duration) { keys, _ := n.NoteKeys(now); count = len(keys) })
	return count
}

func TestAFileIsImportedOnceAndAnOldCopyOfItUndoesNothing(t *testing.T) {
	w := newTown(t)
	freed := w.get("read", "freed")
	w.emptyInbox()
	kept, mine := w.get("erased", "shown", "unread"), sent("sent", 1)
	text := encode(freed[0], freed[1], shown(freed[0]), mine, kept[1], kept[2], w.copied(), shown(kept[1]), outcome(mine))
	w.get("uncopied")
	path := w.write(0, linesFile, text)
	for range 2 {
		check(t, w.boot())
		w.shows("read freed* sent delivered shown unread* uncopied*")
	}
	if !isAbsent(path) {
		t.Error("the file stays")
	}
	check(t, w.use(func(b *conversation.Book, now time.Duration, done func(error)) {
		b.MarkRead(now, "clinic", []string{freed[1].ID}, done)
	}))
	check(t, w.use(func(b *conversation.Book, now time.Duration, done func(error)) { b.EraseRead(now, "", done) }))
	w.write(0, linesFile, text)
	check(t, w.boot())
	w.shows("unread* uncopied*")
}

func TestWhatDamageCostIsShownFromTheInbox(t *testing.T) {
	w := newTown(t)
	lines := w.get("erased", "damaged", "whole")
	list := w.copied()
	list.Holds = []hash{lines[1].key(), lines[2].key()}
	text := encode(list, lines[1], lines[2], list)
	text[len(list.encode())+20] ^= 1
	w.write(0, linesFile, text)
	check(t, w.boot())
	w.shows("gap whole* damaged*")
}

func TestStoppedConversationsStayErased(t *testing.T) {
	w := newTown(t)
	w.get("erased")
	w.write(0, erasedFile, []byte(w.cursor))
	w.get("later")
	check(t, w.boot())
	w.shows("")
	check(t, w.use((*conversation.Book).Begin))
	check(t, w.boot(w.Wipe))
	w.shows("later*")
}

func TestNotesBringBackALostDisksLinesAndGoOnceThoseHaveCopies(t *testing.T) {
	w := newTown(t)
	lines, first, second := w.get("erased"), sent("first", 1), sent("second", 2)
	gone := sent("gone", 3)
	w.noteLines(second, outcome(second), first, outcome(first), gone)
	w.noteErasure(nameHash("clinic"), lines[0])
	w.noteErasure(everyone, gone)
	w.Disk(clinic).SetFree(0)
	check(t, w.boot())
	if w.notes() != 6 {
		t.Errorf("%d notes are left before the rows have copies", w.notes())
	}
	check(t, w.use((*conversation.Book).Begin))
	w.Disk(clinic).SetFree(1 << 30)
	w.wait(2 * time.Minute)
	if check(t, w.round(w.Context())); w.notes() != 2 {
		t.Errorf("%d notes are left", w.notes())
	}
	check(t, w.boot(w.Wipe))
	w.shows("first delivered second delivered")
}

func TestNotesThatTurnUpAfterAnErasureStayErased(t *testing.T) {
	w := newTown(t)
	check(t, w.boot())
	check(t, w.use((*conversation.Book).Begin))
	check(t, w.use(func(b *conversation.Book, now time.Duration, done func(error)) {
		b.Remove(now, "clinic", "", func(_ int, err error) { done(err) })
	}))
	other := sent("other", 2)
	other.With = "farm"
	w.noteLines(sent("erased", 1), other, outcome(other))
	check(t, w.boot())
	if w.shows("other delivered"); w.notes() > 2 {
		t.Errorf("%d notes are left", w.notes())
	}
}

func TestAnErasureOf0c78beb7TakesTheNotesOfEarlierTerms(t *testing.T) {
	w := newTown(t)
	earlier, later := sent("earlier", 1), sent("later", 2)
	earlier.NotedIn, later.NotedIn = 5, 6
	w.noteLines(earlier, later, outcome(later))
	w.noteErasure(nameHash("clinic"), &line{Run: ofTerms, Number: 5})
	check(t, w.boot())
	check(t, w.use((*conversation.Book).Begin))
	w.shows("later delivered")
}

func TestAnErasureInTheStandInTakesWhatOnlyTheDiskHad(t *testing.T) {
	w := newTown(t)
	lines := w.get("read", "unread", "since")
	w.emptyInbox()
	since := *lines[2]
	since.Inherited, since.Shown = &struct{}{}, true
	w.write(0, linesFile, encode(lines[0], lines[1], shown(lines[0]), sent("sent", 1)))
	w.write(1, linesFile, encode(&since))
	w.write(1, owedFile, fmt.Append(nil, nameHash("clinic")))
	check(t, w.boot())
	w.shows("unread* since")
}

// v0.5 hid one file, and its erasure named only what the other had.
func TestAnErasureReachesTheFileThatAnEarlierReleaseHadHidden(t *testing.T) {
	for name, c := range map[string]struct{ unplaced, onlySent, hiddenIsUsedAgain bool }{
		"in one run":                       {},
		"from runs that the log has lost":  {unplaced: true},
		"that found only a sent message":   {onlySent: true},
		"and takes nothing that came then": {unplaced: true, hiddenIsUsedAgain: true},
	} {
		for folder := range 2 {
			t.Run(name, func(t *testing.T) {
				w := newTown(t)
				w.boot(w.Wipe) // so that the log has more than one term
				w.importer = nil
				get := func(run uint64, texts ...string) []*line {
					lines := w.get(texts...)
					for _, l := range lines {
						if l.Shown = string(l.Body) != "unread"; c.unplaced {
							l.Run = run
						}
					}
					w.emptyInbox()
					return append(lines, w.copied())
				}
				hidden, erased := get(101, "read", "unread", "another's"), sent("erased", 1)
				if hidden[2].With = "farm"; !c.onlySent {
					erased = get(103, "erased")[0]
				}
				w.noteErasure(nameHash("clinic"), erased)
				list := w.copied()
				list.Holds, list.Spans = []hash{}, map[uint64]span{erased.Run: {erased.Number, erased.Number}}
				used, want := append([]*line{list, list}, get(103, "since")...), "unread* another's since"
				if c.hiddenIsUsedAgain {
					hidden, want = append(hidden, get(105, "later")...), want+" later"
				}
				w.write(folder, linesFile, encode(hidden...))
				w.write(1-folder, linesFile, encode(used...))
				check(t, w.boot())
				w.shows(want)
			})
		}
	}
}

func TestAnErasureReachesAHiddenLineOfAStartLongAgo(t *testing.T) {
	for name, starts := range map[string]int{"a few": 3, "more than the log remembers": 130} {
		t.Run(name, func(t *testing.T) {
			if starts > 128 {
				knownissue.Expect(t, "What version 0.5 or 0.6 removed can come back")
			}
			w := newTown(t)
			check(t, w.boot(w.Wipe))
			w.importer = nil
			hidden := w.get("hidden")[0]
			hidden.Shown = true
			for i := range starts {
				if w.Kill(home); i == starts-1 { // a catch-up keeps only the latest starts
					w.Wipe(home)
				}
				w.Start(home)
				w.Network.Run(5 * time.Second)
				w.node = w.Node(home)
				w.get("since")
			}
			erased := sent("erased", 1)
			w.noteErasure(nameHash("clinic"), erased)
			w.get("another's")
			w.emptyInbox()
			list, used := w.copied(), w.copied()
			list.Holds, used.Spans = []hash{hidden.key()}, map[uint64]span{erased.Run: {1, 1}}
			w.write(0, linesFile, encode(list, hidden, list))
			w.write(1, linesFile, encode(used))
			check(t, w.boot())
			w.shows("")
		})
	}
}

// The line may have come before the erasure or after it. Its file has lost the cursors that would tell, and the log its run.
func TestLimitAHiddenLineThatNothingPlacesIsKept(t *testing.T) {
	for _, before := range []bool{false, true} {
		w := newTown(t)
		check(t, w.boot(w.Wipe))
		w.importer = nil
		var kept *line
		get := func() { kept = w.get("kept")[0]; kept.Run, kept.Shown = 101, true }
		if before {
			get()
		}
		erased := sent("erased", 1)
		if w.noteErasure(nameHash("clinic"), erased); !before {
			get()
		}
		w.get("another's")
		w.emptyInbox()
		list, used := w.copied(), w.copied()
		list.Holds, used.Spans = []hash{kept.key()}, map[uint64]span{erased.Run: {1, 1}}
		w.write(0, linesFile, encode(list, kept, list))
		w.write(1, linesFile, encode(used))
		check(t, w.boot())
		w.shows("kept")
	}
}

func TestAnErasureSparesWhatWasUnreadInItsOwnFile(t *testing.T) {
	w := newTown(t)
	lines := w.get("spared", "erased")
	w.emptyInbox()
	w.noteErasure(nameHash("clinic"), lines[1])
	list := w.copied()
	list.Holds, list.Spans = []hash{lines[0].key()}, map[uint64]span{lines[0].Run: {lines[0].Number, lines[1].Number}}
	w.write(0, linesFile, encode(list, lines[0], list, shown(lines[0])))
	w.write(1, linesFile, encode(w.get("other")...))
	check(t, w.boot())
	w.shows("spared other*")
}

func TestAFileThatCannotBeReadShowsNothingUntilItCan(t *testing.T) {
	w := newTown(t)
	w.get("erased")
	path := filepath.Join(folders(w.dir, mail.OwnTray)[0], linesFile)
	check(t, os.MkdirAll(path, 0o700))
	if err := w.boot(); err == nil || !errors.Is(w.use((*conversation.Book).Begin), mail.ErrCatchingUp) {
		t.Error(err)
	}
	check(t, os.Remove(path))
	w.write(0, linesFile, encode(w.copied()))
	check(t, w.round(w.Context()))
	w.get("new")
	w.shows("new*")
}

func TestAFullDiskKeepsTheFileUntilThereIsRoom(t *testing.T) {
	w := newTown(t)
	old := w.get("old")
	w.emptyInbox()
	path := w.write(0, linesFile, encode(old[0], shown(old[0]), w.copied()))
	w.get("new")
	if err := w.boot(func(identity.Name) { w.Disk(home).SetFree(0) }); !errors.Is(err, mail.ErrDiskFull) || isAbsent(path) {
		t.Error(err)
	}
	w.shows("new*")
	w.Disk(home).SetFree(1 << 30)
	check(t, w.round(w.Context()))
	w.shows("old new*")
}

func TestAnOldFileBringsBackNothingThatAnEarlierReleaseErased(t *testing.T) {
	w := newTown(t)
	lines, mine := w.get("erased", "kept"), sent("mine", 1)
	w.noteErasure(nameHash("clinic"), lines[0])
	w.noteErasure(everyone, mine)
	w.write(0, linesFile, encode(lines[0], lines[1], mine, shown(lines[0]), shown(lines[1]), w.copied()))
	check(t, w.boot())
	w.shows("kept")
}

func TestAnImportThatWasCutOffDropsNothing(t *testing.T) {
	const count = 2000 // more than that memory allows
	w := newTownWith(t, 1<<20)
	check(t, w.boot())
	var lines []*line
	var texts []string
	for n := range int64(count) {
		l := sent(fmt.Sprint(n), n+1)
		lines, texts = append(lines, l, outcome(l)), append(texts, string(l.Body), "delivered")
	}
	w.write(0, linesFile, encode(lines...))
	r, b := &round{Importer: w.importer}, newBook(newErasures())
	r.begin()
	check(t, b.readFiles(folders(w.dir, mail.OwnTray), r.termOf()))
	check(t, errors.Join((&writer{round: r, book: b}).addFiles(false), r.confirm()))
	check(t, w.boot())
	w.wait(time.Minute)
	w.shows(strings.Join(texts, " "))
}

func FuzzLinesAndErasures(f *testing.F) {
	f.Add(sent("text", 1).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		e := newErasures()
		e.add(ofExtents, data, mark.Mark{})
		e.add(0, data, mark.Mark{})
		placeOf(string(data))
		for _, l := range []*line{decode(data), lineOfNote(data)} {
			if e.has(l); l.Kind == "" {
				t.Error("a line has no kind")
			}
		}
	})
}
