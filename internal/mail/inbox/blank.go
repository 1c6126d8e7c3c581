package inbox

import "harborline.example/voltmesh/internal/mail/maillog"

// Blank implements [maillog.Blanker]. A freed entry becomes its verdict, as in a trim.
func (in *Inbox) Blank(r maillog.Record) (maillog.Text, []byte) {
	if r.Data[0] != kindEntry {
		return maillog.NoText, nil
	}
	if v := in.byKey[in.log.Key(r.Mark)]; v != nil && v.unread {
		return maillog.LiveText, nil
	}
	c, err := parseRecord(r.Data)
	if err != nil || r.Unsafe && c.from != in.Name { // nobody has read that one, and a later catch-up may count it
		return maillog.NoText, nil
	}
	c.entry = nil
	return maillog.DeadText, c.encode()
}
