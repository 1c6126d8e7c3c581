package local

import (
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The first byte of each record of the node's own disk.
const (
	stateOnDisk    = 'S'
	oldStateOnDisk = 's' // only read
	writtenOnDisk  = 'w' // a batch that was written on this disk
	fetchedOnDisk  = 'f' // a batch that came back from a friend
	lateOnDisk     = 'r' // a batch that could be read again after it was taken for lost
	salvagedOnDisk = 'v' // the spare records of a batch that was dropped
)

func encodeOnDisk(kind byte, run mark.Run, body []byte) []byte {
	return append(run.Append(append(make([]byte, 0, 32+len(body)), kind), mark.Mark{}), body...)
}

// ParseOnDisk decodes the record of a batch, or of its salvage.
func ParseOnDisk(record []byte) (run mark.Run, body []byte, err error) {
	r := wire.NewReader(record)
	if kind := r.Byte(); kind != writtenOnDisk && kind != fetchedOnDisk && kind != lateOnDisk && kind != salvagedOnDisk {
		r.Fail()
	}
	return mark.ReadRun(r, mark.Mark{}), r.Rest(), r.Err()
}

// Body returns nil only if the store has broken, and its driver is about to start the node again.
func (d *Disk) Body(b *batch.Batch) []byte {
	if b.Body != nil {
		return b.Body
	}
	if d.lastRead != b {
		_, d.lastBody, _ = ParseOnDisk(d.host.Read(disk.Own, b.Index))
		d.lastRead = b
	}
	return d.lastBody
}
