package main

import "testing"

func TestTimeLeftLosesNoHourOrDayToRounding(t *testing.T) {
	for seconds, want := range map[float64]string{
		59: "59 s", 3600: "60 min", 6*3600 - 1: "5 h 59 min", 6 * 3600: "6 h", 7*86400 - 1: "6 days 23 h", 7*86400 + 600: "7 days",
	} {
		if got := timeLeft(seconds); got != want {
			t.Errorf("%v s are %q, want %q", seconds, got, want)
		}
	}
}
