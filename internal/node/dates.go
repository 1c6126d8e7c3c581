package node

import "time"

// SteadyDate is [mailbox.Box.SteadyDate].
func (n *Node) SteadyDate(now time.Duration) time.Time { return n.mail.SteadyDate(now) }

// KeepSteadyDate is [mailbox.Box.KeepSteadyDate].
func (n *Node) KeepSteadyDate(now time.Duration, keep bool) { n.mail.KeepSteadyDate(now, keep) }

// DateIsBehind is [mailbox.Box.DateIsBehind].
func (n *Node) DateIsBehind(now time.Duration) bool { return n.mail.DateIsBehind(now) }
