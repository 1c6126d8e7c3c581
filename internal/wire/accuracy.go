package wire

import "time"

// An Accuracy says how far an age can be believed. A sum of times has the highest accuracy of its parts.
type Accuracy byte

// The accuracies, from the best.
const (
	Exact     Accuracy = iota // monotonic clocks have timed all of it
	AtLeast                   // some time may be missing
	Estimated                 // it may be wrong either way, as it rests on a date or on a guess
)

// AgeSlack is the error that one way or one node's restarts may add to an age that counts as Exact.
const AgeSlack = time.Second

// AccuracyOf rates a time that is known to lie between two bounds.
func AccuracyOf(given, least, most, slack time.Duration) Accuracy {
	switch {
	case given > least+slack:
		return Estimated
	case given < most-slack:
		return AtLeast
	}
	return Exact
}

// String is the word that clients get, which is empty for Exact.
func (a Accuracy) String() string { return [...]string{"", "at_least", "estimated"}[min(a, Estimated)] }
