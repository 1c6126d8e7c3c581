package directory

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A stable is a node with no links whose user sends and takes riders.
type stable struct {
	*Directory
	tray     tray
	findings []Finding
	riders   []string
}

func (s *stable) Found(_ time.Duration, f Finding)  { s.findings = append(s.findings, f) }
func (s *stable) Knows(wire.ID) bool                { return len(s.findings) > 0 }
func (*stable) Rider(time.Duration, wire.ID) []byte { return []byte("rider") }
func (s *stable) Ridden(_ time.Duration, _ wire.ID, rider []byte) {
	s.riders = append(s.riders, string(rider))
}

func newStable(self identity.Self) *stable {
	s := &stable{}
	s.Directory = New(0, self, identity.Seed{}, false, disk.MemoryCache{}, relay.New(self, identity.Seed{}, &s.tray), s)
	return s
}

// question is the first look-up of the clinic, as it leaves for that node.
func (s *stable) question(to wire.ID) message {
	s.relay.Landmark = to // makes the packet arrive here
	s.sendQuestion(0, relay.Address{ID: to}, clinicID, introduces)
	s.relay.Advance(0)
	return s.tray.got[len(s.tray.got)-1]
}

func TestARiderReachesTheSubjectWithTheAskersAddress(t *testing.T) {
	home, landmark := newStable(testSelf(1, "home")), newDesk()
	from := relay.Address{ID: home.id, Anchors: relay.Anchors{7}}
	landmark.hear(home.id, message{verb: verbHello, body: []byte(home.record)})
	landmark.hear(clinicID, message{verb: verbHello, body: recordOf(clinic, clinic.Keys, FirstEra)})
	landmark.relay.Landmark = clinicID
	landmark.hearLookUp(0, from, home.question(7))
	sent := landmark.answers(0)
	introduction := sent[len(sent)-1]
	if !landmark.genuine(home.id, introduction.body) {
		t.Error("a node that knows no riders could not use the introduction")
	}
	for way, p := range map[string]*relay.Packet{
		"by a landmark": {From: landmark.id, Payload: introduction.encode()},
		"directly":      {From: from.ID, FromAnchors: from.Anchors, Payload: home.question(clinicID).encode()},
	} {
		subject := newStable(clinic)
		p.To.ID = clinicID
		subject.Receive(0, p)
		if len(subject.findings) != 1 || subject.findings[0].Address != from || len(subject.riders) != 1 || subject.riders[0] != "rider" {
			t.Errorf("%s: found %+v, with riders %q", way, subject.findings, subject.riders)
		}
		for range 10 * riderBurst {
			subject.Receive(0, p)
		}
		if len(subject.findings) != 1 || len(subject.riders) != riderBurst {
			t.Errorf("%s: repeats gave %d addresses and %d riders", way, len(subject.findings), len(subject.riders))
		}
	}
}

func TestARiderWithAForgedRecordIsDropped(t *testing.T) {
	subject, forger := newStable(clinic), newStable(testSelf(2, "home"))
	subject.Receive(0, &relay.Packet{From: forger.id, Payload: forger.question(clinicID).encode()})
	if len(subject.findings)+len(subject.riders) != 0 || subject.BadMessages != 1 {
		t.Fatalf("found %+v, with riders %q", subject.findings, subject.riders)
	}
}

func FuzzRide(f *testing.F) {
	f.Add(message{body: []byte("record")}.carry(ride{relay.Anchors{3, 5}, []byte("rider")}).body)
	f.Fuzz(func(t *testing.T, body []byte) {
		m := message{number: ridden, body: bytes.Clone(body)}
		r, ok := m.alight()
		if !ok || len(r.rider) == 0 {
			return
		}
		again := message{body: bytes.Clone(m.body)}.carry(r)
		if got, ok := again.alight(); !ok || got.anchors != r.anchors || !bytes.Equal(got.rider, r.rider) || !bytes.Equal(again.body, m.body) {
			t.Fatalf("%+v came back as %+v", r, got)
		}
	})
}
