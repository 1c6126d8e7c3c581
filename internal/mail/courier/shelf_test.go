package courier

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A depot is a courier with a real log. The test plays its clients and their correspondents.
type depot struct {
	*logtest.World
	Office
	t       *testing.T
	service *Service
	around  Surroundings
	sent    map[identity.Name][]message
	serial  uint32
}

func newDepot(t *testing.T, clients mail.Clients) *depot {
	d := &depot{t: t, sent: map[identity.Name][]message{}}
	d.around.CarryFor = clients
	d.World = logtest.New(func(w *logtest.World) logtest.User {
		d.service = New(Config{Surroundings: &d.around, Self: logtest.Self, Office: d, Outbox: &outbox.Outbox{}, Wake: func() {}}, w.Log)
		return d.service
	})
	return d
}

func (d *depot) Unanswered(time.Duration, identity.Name) {}
func (d *depot) Watch(time.Duration, post.Roster)        {}
func (d *depot) Unwatch(post.Roster)                     {}

func (d *depot) SendWith(_ time.Duration, to identity.Name, _ post.Class, payload []byte, _ post.Hints) {
	m, err := parseMessage(payload)
	if err != nil {
		d.t.Fatal(err)
	}
	d.sent[to] = append(d.sent[to], m)
}

func (d *depot) hears(from identity.Name, m message) {
	if !d.service.Receive(d.Now, d.Now, &post.Datagram{From: from, Payload: m.encode()}) {
		d.t.Fatalf("it cannot read %+v", m)
	}
}

// sentTo returns what is new for a name after that long.
func (d *depot) sentTo(name identity.Name, after time.Duration) []message {
	d.Wait(after)
	defer delete(d.sent, name)
	return d.sent[name]
}

// given sends the pieces last first, and returns the last word on them.
func (d *depot) given(peer identity.Name, l label, data []byte) (result status) {
	d.serial, l.size = d.serial+1, len(data)
	d.hears(peer, message{kind: kindOffer, serial: d.serial, probe: 1, label: l})
	for i := l.pieces() - 1; i >= 0; i-- {
		d.hears(peer, message{kind: kindPiece, serial: d.serial, index: i, piece: pieceOf(data, i)})
	}
	for _, m := range d.sentTo(peer, 100*time.Millisecond) {
		result = m.status
	}
	return result
}

func (d *depot) answers(want status, peer identity.Name, l label, size, parcels int) {
	d.t.Helper()
	if got := d.given(peer, l, make([]byte, size)); got != want || len(d.service.shelf.parcels) != parcels {
		d.t.Fatalf("for %+v of %d bytes it says %d and holds %d, not %d and %d", l, size, got, len(d.service.shelf.parcels), want, parcels)
	}
}

func pouchOf(from, to identity.Name, version uint64) label {
	return label{slot: slot{from: from, to: to}, version: mark.Mark{Place: version, Boot: 1}, pouch: version}
}

func TestACourierKeepsOnlyItsClientsLatestPouchesAndTheirReceipts(t *testing.T) {
	d := newDepot(t, mail.Friends)
	receipt := func(from identity.Name, done uint64) label {
		return label{slot: slot{from, "a", true, ""}, pouch: done}
	}
	d.answers(notNow, "stranger", pouchOf("stranger", "x", 1), 100, 0)
	d.answers(never, "b", pouchOf("a", "x", 1), 100, 0)
	d.answers(accepted, "a", pouchOf("a", "x", 2), 100, 1)
	d.answers(never, "a", pouchOf("a", "x", 1), 0, 1)
	d.answers(accepted, "a", pouchOf("a", "x", 3), 100, 1)
	d.answers(never, "y", receipt("y", 3), 100, 1)
	d.answers(accepted, "x", receipt("x", 2), 100, 2)
	d.answers(accepted, "x", receipt("x", 3), 100, 1)
	d.answers(accepted, "a", pouchOf("a", "y", 4), 100, 2)
	d.answers(accepted, "a", pouchOf("a", "y", 5), 0, 1)
	if d.Boot(d.Own.Memory, disk.Origin{}); len(d.service.shelf.parcels) != 1 || d.service.shelf.parcels[receipt("x", 3).slot] == nil {
		t.Errorf("after a restart it holds %v", d.service.shelf.parcels)
	}
}

func TestAPouchThatIsHandedOnDisplacesNoneFromItsSender(t *testing.T) {
	d := newDepot(t, mail.Everyone)
	d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
	onward := pouchOf("a", "x", 2)
	onward.via = "b"
	d.answers(never, "c", onward, 100, 1)
	d.answers(accepted, "b", onward, 100, 2)
	d.answers(accepted, "b", onward, 0, 1)
	d.answers(never, "b", label{slot: slot{"x", "a", true, logtest.Owner}, pouch: 1}, 100, 1)
}

func TestAPouchThatIsThereNeedNotComeAgain(t *testing.T) {
	d := newDepot(t, mail.Friends)
	d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
	d.hears("a", message{kind: kindOffer, serial: 99, probe: 1, label: d.service.shelf.parcels[slot{from: "a", to: "x"}].label})
	if sent := d.sentTo("a", 0); len(sent) != 1 || sent[0].status != accepted {
		t.Errorf("it says %+v", sent)
	}
}

