package client

// An Accuracy says how far an age can be believed. It is empty if the age is right, to within a few seconds and 5%.
type Accuracy string

// The accuracies of an age that may be wrong.
const (
	AtLeast   Accuracy = "at_least"  // some time may be missing, as while a node was off
	Estimated Accuracy = "estimated" // it may be wrong either way, as when it rests on a node's date
)
