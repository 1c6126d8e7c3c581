package feed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// Names are keyed hashes of the ids of some items that a reader has had, the oldest first. They follow its cursor.
// A position means nothing once every record of its term is lost, but a name needs no log.
type Names []byte

const (
	// MostNames is how many a cursor holds. The oldest give way.
	MostNames = 32
	nameSize  = 6
	namesMark = "~"
)

// ParseNames takes a client's whole cursor.
func ParseNames(cursor string) (Names, error) {
	_, text, _ := strings.Cut(cursor, namesMark)
	text, _, _ = strings.Cut(text, namesMark)
	n, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(n)%nameSize != 0 || len(n) > MostNames*nameSize {
		return nil, mail.ErrBadCursor
	}
	return n, nil
}

// Suffix is what follows [Cursor.Format] in a cursor of that tray.
func (n Names) Suffix(tray mail.Tray) string {
	return namesMark + base64.RawURLEncoding.EncodeToString(n) + trayMark(tray)
}

// trayMark has enough of a person's random tray to show a mistake.
func trayMark(tray mail.Tray) string { return namesMark + strconv.FormatUint(uint64(uint32(tray)), 36) }

// OfAnotherTray reports whether a client's whole cursor is. It has then passed mail that it never listed.
// Those of 9ca07a8 do not say.
func OfAnotherTray(cursor string, tray mail.Tray) bool {
	return strings.Count(cursor, namesMark) > 1 && !strings.HasSuffix(cursor, trayMark(tray))
}

// A Name stands for one id.
type Name [nameSize]byte

// NameOf is the same in every term of a node's log.
func NameOf(log *maillog.Log, id string) Name {
	return Name(binary.BigEndian.AppendUint64(nil, log.MAC('n', []byte(id))))
}

// Has reports whether a name has been added, and has not given way.
func (n Names) Has(name Name) bool {
	for had := range slices.Chunk(n, nameSize) {
		if Name(had) == name {
			return true
		}
	}
	return false
}

// Full reports whether Add would drop the oldest.
func (n Names) Full() bool { return len(n) == MostNames*nameSize }

// Add says that the reader has had an item.
func (n *Names) Add(name Name) {
	if n.Full() {
		*n = (*n)[nameSize:]
	}
	*n = append(*n, name[:]...)
}

// Join adds those of a later cursor.
func (n *Names) Join(later Names) {
	for name := range slices.Chunk(later, nameSize) {
		if !n.Has(Name(name)) {
			n.Add(Name(name))
		}
	}
}
