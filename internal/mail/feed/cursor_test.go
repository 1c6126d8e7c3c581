package feed

import (
	"encoding/base64"
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// What decodes is encoded alike, and no client can make a cursor up.
func FuzzCursor(f *testing.F) {
	at := mark.Mark{Term: 1, Place: 7, Boot: 3}
	f.Add(Cursor{trailOf(Position{In: 1, At: at, Also: at.Next()}), trailOf(Position{In: 1, At: at})}.Append(nil))
	f.Add(Cursor{trailOf(Position{In: 5, At: at}, Position{In: 1, At: at.Next()})}.Append(nil))
	halfOpen := trailOf(Position{In: 1, At: at, Scope: OwnTermButEarly}, Position{At: at})
	halfOpen.origin = origin{unchecked: true, boots: [mostBoots]uint32{3}, count: 1}
	f.Add(Cursor{halfOpen}.Append(nil))
	log := maillog.New(0, maillog.Config{Keys: identity.NewKeys(identity.Seed{})}, quietHost{&disk.Memory{}}, nil)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		c := ReadCursor(r, log)
		if again := ReadCursor(wire.NewReader(c.Append(nil)), log); r.Err() == nil && again != c {
			t.Fatal(c, again)
		}
		for _, text := range []string{string(b), base64.RawURLEncoding.EncodeToString(b), c.Format(log, Outcomes)} {
			if _, err := Parse(0, log, Inbox, text); text != "" && !errors.Is(err, mail.ErrBadCursor) {
				t.Fatalf("%q: %v", text, err)
			}
		}
	})
}

func trailOf(positions ...Position) (t Trail) {
	copy(t.list[:], positions)
	return t
}

type quietHost struct{ disk.Disk }

func (quietHost) Wall() time.Time { return time.Time{} }
func (quietHost) Say(string)      {}
