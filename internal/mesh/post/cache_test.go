package post

import (
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

func (d *desk) restartedWith(cache disk.Cache) *desk {
	again := newDesk(1, d.self.Certificate.Name)
	again.cache = cache
	again.loadPeers()
	return again
}

func TestCorrespondentsOutlastARestart(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	address := relay.Address{ID: home.id, Anchors: relay.Anchors{7}}
	clinic.Found(0, directory.Finding{Address: address, Record: directory.Record{Certificate: home.self.Certificate, Era: 5}})
	clinic.Found(0, directory.Finding{Address: relay.Address{ID: home.id}, Record: directory.Record{Certificate: home.self.Certificate, Era: 4}})
	clinic.Advance(clinic.Due())
	clinic = clinic.restartedWith(clinic.cache)
	if era, ok := clinic.Locate(0, "home"); era != 5 || ok {
		t.Errorf("with no route, the era is %d and found is %t", era, ok)
	}
	clinic.relay.Fields.Hold(0, 7, field.Top)
	if got, ok := clinic.Address(0, "home"); !ok || got != address {
		t.Errorf("the address is %v", got)
	}
	if clinic.take(home.seal(clinic, "hello", false)); len(clinic.got) != 1 {
		t.Error("a datagram with no certificate stayed shut")
	}
}

func TestAMadeUpSenderCostsOneQuestionAndNoLookUp(t *testing.T) {
	const senders = 5000
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	p := home.seal(clinic, "hello", false)
	due := clinic.Directory.Due()
	for from := range wire.ID(senders) {
		clinic.take(&relay.Packet{From: 2 * from, Payload: p.Payload})
		if held := clinic.relay.Held(); held > int(from)+1 {
			t.Fatalf("%d datagrams caused %d packets", from+1, held)
		}
	}
	if clinic.Directory.Due() != due || clinic.peers.len() > 0 {
		t.Error("there is more to do")
	}
}

func FuzzCache(f *testing.F) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	clinic.seal(home, "hello", true)
	clinic.savePeers()
	f.Add(clinic.cache.Load(peersFile))
	f.Fuzz(func(t *testing.T, file []byte) {
		again := clinic.restartedWith(disk.MemoryCache{peersFile: file})
		again.Found(0, directory.Finding{Address: relay.Address{ID: home.id}, Record: directory.Record{Certificate: home.self.Certificate}})
		if again.take(newDesk(1, "home").seal(clinic, "hello", false)); len(again.got) != 1 || again.got[0].From != identity.Name("home") {
			t.Fatalf("got %+v", again.got)
		}
	})
}

func TestAnIntroductionTakesThePlaceOfTheCertificate(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	home.Found(0, directory.Finding{Address: relay.Address{ID: clinic.id}, Record: directory.Record{Certificate: clinic.self.Certificate}, Introduced: true})
	if h, _, _ := readHeader(home.Service.seal(home.readyPeer(clinic.id), Body, nil).Payload); h.certificate != nil {
		t.Error("the first datagram has one")
	}
}

func (d *desk) readyPeer(id wire.ID) *peer {
	p := d.known(id)
	d.ready(p)
	return p
}
