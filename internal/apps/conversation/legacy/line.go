package legacy

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// A line is an entry as a file or a note has it.
type line struct {
	client.Entry
	// A message's number in its run. A received one has both from the inbox, and what one boot sent from the page is a run too.
	// Releases up to v0.4 wrote none.
	Run    uint64 `json:"run"`
	Number uint64 `json:"n"`
	Apart  bool   `json:"apart"` // from its run's span
	// Turn has the term in which the inbox took a message, plus 1, and its place there. A sent one has that of the last
	// received before it. Releases up to v0.5 wrote none, and v0.6 gave their lines 0 and an offset.
	Turn [2]uint64 `json:"turn"`
	Tick int64     `json:"tick"` // stands for the time of a sent message, if that is not past the last one's

	Copied    string          `json:"copied"`    // how far the inbox has been copied
	ShownIDs  []string        `json:"shown_ids"` // a page has shown these earlier messages
	Shown     bool            `json:"shown"`     // or this one
	Holds     []hash          `json:"holds"`     // the received messages of a file that was written afresh
	Removed   []hash          `json:"removed"`   // those that went while the inbox may have had them past the cursor
	Spans     map[uint64]span `json:"spans"`     // how far each run's messages have been in the file
	Inherited *struct{}       `json:"inherited"` // only v0.6 wrote it
	NotedIn   uint64          `json:"noted_in"`  // the term in which a note was made; likewise

	fromNote, damaged bool
}

type hash uint64

func hashOf(with, id string) hash {
	sum := sha256.Sum256([]byte(with + " " + id))
	return hash(binary.BigEndian.Uint64(sum[:]))
}

func (l *line) isMessage() bool { return l.Kind == client.EntrySent || l.Kind == client.EntryReceived }

func (l *line) key() hash { return hashOf(l.With, l.ID) }

// erasedAs includes the body, as an id can return with another once its key is forgotten.
func (l *line) erasedAs() hash { return hashOf(l.With, string(l.Kind)+" "+l.ID+" "+string(l.Body)) }

func (l *line) tick() int64 { return cmp.Or(l.Tick, l.At.UnixMicro()) }

func lineOfMessage(m *mail.Message) *line {
	return &line{Run: m.Place.Run, Number: m.Place.Number, Entry: client.Entry{Kind: client.EntryReceived, ID: m.ID, With: mail.Address(m.FromPerson, m.From), Body: m.Body}}
}

// A line's last field is the checksum of all before it. The earliest releases wrote none.
const sumField = `,"sum":"`

// decode returns a gap for a line that is damaged.
func decode(text []byte) *line {
	var l line
	end := bytes.LastIndex(text, []byte(sumField))
	sound := end < 0 || bytes.Equal(text, fmt.Appendf(slices.Clip(text[:end]), "%s%08x\"}\n", sumField, crc32.ChecksumIEEE(text[:end])))
	if !sound || !bytes.HasSuffix(text, []byte("\n")) || json.Unmarshal(text, &l) != nil || l.Kind == "" {
		return &line{Entry: client.Entry{Kind: client.EntryGap}, damaged: true}
	}
	return &l
}

// lineOfNote takes the fields, and behind them the body as it is. Only a received message that had been shown got a note.
func lineOfNote(data []byte) *line {
	end := bytes.IndexByte(data, '\n') + 1
	l := decode(data[:end])
	l.Body, l.fromNote, l.Shown = data[end:], true, true
	return l
}
