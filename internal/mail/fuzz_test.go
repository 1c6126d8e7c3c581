package mail

import (
	"encoding/base64"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// session runs a short exchange with a restart, and returns its datagrams and the disk of a node in mid-flight.
func session(t testing.TB) (w *world, datagrams []post.Datagram) {
	w = newWorld(t, 1, 3, line(3)...)
	w.filter = func(from, to *station, d *post.Datagram) bool {
		if from.index == 0 {
			datagrams = append(datagrams, *d)
		}
		return to.index != 2
	}
	a, b := w.nodes[0], w.nodes[1]
	b.hoarding = true
	a.mail(b, "hello", time.Hour)
	b.offer(a, Offer{Body: make([]byte, 1000), IdempotencyKey: "key"})
	b.mail(w.nodes[2], "stuck", time.Second)
	w.run(2 * time.Second)
	a.restart(time.Second, a.wipe)
	w.run(time.Second)
	b.mail(a, "in flight", time.Hour)
	w.run(30 * ms)
	return w, datagrams
}

// FuzzReceive gives a working box any datagram from a friend. It must go on serving everyone else.
func FuzzReceive(f *testing.F) {
	_, datagrams := session(f)
	for _, d := range datagrams {
		f.Add(uint8(d.Class), d.Payload)
	}
	f.Fuzz(func(t *testing.T, class uint8, payload []byte) {
		w, _ := session(t)
		b := w.nodes[1]
		w.filter = nil
		b.do(func() {
			b.box.Receive(w.now, post.Datagram{From: "n0", Class: post.Class(class % 4), Payload: payload})
		})
		m := w.nodes[2].mail(b, "still there?", time.Hour)
		w.run(30 * time.Second)
		m.expect("delivered", 1)
	})
}

// FuzzStoredValues feeds every decoder of stored values. What one accepts must survive being written again.
func FuzzStoredValues(f *testing.F) {
	w, _ := session(f)
	for _, value := range w.nodes[1].Scan("", "") {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, decodeLineage, func(v lineage) []byte { return v.encode() })
		roundTrip(t, b, decodeSource, func(v source) []byte { return v.encode() })
		roundTrip(t, b, decodeBootFact, bootFact.encode)
		roundTrip(t, b, decodeClosed, closed.encode)
		roundTrip(t, b, decodeNote, note.encode)
		roundTrip(t, b, decodeEvent, event.encode)
		roundTrip(t, b, decodeResult, result.encode)
		roundTrip(t, b, decodeEntry, entry.encode)
		roundTrip(t, b, func(b []byte) (mark, error) { return decodeAcked(bootID(1).key(ackedKeys), b), nil },
			func(m mark) []byte { return appendSpans(nil, m.passed) })
		roundTrip(t, b, whole(readAccount), func(a account) []byte { return a.append(nil) })
		roundTrip(t, b, whole(readToldResults), func(list toldResults) []byte { return list.append(nil) })
		if l, body, err := decodeLetter(position{}, b); err == nil && l.size != len(body) {
			t.Error("a letter's size is wrong")
		}
	})
}

// whole makes a decoder of what reads a part of a cursor.
func whole[T any](read func(*wire.Reader) T) func([]byte) (T, error) {
	return func(b []byte) (T, error) {
		r := wire.NewReader(b)
		return read(r), r.Close()
	}
}

func FuzzPackets(f *testing.F) {
	_, datagrams := session(f)
	for _, d := range datagrams {
		f.Add(d.Payload)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, decodeRequest, func(q request) []byte { return q.encode() })
		roundTrip(t, b, decodeLanding, landing.encode)
		roundTrip(t, b, decodeCheck, check.encode)
		roundTrip(t, b, decodeReceipt, func(c receipt) []byte { return c.encode() })
	})
}

func FuzzCursorsAndIDs(f *testing.F) {
	w, _ := session(f)
	b := w.nodes[1]
	f.Add(b.inboxCursor)
	f.Add(messageID(b.name, position{b.box.self.boot, 1}, tag{}))
	f.Fuzz(func(t *testing.T, text string) {
		if _, next, err := b.box.Inbox(text, 10); err == nil && next == "" {
			t.Error("no cursor to go on from")
		}
		if o, err := b.box.Sent(text); err == nil && o.ID != text {
			t.Errorf("asked about %q, and was told about %q", text, o.ID)
		}
	})
}

// FuzzSignedCursors gets past the MAC.
func FuzzSignedCursors(f *testing.F) {
	w, _ := session(f)
	b := w.nodes[1]
	for i, text := range []string{b.inboxCursor, b.outcomeCursor} {
		raw, _ := base64.RawURLEncoding.DecodeString(text)
		f.Add(i == 0, raw[cursorTagSize:])
	}
	f.Fuzz(func(t *testing.T, inbox bool, body []byte) {
		prefix, read := eventKeys, func(text string) (next string, err error) { _, next, err = b.box.Outcomes(text, 10); return }
		if inbox {
			prefix, read = inboxKeys, func(text string) (next string, err error) { _, next, err = b.box.Inbox(text, 10); return }
		}
		if next, err := read(base64.RawURLEncoding.EncodeToString(append(b.box.cursorTag(prefix, body), body...))); err == nil && next == "" {
			t.Error("no cursor to go on from")
		}
	})
}

func roundTrip[T any](t *testing.T, b []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if v, err := decode(b); err == nil {
		if again, err := decode(encode(v)); err != nil || !reflect.DeepEqual(v, again) {
			t.Errorf("%+v is read back as %+v, %v", v, again, err)
		}
	}
}

func TestTheLargestPacketsFit(t *testing.T) {
	var gaps []span
	for i := range uint64(maxGaps) {
		gaps = append(gaps, span{(2*i + 1) << 32, (2*i + 2) << 32})
	}
	q := request{stream: 1, replaces: 2, settled: maxNumber, overruleFrom: maxNumber, piece: &piece{
		maxNumber, maxNumber, maxNumber, MaxBody, maxPieces, make([]byte, pieceSize),
	}}
	c := receipt{current: 1, era: 1, uptime: 1 << 62, firstUnread: maxNumber, lookback: always, progress: progress{maxNumber, maxNumber, gaps}, held: maxNumber, partial: maxNumber}
	full := check{letters: slices.Repeat([]checked{{id: position{1, maxNumber}, tag: tag{1}}}, maxChecked)}
	if size := max(len(q.encode()), len(c.encode()), len(full.encode())); size > post.MaxPayload {
		t.Errorf("%d bytes", size)
	}
}
