package post

import (
	"testing"
	"time"
)

func TestTheWaitForACallBeginsWhenANameIsSeenToBeBack(t *testing.T) {
	var all suspects
	n := all.tried(0, 2)
	n.look(0, true)
	all.tried(29*time.Second, 2).look(29*time.Second, false)
	all.tried(40*time.Second, 2).look(40*time.Second, false)
	if want := 29*time.Second + callAfter; n.callAt() != want {
		t.Fatalf("it is called for at %v, and not at %v", n.callAt(), want)
	}
}
