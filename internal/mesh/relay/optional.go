package relay

import "time"

// A long body takes longer over slow links than the question and answer that it must wait for, so it goes ahead as a draft.
// Drafts ask for no room, and a crowd's first ones all meet at one thin link. So they are dropped once that has this much to do.
const optionalWait = 100 * time.Millisecond

func (r *Relay) shedsOptional(slot int, p *Packet) bool {
	return p.Optional && p.Kind == Body && r.wait(slot) > optionalWait
}
