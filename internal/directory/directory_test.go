package directory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

func testSelf(network byte, name identity.Name) identity.Self {
	authority, keys := identity.NewKeys(identity.Seed{network}), identity.NewKeys(identity.Seed{network}.Derive(string(name)))
	return identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Authority: authority.Public().Verify}
}

// testHome is a landmark with no links. It has a look-up open for "clinic".
func testHome(found *[]Record) *Directory {
	self := testSelf(1, "home")
	d := New(0, self, identity.Seed{}, false, relay.New(self, identity.Seed{}, nil), func(_ time.Duration, _ wire.ID, r Record, _ bool) {
		*found = append(*found, r)
	})
	d.relay.Landmark = 7
	d.LookUp(0, relay.Address{ID: identity.Name("clinic").ID()})
	return d
}

func recordOf(self identity.Self, signer identity.Keys, version uint64) []byte {
	return (&Record{Certificate: self.Certificate, Anchors: relay.Anchors{3}, Era: 1, Version: version}).signed(signer)
}

func TestOnlyTheOwnersNewestRecordIsKeptOrBelieved(t *testing.T) {
	clinic, foreign, other := testSelf(1, "clinic"), testSelf(2, "clinic"), testSelf(1, "other")
	id, genuine := clinic.Certificate.Name.ID(), recordOf(clinic, clinic.Keys, 5)
	var found []Record
	d := testHome(&found)
	for _, record := range [][]byte{
		recordOf(clinic, other.Keys, 9), recordOf(foreign, foreign.Keys, 9), recordOf(other, other.Keys, 9), genuine[:len(genuine)-1], genuine,
	} {
		d.Receive(0, &relay.Packet{Payload: message{verb: verbRegister, record: record}.encode()})
		d.Receive(0, &relay.Packet{Payload: message{verb: verbFound, subject: id, record: record}.encode()})
	}
	d.Receive(0, &relay.Packet{Payload: message{verb: verbRegister, record: recordOf(clinic, clinic.Keys, 4)}.encode()})
	if !bytes.Equal(d.shelf.records[id], genuine) || len(found) != 1 || found[0].Version != 5 || d.BadMessages != 7 {
		t.Fatalf("%d records were believed and %d messages counted as bad", len(found), d.BadMessages)
	}
}

func randomLandmarks(dice *rand.Rand, n int) (ids []wire.ID) {
	for range n {
		ids = append(ids, wire.ID(dice.Uint64()>>16|1))
	}
	slices.Sort(ids)
	return ids
}

func TestSizeIsEstimatedFromTheLowestRanks(t *testing.T) {
	for _, size := range []int{100, 4000, 400_000} {
		ids := randomLandmarks(rand.New(rand.NewPCG(1, 1)), size)
		if got := estimateSize(ids[:sizeSample]); got < float64(size)/2 || got > 2*float64(size) {
			t.Errorf("%d nodes were taken for %.0f", size, got)
		}
	}
}

func TestLosingALandmarkMovesOnlyItsOwnRecords(t *testing.T) {
	all := &Directory{landmarks: randomLandmarks(rand.New(rand.NewPCG(1, 1)), 50)}
	fewer, moved := &Directory{landmarks: all.landmarks[1:]}, 0
	for id := range wire.ID(5000) {
		kept := slices.DeleteFunc(all.homesOf(id), func(home wire.ID) bool { return home == all.landmarks[0] })
		if moved += allHomes - len(kept); !slices.Equal(kept, fewer.homesOf(id)[:len(kept)]) {
			t.Fatalf("the homes of %d changed for no reason", id)
		}
	}
	if moved < 5000*allHomes/50*23/30 || moved > 5000*allHomes/50*37/30 {
		t.Errorf("one landmark in 50 held %d of %d records", moved, 5000*allHomes)
	}
}

func FuzzReceive(f *testing.F) {
	clinic := testSelf(1, "clinic")
	genuine := recordOf(clinic, clinic.Keys, 1)
	for v := range verbs {
		f.Add(message{verb: v, subject: clinic.Certificate.Name.ID(), version: 1, anchors: relay.Anchors{5}, record: genuine}.encode())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var found []Record
		d := testHome(&found)
		d.Receive(0, &relay.Packet{From: 2, To: relay.Address{ID: 7}, Payload: payload})
		for _, kept := range d.shelf.records {
			record, _ := parseRecord(kept)
			found = append(found, record)
		}
		for _, record := range found {
			if want, _ := parseRecord(genuine); record != want {
				t.Fatalf("a made-up record passed: %+v", record)
			}
		}
	})
}

func TestAHomeTellsThoseWhoAskedInVainOnce(t *testing.T) {
	clinic := testSelf(1, "clinic")
	id := clinic.Certificate.Name.ID()
	d := testHome(new([]Record))
	for from := range wire.ID(mostAskers + 10) {
		d.Receive(0, &relay.Packet{From: 2 * from, Payload: message{verb: verbLookUp, subject: id, version: wantsNews}.encode()})
	}
	if len(d.shelf.askers) != mostAskers {
		t.Fatalf("%d askers are remembered", len(d.shelf.askers))
	}
	d.Receive(0, &relay.Packet{Payload: message{verb: verbRegister, record: recordOf(clinic, clinic.Keys, 1)}.encode()})
	if len(d.shelf.askers) != 0 {
		t.Fatalf("%d askers would be told again", len(d.shelf.askers))
	}
}
