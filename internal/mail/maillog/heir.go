package maillog

import "time"

// AppendHeir is Append for a record that takes the place of others, whose end follows in the same event. It has that end's
// room at the friends, or one that is full would take the end alone.
func (l *Log) AppendHeir(now time.Duration, data []byte) Record {
	defer l.Need()
	return l.append(now, data, l.Copier.Tight())
}
