package port

import "testing"

func TestNoPortIsGivenTwiceThoughNothingListens(t *testing.T) {
	given := map[uint16]bool{}
	for range 500 { // by chance alone, about a dozen would repeat
		port := ForTest().Port()
		if given[port] || port >= 32768 {
			t.Fatalf("got %d, after %d others", port, len(given))
		}
		given[port] = true
	}
}
