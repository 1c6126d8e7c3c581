package letter

import (
	"encoding/binary"
	"fmt"
)

// A letter that is imported into the log with no key gets a tag that spells the id that it had. So it keeps that id,
// and a destination knows it again if its sender has to import it twice. Such a tag ends in these bytes. An ordinary
// one that happens to do so is only printed differently.
const spelled = "\xf1\x7a\x9d\x01"

// SpellTag returns the tag whose id ends in those two numbers.
func SpellTag(boot uint64, n uint32) Tag {
	// The boot's random bits go first, so that the tag's Key is unique too.
	return Tag(append(binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, n), boot), spelled...))
}

// spelling is what follows the sender's name in the id, or empty if the tag spells none.
func (t Tag) spelling() string {
	if string(t[12:]) != spelled {
		return ""
	}
	return fmt.Sprintf("%016x.%d", binary.LittleEndian.Uint64(t[4:]), binary.BigEndian.Uint32(t[:]))
}

// parseSpelling leaves its caller to check the result.
func parseSpelling(text string) Tag {
	var boot uint64
	var n uint32
	fmt.Sscanf(text, "%x.%d", &boot, &n)
	return SpellTag(boot, n)
}
