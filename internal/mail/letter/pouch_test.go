package letter

import (
	"bytes"
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// largestPouch has marks that are as long as any, and near no other.
func largestPouch(letters, size int) Pouch {
	boot := uint32(0)
	far := func() mark.Ticket {
		boot++
		return mark.Ticket{Mark: mark.Mark{Term: 1<<62 - 1, Place: mark.MaxPlace - 1, Boot: boot}, MAC: boot}
	}
	p := Pouch{Era: 1<<62 - 1, Oldest: far().Mark, Heard: far(), Blind: 1<<62 - 1, TimeOfDay: 3000 * mail.MaxDeadline}
	for range letters {
		p.Others = append(p.Others, far().Mark)
		p.Letters = append(p.Letters, Enclosed{Era: p.Era, Item: Item{
			Number: far(), Tag: Tag{1}, Refusal: far(), Receipt: far(), Orphan: Orphan{Since: far().Mark}, Urgent: true,
			Age: mail.MaxDeadline, Left: mail.MaxDeadline, Size: size, Trailer: size / 2, Piece: bytes.Repeat([]byte{7}, size),
		}})
	}
	return p
}

func TestTheLargestPouchFitsAndIsReadAsItWasWritten(t *testing.T) {
	p := largestPouch(PouchLetters, PouchBytes/PouchLetters)
	data := p.Append(nil)
	if got, err := ParsePouch(append(data, "of a later version"...)); err != nil || !reflect.DeepEqual(got, p) || len(data) > MaxPouch {
		t.Errorf("%d bytes of %d, error %v", len(data), MaxPouch, err)
	}
}

func FuzzParsePouch(f *testing.F) {
	p := largestPouch(2, 10)
	f.Add(p.Append(nil))
	p.Letters[0].Ask, p.Letters[0].Fingerprint = Cancel, Fingerprint{3}
	f.Add(p.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := ParsePouch(data)
		if err != nil {
			return
		}
		for _, e := range p.Letters {
			if e.Size != len(e.Piece) || e.Trailer > e.Size || e.Size-e.Trailer > mail.MaxBody {
				t.Fatalf("it takes %+v", e)
			}
		}
		if again, err := ParsePouch(p.Append(nil)); err != nil || !reflect.DeepEqual(again, p) {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
	})
}
