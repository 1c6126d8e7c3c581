package bulletin

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// A sender confirms a change only once some disk has it. If its own is slow or has failed, it asks its friends to say when they
// have saved the same bulletins. Earlier releases skip the question.

// keeping is what a node knows of the disks that have one sender's bulletins.
type keeping struct {
	saved, atFriend uint64 // the sums of what this node's disk has, and of what a friend's has
	toAsk           slots
	asking, toTell  slots // have asked in this session; have yet to hear of the latest save
}

// sum is 0 for no bulletins.
func (s *sender) sum() (sum uint64) {
	for _, e := range s.entries {
		sum += hash(e.signature[:])
	}
	return sum
}

// Saving goes with a call of Save. Its result is to be called once that is on a disk.
func (b *Board) Saving() (saved func()) {
	sums := map[*sender]uint64{}
	for _, s := range b.senders {
		sums[s] = s.sum()
	}
	return func() {
		for s, sum := range sums {
			if s.saved != sum {
				s.saved, s.toTell = sum, s.asking
			}
		}
		b.wakeAll()
	}
}

// Kept reports whether this node's own bulletins are on its disk or a friend's, just as the board has them.
func (b *Board) Kept() bool {
	s := b.own()
	return s == nil || s.sum() == s.saved || s.sum() == s.atFriend
}

// AskFriendsToKeep lets Kept hear from friends.
func (b *Board) AskFriendsToKeep() {
	if s := b.own(); s != nil {
		s.toAsk = ^slots(0)
		b.wakeAll()
	}
}

func (b *Board) nextOnKeeping(slot int) []byte {
	for _, s := range b.senders {
		switch {
		case s.toTell.has(slot):
			s.toTell.set(slot, false)
			return binary.BigEndian.AppendUint64(wire.AppendID([]byte{kindSaved}, s.id), s.saved)
		case s.toAsk.has(slot) && !b.Kept():
			s.toAsk.set(slot, false)
			return wire.AppendID([]byte{kindAskSaved}, s.id)
		}
	}
	return nil
}

func (b *Board) hearAskSaved(slot int, in *wire.Reader) {
	if s := b.find(in.ID()); s != nil && in.Err() == nil {
		s.asking.set(slot, true)
		if s.toTell.set(slot, true); s.saved != s.sum() && b.Changed != nil { // it may have only read them from its file
			b.Changed()
		}
	}
}

func (b *Board) hearSaved(in *wire.Reader) {
	if s, sum := b.find(in.ID()), in.Uint64(); s != nil && in.Err() == nil && sum == s.sum() {
		s.atFriend = sum
	}
}
