package node

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
)

func FuzzProbe(f *testing.F) {
	f.Add(probe{sentAt: 5, hops: 2, anchors: relay.Anchors{3}, path: []identity.Name{"a", "clinic-17"}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if p, err := parseProbe(payload); err == nil {
			if again, err := parseProbe(p.encode()); err != nil || !reflect.DeepEqual(p, again) {
				t.Fatalf("%+v came back as %+v (%v)", p, again, err)
			}
		}
	})
}
