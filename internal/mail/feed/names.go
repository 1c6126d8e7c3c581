package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// ErrLostPlace says that a reader may already have had the next item, and has not been warned. See [mail.LostPlace].
var ErrLostPlace = errors.New("the cursor cannot show its place")

// Names are keyed hashes of the ids of some items that a reader has had. They follow its cursor.
// A position means nothing once every record of its term is lost, but a name needs no log.
type Names struct {
	list []byte // the oldest first
	gaps
}

// gaps say what is known of the names that a cursor had no room for.
type gaps struct {
	overflowed   bool
	overflowedIn mark.Term // for the first time
	warnedIn     mark.Term // its reader was told that items may come again; 0 if never
}

const (
	// MostNames is how many a cursor holds. The oldest give way.
	MostNames = 32
	nameSize  = 6
	namesMark = "~"
)

// ParseNames takes a client's whole cursor: its positions, names, gaps and tray, of which only the first is always there.
func ParseNames(cursor string) (n Names, err error) {
	parts := strings.SplitN(cursor, namesMark, 4)
	if len(parts) == 1 {
		return n, nil
	}
	n.list, err = base64.RawURLEncoding.DecodeString(parts[1])
	n.overflowed = n.full() // unless it says otherwise, which those of v0.6 cannot
	if err == nil && len(parts) == 4 {
		n.gaps, err = parseGaps(parts[2])
	}
	if err != nil || len(n.list)%nameSize != 0 || len(n.list) > MostNames*nameSize {
		return Names{}, mail.ErrBadCursor
	}
	return n, nil
}

func parseGaps(text string) (gaps, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	return gaps{r.Bool(), mark.ReadTerm(r), mark.ReadTerm(r)}, errors.Join(err, r.Close())
}

// Empty reports whether a cursor says as much without them.
func (n Names) Empty() bool { return len(n.list) == 0 && n.gaps == gaps{} }

// Suffix is what follows [Cursor.Format] in a cursor of that tray.
func (n Names) Suffix(tray mail.Tray) string {
	text := namesMark + base64.RawURLEncoding.EncodeToString(n.list)
	if n.full() || n.gaps != (gaps{}) {
		text += namesMark + base64.RawURLEncoding.EncodeToString(n.warnedIn.Append(n.overflowedIn.Append(wire.AppendBool(nil, n.overflowed))))
	}
	return text + trayMark(tray)
}

// Warn takes a client's whole cursor that has met [ErrLostPlace], and returns the refusal for that client.
// The cursor in it has not moved, so its reader misses nothing.
func Warn(log *maillog.Log, cursor string, tray mail.Tray) error {
	names, err := ParseNames(cursor)
	if err != nil {
		return err
	}
	positions, _, _ := strings.Cut(cursor, namesMark)
	names.warnedIn = log.Term()
	return &mail.LostPlace{Cursor: positions + names.Suffix(tray)}
}

// Warned reports whether the reader has had that refusal since the last catch-up.
func (n Names) Warned(log *maillog.Log) bool { return n.warnedIn == log.Term() }

// Incomplete reports whether some name went unrecorded before the last catch-up.
func (n Names) Incomplete(log *maillog.Log) bool { return n.overflowed && n.overflowedIn != log.Term() }

// trayMark has enough of a person's random tray to show a mistake.
func trayMark(tray mail.Tray) string { return namesMark + strconv.FormatUint(uint64(uint32(tray)), 36) }

// OfAnotherTray reports whether a client's whole cursor is. It has then passed mail that it never listed.
// Those of v0.5 do not say.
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
func (n Names) Has(name Name) bool { return n.index(name) >= 0 }

func (n Names) index(name Name) int {
	for i := 0; i < len(n.list); i += nameSize {
		if Name(n.list[i:]) == name {
			return i
		}
	}
	return -1
}

func (n Names) full() bool { return len(n.list) == MostNames*nameSize }

// Add says that the reader has had an item.
func (n *Names) Add(log *maillog.Log, name Name) {
	if !n.AddIfRoom(log, name) {
		n.list = append(n.list[nameSize:], name[:]...)
	}
}

// AddIfRoom is like Add, but keeps the older names.
func (n *Names) AddIfRoom(log *maillog.Log, name Name) (added bool) {
	if !n.full() {
		n.list = append(n.list, name[:]...)
		return true
	}
	if !n.overflowed {
		n.overflowed, n.overflowedIn = true, log.Term()
	}
	return false
}

// Remove makes room, once a name is no longer needed.
func (n *Names) Remove(name Name) {
	if i := n.index(name); i >= 0 {
		n.list = slices.Delete(n.list, i, i+nameSize)
	}
}

// Join adds those of a later cursor. Only its warning counts, as the earlier one may be another program's.
func (n *Names) Join(log *maillog.Log, later Names) {
	if later.overflowed && !n.Incomplete(log) {
		n.overflowed, n.overflowedIn = true, later.overflowedIn
	}
	n.warnedIn = later.warnedIn
	for name := range slices.Chunk(later.list, nameSize) {
		if !n.Has(Name(name)) {
			n.Add(log, Name(name))
		}
	}
}
