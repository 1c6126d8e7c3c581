package letter

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A letter with no key that gets a new number in the same boot gets a tag that spells the old one. So it keeps its id.
// Such a tag ends in these bytes.
const moved = "\xf1\x7a\x9d\x02"

// MovedTag returns the tag for a letter that had that number, or the zero tag if none can spell it.
// Two boots may use one term and place, so the boot is mixed in.
func MovedTag(first mark.Mark) Tag {
	if first.Place>>32 != 0 {
		return Tag{}
	}
	return Tag(append(binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(first.Place)^first.Boot), uint64(first.Term)), moved...))
}

// FirstNumber undoes MovedTag, for a letter that now has that number.
func (t Tag) FirstNumber(number mark.Mark) (first mark.Mark, ok bool) {
	first = mark.Mark{Term: mark.Term(binary.LittleEndian.Uint64(t[4:])), Place: uint64(binary.BigEndian.Uint32(t[:]) ^ number.Boot), Boot: number.Boot}
	return first, string(t[12:]) == moved && first.Term < number.Term
}
