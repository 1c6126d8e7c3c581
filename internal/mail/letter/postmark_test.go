package letter

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func FuzzPostmark(f *testing.F) {
	plain := TrailerOf(&mail.Fields{Person: "ana", Type: "a/b"}).WithKey(&mail.Offer{IdempotencyKey: "k"})
	marked := plain.Postmarked(time.Hour).Timed(Witnessed).Timed(Counted)
	if p, is := marked.Postmark(); !is || p != (Postmark{time.Hour, Witnessed}) || marked.Unmarked() != plain || marked.Fields().Type != "a/b" {
		f.Errorf("%q has %+v", marked, p)
	}
	f.Add(string(marked))
	f.Add(string(plain))
	f.Fuzz(func(t *testing.T, data string) {
		if p, _ := Trailer(data).Postmark(); p.Date < 0 || p.Timing > Untimed {
			t.Errorf("%+v", p)
		}
	})
}
