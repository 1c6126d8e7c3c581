package courier

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzParseMessage(f *testing.F) {
	name := identity.Name(strings.Repeat("a", identity.MaxName))
	for _, m := range []message{
		{kind: kindOffer, serial: 1, probe: 2, age: time.Hour, rest: true, label: label{slot{name, name, false, name}, mark.Mark{Term: 5, Place: 6, Boot: 7}, maxPouch, 9}},
		{kind: kindPiece, serial: 1, index: maxPieces - 1, age: shelfLife, piece: make([]byte, pieceSize)},
		{kind: kindReply, serial: 1, probe: 2, index: maxPieces, status: never, congested: true, word: word{7, true, 8}},
	} {
		data := m.encode()
		if got, err := parseMessage(data); err != nil || !reflect.DeepEqual(got, m) || !Owns(data) || len(data) > post.MaxPayload {
			f.Errorf("%+v came back from %d bytes as %+v, %v", m, len(data), got, err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := parseMessage(data); err == nil {
			if again, err := parseMessage(m.encode()); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatalf("%+v came back as %+v, %v", m, again, err)
			}
		}
	})
}

func FuzzCustody(f *testing.F) {
	some := charge{mark.Mark{Place: 1, Boot: 1}, mark.Mark{Place: 2, Boot: 1}}
	c, got := custody{holders: []holder{{"a", 1, some.most, 2, some}}, blind: 3, lost: some}, custody{}
	if got.read(wire.NewReader(c.append(nil)), true); !reflect.DeepEqual(got, c) {
		f.Errorf("%+v came back as %+v", c, got)
	}
	f.Add(c.append(nil), true)
	f.Fuzz(func(t *testing.T, data []byte, withKeys bool) {
		var c, again custody
		r := wire.NewReader(data)
		if c.read(r, withKeys); r.Err() != nil {
			return
		}
		if again.read(wire.NewReader(c.append(nil)), true); !reflect.DeepEqual(again, c) {
			t.Fatalf("%+v came back as %+v", c, again)
		}
	})
}

func FuzzReadKept(f *testing.F) {
	k := kept{job: job{label: label{slot: slot{from: "a", to: "b"}, size: 4000}, sealedAt: -time.Hour}, sheets: []mark.Mark{{Place: 1, Boot: 1}, {Place: 2, Boot: 1}}}
	if got := readKept(maillog.Record{Data: k.encode()}); !reflect.DeepEqual(*got, k) {
		f.Errorf("%+v came back as %+v", k, got)
	}
	f.Add(k.encode()[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if k := readKept(maillog.Record{Data: append([]byte{kindParcel}, data...)}); len(k.sheets)*piecesInSheet < k.pieces() || k.size > maxPouch {
			t.Fatalf("it reads %+v", k)
		}
	})
}
