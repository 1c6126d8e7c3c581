package register

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

type places = map[access.Pass]string

const ana, phone = OfPerson + "ana", OfToken + "phone"

var today = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A process has a register, and tables on a real log.
type process struct {
	*Register
	t      *testing.T
	world  *logtest.World
	tables *state.Store
	date   time.Time
	log    []string // the values of the rows that it was given or has written
}

type noMail struct{ state.Mail }

func (noMail) Free(_ time.Duration, _ []mail.Entry, done func(error)) { done(nil) }

type user struct{ *state.Store }

func (u user) Advance(now time.Duration) time.Duration { u.Store.Advance(now); return wire.Never }

func folder(present places, file string) Folder {
	return Folder{Places: present, File: &file, Unread: func(string) bool { return false }}
}

// starting has yet to open its log.
func starting(t *testing.T, f Folder) *process {
	p := &process{Register: New(), t: t, date: today}
	p.world = logtest.New(func(w *logtest.World) logtest.User {
		p.tables = state.New(state.Config{Mail: noMail{}}, w.Log)
		return user{p.tables}
	})
	p.See(f)
	return p
}

func started(t *testing.T, present places, file string, log []string) *process {
	return starting(t, folder(present, file)).hears(log)
}

// upgraded is on a folder in which only an earlier release has run.
func upgraded(t *testing.T, present places) *process {
	f := folder(present, "")
	f.Late, f.Early = true, slices.Collect(maps.Keys(present))
	return starting(t, f)
}

func (p *process) commit(c state.Change) {
	p.tables.Commit(p.world.Now, c, func(err error) {
		if err != nil {
			p.t.Fatal(err)
		}
	})
	p.world.Wait(time.Second)
	for _, put := range c.Put {
		p.log = append(p.log, string(put.Value))
	}
}

// hears has rows turn up in an open log, and writes what is due.
func (p *process) hears(log []string) *process {
	for _, value := range log {
		p.commit(state.Change{Put: []state.Put{{Key: state.Key{Table: table, Name: fmt.Sprint("#", len(p.log))}, Value: []byte(value)}}})
	}
	for range 100 {
		if _, err := p.Learn(p.tables, p.world.Now, p.date); err != nil {
			p.t.Fatal(err)
		}
		c, due := p.Unlogged()
		if !due {
			return p
		}
		p.commit(c)
	}
	p.t.Fatalf("it writes without end: %s", p.file())
	return nil
}

func (p *process) edit(present places) *process { p.See(folder(present, p.file())); return p }

func (p *process) file() string { text, _ := p.Text(); return text }

// expect takes all the revoked among the passes from 1 to 9.
func (p *process) expect(when string, revoked ...access.Pass) *process {
	p.t.Helper()
	for pass := access.Pass(1); pass <= 9; pass++ {
		if p.Revoked(pass) != slices.Contains(revoked, pass) {
			p.t.Errorf("%s, pass %d is wrong:\n%s", when, pass, p.file())
		}
	}
	return p
}

func TestNothingBringsBackWhatWasRevoked(t *testing.T) {
	const token, forward = 1, 2
	both := places{token: phone, forward: ByHand}
	first := started(t, both, "", nil).expect("at first")
	if started(t, places{forward: ByHand}, "", nil).log != nil {
		t.Error("a node that has no limited token, and has revoked nothing, writes to its log")
	}
	revoked := started(t, nil, first.file(), nil).expect("removed while stopped", token, forward)
	started(t, both, first.file(), revoked.log).expect("an old folder", token, forward)
	started(t, both, "", revoked.log).expect("a backup", token, forward)
	starting(t, folder(both, revoked.file())).expect("while the log is closed", token, forward)
	again := started(t, both, revoked.file(), revoked.log).expect("written again", token, forward)
	if len(again.log) != len(revoked.log) {
		t.Error("it is written twice")
	}
	started(t, both, "", again.log).expect("and then restored", token, forward)
	started(t, both, "2 2 by-hand\n", []string{"1 1 ?\n2 1 ?\n"}).expect("given again under 0c78beb7", token)
	started(t, both, "2 2 by-hand\n", revoked.log).expect("and revoked since", token, forward)

	unreadable := folder(nil, "")
	unreadable.Unread = func(place string) bool { return place == phone }
	first.See(unreadable)
	first.expect("unreadable", forward)
}

