package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A reading has the records of the batch that was last read from the disk. Callers mostly go through one in order.
type reading struct {
	of      *batch.Batch
	body    *byte
	records []batch.Record // from its second read on
	next    int
}

// Read returns a record's data. The caller must not change it.
func (l *Log) Read(home Home, m mark.Mark) []byte {
	r, body := &l.reading, l.disk.Body(home.Batch)
	switch {
	case home.Batch.Body != nil || len(body) == 0: // it may still grow
	case r.of != home.Batch || r.body != &body[0]:
		*r = reading{of: home.Batch, body: &body[0]}
	default:
		if r.records == nil {
			r.records = slices.Collect(home.Batch.Records(body))
		}
		return r.find(m)
	}
	for record := range home.Batch.Records(body) {
		if record.Mark == m {
			return record.Data
		}
	}
	return nil
}

func (r *reading) find(m mark.Mark) []byte {
	for range r.records {
		record := &r.records[r.next]
		if r.next = (r.next + 1) % len(r.records); record.Mark == m {
			return record.Data
		}
	}
	return nil
}
