package scenario

import (
	"crypto/sha256"
	"encoding/binary"
)

// Fingerprint identifies what a history's indices refer to: the names, the ends of the links and the traffic.
// It leaves out the faults, so that an outage that was not planned can be listed after the run.
func (s *Scenario) Fingerprint() uint64 {
	hash := sha256.New()
	var record []byte
	write := func(text string, numbers ...int64) {
		record = append(record[:0], text...)
		for _, n := range numbers {
			record = binary.AppendVarint(record, n)
		}
		hash.Write(record)
	}
	write("", int64(len(s.Nodes)), int64(len(s.Links)))
	for _, n := range s.Nodes {
		write(n.Name, 0)
	}
	for _, l := range s.Links {
		write("", int64(l.A), int64(l.B))
	}
	for _, r := range s.Traffic {
		write("", r.At.Microseconds(), int64(r.From), int64(r.To), int64(r.Bytes), r.Deadline.Microseconds())
		if r.Urgent {
			write("urgent")
		}
	}
	return binary.LittleEndian.Uint64(hash.Sum(nil))
}
