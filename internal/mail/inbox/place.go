package inbox

import (
	"crypto/sha256"
	"encoding/binary"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// placeInRun makes a run of what one boot put in one series. A part of that which turned up late is a run of its own,
// and so is a part that was adopted.
func (in *Inbox) placeInRun(series int, key mark.Mark) mail.Place {
	m := maillog.MarkOf(key)
	if in.entries[series].Relisted[key] {
		series += len(in.entries)
	}
	keptIn, _ := in.log.Past.Late(m)
	run := binary.BigEndian.AppendUint32(make([]byte, 0, 32), m.Boot)
	sum := sha256.Sum256(keptIn.Append(m.Term.Append(append(run, byte(series)))))
	return mail.Place{Run: binary.BigEndian.Uint64(sum[:]) | 1, Number: m.Place}
}
