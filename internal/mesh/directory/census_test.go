package directory

import (
	"testing"
	"time"
)

// A shelf is a cache that outlasts its node's restarts.
type shelf map[string][]byte

func (s shelf) Load(name string) []byte       { return s[name] }
func (s shelf) Save(name string, data []byte) { s[name] = data }

// day starts a node that reaches so many for a day and a bit, and reports whether it then says that it is cut off.
func (s shelf) day(reached int) bool {
	d := newDesk()
	d.cache = s
	d.resumeCensus(0)
	for now := time.Second; now < 25*time.Hour; now += censusGap {
		d.census.recall(now)
		d.noteReach(now, reached)
	}
	return d.Reach().CutOff()
}

func TestANetworkThatStaysSmallHasShrunkThoughItsNodeRestarts(t *testing.T) {
	s := shelf{}
	for range 2 { // a repair in between begins the count afresh
		s.day(100)
		for day := 1; day < 30; day++ {
			if !s.day(40) {
				t.Fatal("the warning ended on day", day)
			}
		}
	}
	if last := s.day(40); last || s.day(40) || !s.day(10) {
		t.Error("40 has not become the usual size")
	}
}