func TestAFileThatIsReadLateLosesNothing(t *testing.T) {
	first := started(t, places{1: phone, 2: ByHand, 3: ByHand, 4: ByHand}, "", nil).edit(places{1: phone, 2: ByHand, 3: ByHand})
	f := folder(places{1: phone, 2: ByHand, 4: ByHand}, "")
	f.File = nil
	p := starting(t, f).hears(nil)
	if _, ok := p.Text(); ok {
		t.Error("it would replace a file that it has not read")
	}
	p.See(folder(places{1: phone, 4: ByHand}, first.file()))
	p.hears(nil).expect("once it is read", 2, 3, 4)
}

func TestARestoreBringsBackNothingThatHasLeft(t *testing.T) {
	const gone, kept, newer = 1, 2, 3
	backup := places{gone: ByHand, kept: ByHand}
	restored := func(file, place string, log []string) *process {
		return started(t, backup, WithRestored(file, []access.Pass{gone, kept}, place), log)
	}
	revoked := started(t, places{kept: ByHand}, started(t, backup, "", nil).file(), nil)
	restored(revoked.file(), ByHand, revoked.log).expect("in the same folder", gone)

	log := upgraded(t, places{kept: ByHand, newer: ByHand}).hears(nil).log
	restored("", Early, log).expect("from before the upgrade", gone)
	restored("", ByHand, log).expect("with one that the node had yet to see")
	restored("", Early, nil).expect("as the upgrade")
}

func TestAFolderFromBeforeTheUpgradeBringsBackNothingThatHadLeft(t *testing.T) {
	const gone, kept, newer = 1, 2, 3
	old, now := places{gone: phone, kept: OfToken + "screen"}, places{kept: OfToken + "screen", newer: phone}
	first := started(t, now, upgraded(t, now).file(), nil).expect("at the upgrade") // each is killed before its log opens
	copied := started(t, old, upgraded(t, old).file(), first.log).expect("on the old copy", gone)
	started(t, now, first.file(), copied.log).expect("on the newer folder again", gone)

	takesNoRegister := folder(old, "")
	takesNoRegister.Late = true
	starting(t, takesNoRegister).hears(first.log).expect("in a folder that may merely have been edited")
}

func TestAStartOnAnOlderFolderRevokesNothingThatIsNewer(t *testing.T) {
	const older, newer = 1, 2
	first, both := upgraded(t, places{older: ByHand}).hears(nil), places{older: ByHand, newer: phone}
	oldFile := first.file()
	log := started(t, places{older: ByHand}, oldFile, first.edit(both).hears(nil).log).log
	started(t, both, first.file(), log).expect("on the newer folder")
	started(t, places{older: ByHand}, started(t, both, "", nil).file(), log).expect("on one that has had it", newer)
}

func TestANewTokenShutsOutOneOfItsLabelThatItsFolderNeverHad(t *testing.T) {
	for _, place := range []string{ana, phone} {
		old := places{1: place, 9: place + "-2"}
		first := started(t, old, "", nil)
		renewed := started(t, places{2: place}, "", first.log)
		log := started(t, old, first.file(), renewed.log).expect("on the old folder", 1).log
		started(t, places{2: place}, renewed.file(), log).expect("on the new one", 1)
	}
}

func TestTheLabelsOf0c78beb7KeepTheirOrder(t *testing.T) {
	log := []string{fmt.Sprintf("1 8 ?\n2 10 ?\n%x 10 ?\n", access.DigestOf("place "+phone).Pass())}
	started(t, places{1: phone}, "1 8 token-phone\n", log).expect("with the older", 1)
	started(t, places{2: phone}, "2 10 token-phone\n", log).expect("with the newer")
	renewed := starting(t, folder(places{3: phone}, ""))
	renewed.date = time.Time{}
	started(t, places{2: phone}, "2 10 token-phone\n", renewed.hears(log).log).expect("after a renewal with no date", 2)
}

func TestATokenThatIsRevokedBeforeItsCatchUpEndsShutsOutEarlierOnes(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Hour} {
		first, restored := started(t, places{1: phone}, "", nil), starting(t, folder(places{2: phone}, ""))
		restarted := starting(t, folder(nil, restored.edit(nil).file()))
		for _, p := range []*process{restored, restarted} {
			p.date = today.Add(-behind)
			started(t, places{1: phone}, first.file(), p.hears(first.log).log).expect(fmt.Sprint("with a clock that is behind by ", behind), 1, 2)
		}
	}
}