func TestAPouchIsAcceptedOnlyOnceItIsSynced(t *testing.T) {
	d := newDepot(t, mail.Friends)
	d.Own.Stalled = true
	d.answers(goOn, "a", pouchOf("a", "x", 1), 100, 1)
}

func TestACourierKeepsToItsLimitsAndStillTakesACancel(t *testing.T) {
	const size = 250 << 10
	d, held := newDepot(t, mail.Everyone), 0
	for i := range maxShelf / maxShare {
		client := identity.Name(fmt.Sprint("client-", i))
		for _, to := range []identity.Name{"w", "x", "y", "z"} {
			held++
			d.answers(accepted, client, pouchOf(client, to, 1), size, held)
		}
		d.answers(notNow, client, pouchOf(client, "v", 1), size, held)
	}
	d.answers(notNow, "late", pouchOf("late", "x", 1), size, held)
	d.answers(accepted, "client-0", pouchOf("client-0", "x", 2), 100, held)
	d.answers(accepted, "late", pouchOf("late", "x", 1), size, held+1)
}

func TestUnfinishedParcelsTakeLimitedMemoryForALimitedTime(t *testing.T) {
	d := newDepot(t, mail.Everyone)
	for i := range 100 {
		client := identity.Name(fmt.Sprint("client-", i))
		d.hears(client, message{kind: kindOffer, label: label{slot: slot{from: client, to: "x"}, size: maxPouch}})
	}
	if used := d.service.taker.bytes; used > maxIntake || used < maxIntake/2 {
		t.Errorf("they take %d bytes", used)
	}
	if d.Wait(intakeLife + time.Second); d.service.taker.bytes != 0 || len(d.service.taker.from) != 0 {
		t.Errorf("%d of them are left", len(d.service.taker.from))
	}
}

func TestANameGetsNothingUntilItIsListedAndLittleIfItStaysSilent(t *testing.T) {
	d, to := newDepot(t, mail.Friends), identity.Name("x")
	d.answers(accepted, "a", pouchOf("a", to, 1), 10_000, 1)
	if sent := d.sentTo(to, time.Hour); len(sent) > 0 {
		t.Fatalf("a name that is off got %d datagrams", len(sent))
	}
	for range time.Hour / (8 * time.Second) {
		d.service.giver.SetListed(d.Now, to.ID(), true)
		d.Wait(8 * time.Second)
	}
	if sent := d.sentTo(to, longestSilence); len(sent) == 0 || len(sent) > 32*mostOffers {
		t.Fatalf("a silent name got %d datagrams in an hour", len(sent))
	}
	d.sentTo(to, time.Minute)
	d.service.giver.SetListed(d.Now, to.ID(), true)
	if sent := d.sentTo(to, 100*time.Millisecond); len(sent) != 1 || sent[0].age < 2*time.Hour {
		t.Errorf("on its return it got %+v", sent)
	}
}

func TestAPouchCrossesAWayThatLosesRepeatsAndReorders(t *testing.T) {
	for seed := range uint64(20) {
		d, to, dice := newDepot(t, mail.Friends), identity.Name("x"), rand.New(rand.NewPCG(seed, 0))
		data := make([]byte, 1+dice.IntN(60_000))
		rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
		d.given("a", pouchOf("a", to, 1), data)
		d.Boot(d.Own.Memory, disk.Origin{})
		var got bucket
		far := taker{common: &common{Config: Config{Office: d}, log: d.Log}, from: map[identity.Name]*intake{}, owes: new(shelf).keeps, receiverOf: func(identity.Name, *label) receiver { return &got }}
		cross := func(messages []message, arrive func(message)) {
			for _, i := range dice.Perm(len(messages)) {
				for range [...]int{0, 1, 1, 1, 1, 1, 1, 1, 1, 2}[dice.IntN(10)] {
					arrive(messages[i])
				}
			}
		}
		for end := d.Now + 2*time.Minute; got == nil && d.Now < end; {
			d.service.giver.SetListed(d.Now, to.ID(), true)
			cross(d.sentTo(to, 100*time.Millisecond), func(m message) { far.hear(d.Now, d.Now, &post.Datagram{From: logtest.Owner}, &m) })
			cross(d.sentTo(logtest.Owner, 0), func(m message) { d.hears(to, m) })
		}
		if !bytes.Equal(got, data) {
			t.Errorf("seed %d: %d of %d bytes came", seed, len(got), len(data))
		}
	}
}

type bucket []byte

func (*bucket) wants(time.Duration, *parcel) status { return goOn }

func (b *bucket) receive(_ time.Duration, p *parcel) (status, mark.Mark) {
	*b = p.data
	return accepted, mark.Mark{}
}

