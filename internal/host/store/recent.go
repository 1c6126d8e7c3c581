package store

// recentBytes is enough for the batches of several seconds on a node that is not busy. A busy one's writes are large,
// and so stay in the page cache.
const recentBytes = 16 << 10

// recent holds the last records of the own log, which the node reads back at once, and which a write of single sectors
// leaves in no cache.
type recent struct {
	next    uint64
	records [][]byte
	bytes   int
}

// add takes records that end before next.
func (r *recent) add(next uint64, records [][]byte) {
	if r.next+uint64(len(records)) != next {
		*r = recent{}
	}
	r.next, r.records = next, append(r.records, records...)
	for _, record := range records {
		r.bytes += len(record)
	}
	for r.bytes > recentBytes {
		r.bytes, r.records[0], r.records = r.bytes-len(r.records[0]), nil, r.records[1:]
	}
}

// read is for a record that the log has.
func (r *recent) read(index uint64) []byte {
	if back := r.next - index; index < r.next && back <= uint64(len(r.records)) {
		return r.records[len(r.records)-int(back)]
	}
	return nil
}
