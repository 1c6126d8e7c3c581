package maillog

import "harborline.example/voltmesh/internal/mail/maillog/batch"

// A batch that friends get only in part can have no patches, so a body in it would cross their links again.

func (l *Log) fillsWithBodies() bool {
	if b := l.disk.Filling; b != nil {
		for record := range b.Records(b.Body) {
			if record.Data[0] == batch.LetterKind || record.Data[0] == batch.EntryKind {
				return true
			}
		}
	}
	return false
}

// Rides reports whether a local record would now add no batch, and hasten no commit.
func (l *Log) Rides() bool {
	return l.disk.Filling != nil && l.disk.FillUntil == 0 && !l.fillsWithBodies()
}

// PartFromBodies comes before a local record.
func (l *Log) PartFromBodies() {
	if l.fillsWithBodies() {
		l.disk.Filling = nil
	}
}
