package clock

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestAlarm(t *testing.T) {
	c, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	rang := make(chan time.Duration, 10)
	go c.Serve(func() { rang <- c.Now() })
	for _, ahead := range []time.Duration{20 * time.Millisecond, 0, 5 * time.Millisecond} {
		c.SetAlarm(wire.Never)
		at := c.Now() + ahead
		c.SetAlarm(at)
		early := 0
		for <-rang < at {
			early++
		}
		if early > 2 {
			t.Errorf("it rang %d times before its time", early)
		}
	}
}
