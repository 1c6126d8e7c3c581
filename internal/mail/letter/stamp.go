package letter

import "time"

// ofAnotherBoot is a reading that no clock reaches, and no time of day either.
const ofAnotherBoot = timesOfDay / 2

// TieTo makes LeftAt good only for the boot whose clock it goes by, as two boots' clocks can be close by chance.
// It adds that boot's 64 random bits, which came with the reading in the datagram's header.
func (q *Request) TieTo(boot uint64) {
	if q.LeftAt != 0 && !q.Unasked() {
		q.Stamp = boot + uint64(q.LeftAt.Milliseconds())
	}
}

// Untie undoes TieTo. In any other boot, LeftAt comes out years from the clock.
func (q *Request) Untie(boot uint64) {
	if q.Stamp != 0 {
		q.LeftAt = time.Duration(min(q.Stamp-boot, uint64(ofAnotherBoot.Milliseconds()))) * time.Millisecond
	}
}
