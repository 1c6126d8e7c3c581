package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
)

// Proof is [keeper.Keeper.Proof].
func (b *Box) Proof(owner identity.Name) []byte { return b.keeper.Proof(owner) }

// Called takes the Proof of a member that is not among the friends.
func (b *Box) Called(now time.Duration, name identity.Name, proof []byte) {
	if held, err := keeper.ParseProof(proof); err == nil {
		b.wake()
		b.log.Guard.Called(now, name, held)
		b.follow(now)
	}
}

// Asks reports whether a catch-up has a use for that name.
func (b *Box) Asks(name identity.Name) bool { return b.log.Guard.Asks(name) }

// Behind reports whether the log is half open, or closed for more than an ordinary start.
func (b *Box) Behind() bool { return b.log.HalfOpen() || !b.log.Open() && !b.log.Guard.Starting() }
