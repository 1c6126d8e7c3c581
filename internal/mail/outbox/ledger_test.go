package outbox

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func FuzzBriefFinal(f *testing.F) {
	f.Add(uint32(1000), uint32(1000), true, []byte("0123456789abcdef"))
	f.Add(uint32(70_000), uint32(3), true, []byte{})
	f.Add(uint32(5), uint32(511), false, []byte{1})
	f.Add(uint32(5), uint32(512), true, []byte{1})
	f.Fuzz(func(t *testing.T, at, place uint32, sameBoot bool, text []byte) {
		own, number := mark.Mark{Place: uint64(at), Boot: 1}, mark.Mark{Place: uint64(place), Boot: 1 + uint32(wire.Bit(!sameBoot, 2))}
		readBriefFinal(maillog.Record{Mark: own, Data: text})
		var tag letter.Tag
		copy(tag[:], text)
		to, gotTag, gotNumber, verdict, era := readBriefFinal(maillog.Record{Mark: own, Data: briefFinal(nil, own, address{to: "far"}, tag, number, shelvedInEra, mark.Term(at))})
		if to.to != "far" || gotTag != tag || gotNumber != number || verdict != shelvedInEra || era != mark.Term(at) {
			t.Fatal(number, tag, "is read as", to, gotTag, gotNumber, verdict)
		}
	})
}
