package packed

// A Set holds hashes, each with a few bits beside it, in under 16 bytes each. It only grows.
type Set struct {
	rows  queue[uint64]
	index index
}

// valueBits of a hash are left out, for its value.
const valueBits = 2

func bucketOf(row uint64) uint32 { return uint32(row >> 32) }

// Len is the number of hashes.
func (s *Set) Len() int { return s.rows.len }

// Add takes a value under 4.
func (s *Set) Add(hash uint64, value int) {
	if s.index.full() {
		s.index = newIndex(s.rows.len)
		for i := range s.rows.len {
			s.index.push(bucketOf(*s.rows.at(i)))
		}
	}
	s.rows.push(hash>>valueBits<<valueBits | uint64(value))
	s.index.push(bucketOf(hash))
}

// Get returns the value that was last added with a hash.
func (s *Set) Get(hash uint64) (value int, found bool) {
	for i := s.index.last(bucketOf(hash)); i >= 0; i = s.index.before(i) {
		if row := *s.rows.at(i); row>>valueBits == hash>>valueBits {
			return int(row % (1 << valueBits)), true
		}
	}
	return 0, false
}
