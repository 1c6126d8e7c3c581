package letter

import (
	"encoding/binary"
	"fmt"

	"harborline.example/voltmesh/internal/format1"
)

// A letter that was accepted under format 1 with no key gets a tag that spells its old id. So it keeps that id, and a
// destination knows it again if its sender has to convert it twice. Such a tag ends in these bytes. An ordinary one
// that happens to do so is only printed differently.
const inheritedTag = "\xf1\x7a\x9d\x01"

// TagOf returns the tag of a letter of format 1.
func TagOf(id format1.ID) Tag {
	if id.Tag != (format1.Tag{}) {
		return Tag(id.Tag)
	}
	// The boot's random bits go first, so that the tag's Key is unique too.
	return Tag(append(binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id.N)), id.Boot), inheritedTag...))
}

func (t Tag) inherited() (id format1.ID, ok bool) {
	id.N, id.Boot = uint64(binary.BigEndian.Uint32(t[:])), binary.LittleEndian.Uint64(t[4:])
	return id, string(t[12:]) == inheritedTag
}

// parseInherited reads what follows the sender's name in such an id. Its caller checks the spelling.
func parseInherited(rest string) Tag {
	var id format1.ID
	fmt.Sscanf(rest, "%x.%d", &id.Boot, &id.N)
	return TagOf(id)
}
