package mailbox

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A catch-up ignores an entry that lies past a hole, so its letter is taken again or refused. Then every record of that
// catch-up is lost, while both verdicts are left.
func TestAnEntryThatALostCatchUpIgnoredStaysUnlisted(t *testing.T) {
	for second, want := range map[letter.Ask]string{letter.Take: "first,second,", letter.Cancel: "first,"} {
		r := newRig(t)
		send := func(ask letter.Ask, n uint64, body string) {
			item := letter.Item{Ask: ask, Number: number(n), Size: len(body), Piece: []byte(body)}
			if n > 1 {
				item.Previous = number(n - 1).Mark
			}
			r.own.give(post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{item}})})
			r.run(time.Second)
		}
		r.cut = true
		send(letter.Take, 1, "first")
		send(letter.Take, 2, "second")
		r.own.Damage(func(log string, i uint64) bool { return bytes.Contains(r.own.Read(log, i), []byte("first")) })
		old := r.own.Clone()

		r.cut, r.carried = false, len(r.sent)
		r.own.boot(r.own.Memory, disk.Origin{Suspect: "damaged"})
		r.run(10 * time.Second)
		send(letter.Take, 1, "first")
		send(second, 2, "second")

		const label = 0xff // the first byte of the friend's record of a term
		r.pal.Damage(func(log string, i uint64) bool { return log == "own" && r.pal.Read(log, i)[0] == label })
		r.pal.boot(r.pal.Memory, disk.Origin{})
		r.own.boot(old, disk.Origin{Suspect: "a copy"})
		for range 2 {
			r.run(time.Minute)
			list, _, err := r.own.box.Inbox(r.now, "", 10)
			got := ""
			for _, m := range list {
				got += string(m.Body) + ","
			}
			if err != nil || got != want {
				t.Errorf("the inbox has %q, %v; want %q", got, err, want)
			}
			r.own.boot(r.own.Memory, disk.Origin{})
		}
	}
}
