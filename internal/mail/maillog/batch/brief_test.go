package batch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

var aTrim = &Batch{Run: mark.Run{Mark: mark.Mark{Term: 7 << 40, Place: 900_000, Boot: 3}}}

func carryAll(records []Record) ([]byte, Tally) {
	var c Cargo
	for _, r := range records {
		c.Add(r)
	}
	return c.Append(Header{}.Append(nil, aTrim.Mark), aTrim.Mark)
}

func expectCarried(t *testing.T, records []Record) {
	t.Helper()
	body, written := carryAll(records)
	var got []Record
	read := aTrim.Read(body, func(r Record) bool { got = append(got, r); return true })
	spell := func(records []Record) (list []string) {
		for _, r := range records {
			list = append(list, fmt.Sprint(r.Mark, r.Data))
		}
		return slices.Sorted(slices.Values(list))
	}
	if read != written || !slices.Equal(spell(got), spell(records)) {
		t.Fatalf("%v with %v were read as %v with %v", spell(records), written, spell(got), read)
	}
}

func someRecords(seed uint64) (records []Record) {
	dice := rand.New(rand.NewPCG(seed, 0))
	for n := range dice.Uint64N(1500) {
		data := Brief(nil, BriefKind, []byte("name")[dice.IntN(2):], []byte{byte(n), 7}[dice.IntN(3):])
		if dice.IntN(9) == 0 {
			data[0] = LetterKind
		}
		records = append(records, Record{Mark: mark.Mark{Place: 1 + 5*n, Boot: 1 + dice.Uint32N(2)}, Data: data})
	}
	return records
}

func TestATrimGivesBackEachRecordWithItsMark(t *testing.T) {
	for seed := range uint64(30) {
		expectCarried(t, someRecords(seed))
	}
}

func TestCarriedRecordsTakeNoMoreRoomThanNewOnes(t *testing.T) {
	for data, each := range map[string]int{"\x10a letter": 11, string(Brief(nil, BriefKind, []byte("a long head"), []byte("tail"))): 5} {
		var records []Record
		for n := range uint64(1000) {
			records = append(records, Record{Mark: mark.Mark{Term: 5 << 40, Place: 1 + n, Boot: 1}, Data: []byte(data)})
		}
		if body, _ := carryAll(records); len(body) > 1000*each+Overhead {
			t.Errorf("1,000 of %q take %d bytes", data, len(body))
		}
	}
}

func FuzzCargo(f *testing.F) {
	body, _ := carryAll(someRecords(1)[:20])
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) { expectCarried(t, slices.Collect(aTrim.Records(body))) })
}
