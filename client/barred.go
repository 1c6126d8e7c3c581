package client

// These bar a name: the node sends nothing there until the network's authority gives it to new keys. Mail waits for that.
const (
	Revoked  Obstacle = "revoked"  // no keys have the name
	Conflict Obstacle = "conflict" // two nodes have it, and this one has been in touch with neither
)