func TestNoSerialOutranksARevocationThatTurnsUpLate(t *testing.T) {
	for _, place := range []string{ana, phone} {
		for _, late := range [][]string{started(t, nil, "1 2 "+place+"\n", nil).log, {"1 3 ?\n"}} {
			started(t, places{1: place}, "1 2000 "+place+"\n", late).expect(place, 1)
		}
	}
}

func TestARenewalOutranksEarlierOnesThatTurnUpLate(t *testing.T) {
	for _, count := range []string{"8", "2000000000"} { // the second is dated ahead of its clock
		earlier := started(t, places{1: ana}, "1 "+count+" person-ana\n", nil)
		renewed := started(t, nil, "", nil).edit(places{2: ana}).hears(nil).hears(earlier.log).expect("at the renewal")
		started(t, places{1: ana}, earlier.file(), renewed.log).expect("on the older link's folder", 1)
	}
}

func TestARenewalOutranksOneThatIsDatedAheadAndTurnsUpAfterARestart(t *testing.T) {
	knownissue.Expect(t, "A person's new link can be voided by an older one")
	ahead := started(t, places{1: ana}, "1 2000000000 person-ana\n", nil)
	started(t, places{2: ana}, "2 8 person-ana\n", ahead.log).expect("after the restart")
}

func TestARenewalsDateOutranksEarlierOnesThatTurnUpAfterARestart(t *testing.T) {
	earlier, renewed := started(t, places{1: ana}, "1 8 person-ana\n", nil), started(t, places{2: ana}, "", nil)
	started(t, places{2: ana}, renewed.file(), earlier.log).expect("after the restart")
}

func TestACopyThatIsUnpackedUnderARunningNodeRenewsNothing(t *testing.T) {
	first := started(t, places{1: ana}, "", nil)
	restored := started(t, places{2: ana}, "", first.log)
	running := started(t, nil, "", restored.log[len(first.log):]) // the first link's row is lost
	running.See(folder(places{1: ana}, first.file()))
	running.hears(nil).expect("after the reload", 1)
}

func TestManyPassesAreLoggedInSeveralChanges(t *testing.T) {
	present := places{}
	for i := range access.Pass(1000) {
		present[i+10] = fmt.Sprintf("%s%063d", OfToken, i)
	}
	if log := upgraded(t, present).hears(nil).log; len(log) != 1001 || log[1000] != "0000000000000000 1 -\n" {
		t.Errorf("it has %d rows, and must not say that it lists all before it does", len(log))
	}
}

func TestATicketIsSpentOnceAlsoAfterARestartOrALostFolder(t *testing.T) {
	key := access.TicketKey{1}
	text := key.Issue("her-token", access.Moment{})
	ticket, _ := key.Open(text)
	first := started(t, nil, "", nil)
	if !first.Spend(ticket, "hers") {
		t.Fatal("a new ticket is refused")
	}
	respelt, _ := key.Open(text[:10] + "\n" + text[10:])
	another, _ := key.Open(key.Issue("her-token", access.Moment{}))
	for i, r := range []*process{first, starting(t, folder(nil, first.file())), started(t, nil, "", first.hears(nil).log)} {
		if r.Spend(ticket, "his") || r.Spend(respelt, "his") || !r.Spend(ticket, "hers") || !r.Spend(another, "his") {
			t.Errorf("register %d has %s", i, r.file())
		}
	}
}

func FuzzRegister(f *testing.F) {
	f.Add("0000000000000001 2 by-hand\n", "1 3 ?\n2 0 token-phone\n")
	f.Add("1 4294967294 token-phone\n", "2 4294967294 token-phone\n")
	f.Fuzz(func(t *testing.T, file, row string) {
		present := places{1: ByHand, 3: phone}
		p := started(t, present, file, []string{row[:min(len(row), state.MaxReservedValue)]})
		if next := started(t, present, p.file(), p.log); next.file() != p.file() && next.edit(present).file() != p.edit(present).file() {
			t.Errorf("%q comes back as %q", p.file(), next.file())
		}
	})
}