func TestALongPouchIsWrittenAsFastAsFriendsCopyIt(t *testing.T) {
	d := newDepot(t, mail.Friends)
	for _, friend := range d.Friends {
		friend.Dark = true
	}
	d.answers(goOn, "a", pouchOf("a", "x", 1), 200_000, 0)
	if bytes, _ := d.Log.Copier.Backlog(d.Now); bytes > 2*sheetSize {
		t.Errorf("other mail waits for %d bytes", bytes)
	}
	d.answers(accepted, "a", pouchOf("a", "x", 2), 0, 0)
	if s := &d.service.shelf; s.total != 0 || len(s.sheets)+len(s.waiting)+len(s.used) != 0 {
		t.Errorf("a pouch that was withdrawn meanwhile leaves %+v", s)
	}
}

func TestAStartHoldsFewDeadNotesInMemory(t *testing.T) {
	s := &newDepot(t, mail.Friends).service.sender
	for i := range uint64(10_000) {
		s.replay(maillog.Record{Mark: mark.Mark{Place: i + 1, Boot: 1}, Data: []byte{kindHolders, 1, 'x', 0}})
	}
	if len(s.replayed) > 2000 {
		t.Error(len(s.replayed))
	}
}

func TestARecallGoesToACourierThatIsNoLongerNamed(t *testing.T) {
	d := newDepot(t, mail.Friends)
	d.around.Named = []identity.Name{"shelter"}
	d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
	d.around.Named = nil
	d.Boot(d.Own.Memory, disk.Origin{})
	d.sentTo("shelter", time.Minute)
	d.given("a", pouchOf("a", "x", 2), nil)
	if sent := d.sentTo("shelter", 0); len(sent) == 0 || sent[0].label.size != 0 {
		t.Errorf("it got %+v", sent)
	}
}

func TestTheRestOfAWithdrawnPouchNeedsNoNewRoom(t *testing.T) {
	d := newDepot(t, mail.Friends)
	d.answers(accepted, "a", pouchOf("a", "x", 1), 200_000, 1)
	d.Own.SetFree(1 << 20)
	d.answers(accepted, "a", pouchOf("a", "x", 2), 0, 0)
	d.answers(notNow, "a", pouchOf("a", "y", 3), 190_000, 0)
	d.answers(accepted, "a", pouchOf("a", "x", 3), 190_000, 1)
}

func TestARepeatedWithdrawalIsAcceptedOnlyOnceTheFirstIsSynced(t *testing.T) {
	d := newDepot(t, mail.Friends)
	d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
	d.Own.Stalled = true
	d.answers(goOn, "a", pouchOf("a", "x", 2), 0, 0)
	d.answers(goOn, "a", pouchOf("a", "x", 3), 0, 0)
}

func TestAHalfOpenCourierHeedsAWithdrawalButDoesNotConfirmIt(t *testing.T) {
	for _, named := range [][]identity.Name{nil, {"shelter"}} {
		d := newDepot(t, mail.Friends)
		d.around.Named = named
		d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
		d.Wait(time.Second)
		d.Friends[2].Dark = true
		d.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
		if d.Wait(12 * time.Second); !d.Log.HalfOpen() {
			t.Fatal("it is not half open")
		}
		d.answers(notNow, "a", pouchOf("a", "x", 2), 0, 0)
		d.around.Named = nil
		for version := range uint64(20) { // so that its log is trimmed
			d.answers(accepted, "b", pouchOf("b", "x", 1+version), 100_000, 1)
		}
		d.Friends[2].Dark = false
		d.Wait(time.Minute)
		at := slot{from: "a", to: "x"}
		if shelf := &d.service.shelf; d.Log.HalfOpen() || shelf.keeps(at) || shelf.keeps(at.recall()) != (named != nil) {
			t.Errorf("with the couriers %v, it holds %v", named, shelf.parcels)
		}
	}
}

func (*depot) Unwrap(identity.Name, []byte) ([]byte, error) { return nil, post.ErrUntrusted }

// Its maker's notice may still be on its way.
func TestAParcelOfKeysThatAreNotTrustedMayComeAgain(t *testing.T) {
	d := newDepot(t, mail.Friends)
	for _, r := range []receiver{&d.service.porch, &d.service.sender} {
		if got, _ := r.receive(d.Now, &parcel{label: pouchOf("a", logtest.Owner, 1)}); got != notNow {
			t.Errorf("%T says %d", r, got)
		}
	}
}

// A node whose mail is closed is listed, and answers no offer. It may open at any moment.
func TestAListedDestinationIsOfferedItsPouchEveryHalfMinute(t *testing.T) {
	knownissue.Expect(t, "Carried mail can be late after its destination's mail was closed")
	d := newDepot(t, mail.Friends)
	d.answers(accepted, "a", pouchOf("a", "x", 1), 100, 1)
	for offeredAt, start := d.Now, d.Now; d.Now < start+15*time.Minute; {
		if d.service.giver.SetListed(d.Now, identity.Name("x").ID(), true); len(d.sentTo("x", time.Second)) > 0 {
			offeredAt = d.Now
		} else if d.Now > offeredAt+30*time.Second {
			t.Fatalf("after %s it waits longer", offeredAt-start)
		}
	}
}
