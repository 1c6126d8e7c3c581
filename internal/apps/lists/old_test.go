package lists

import (
	"encoding/json"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func FuzzParseOld(f *testing.F) {
	a := New(mail.Offer{IdempotencyKey: "k"}, []identity.Name{"b"})
	text, _ := json.Marshal(map[string]any{"id": a.ID, "key": a.Key, "at": a.At, "until": a.At.Add(time.Hour), "recipients": []map[string]string{{"to": "b"}}})
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if old, err := parseOld(text, a.At); err == nil && (len(old.Names) != 1 || old.Names[0] != "b" || old.Key != a.Key) {
			t.Errorf("it took %+v", old)
		}
	})
}
