// Package endurance holds only tests and benchmarks: of mail on a disk that is full, and of mail over years.
//
// They join a few mailboxes directly, with no mesh and in virtual time, so a year takes minutes. Unlike the simulator's,
// a box can have the real store.
package endurance
