package copies

import (
	"math/rand/v2"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Host is the world around a Log.
type Host interface {
	disk.Disk
	// Wall is the time of day. It may be wrong by any amount, and may step.
	Wall() time.Time
	// Say gives a line for the operator's log.
	Say(text string)
}

// Config is all that a Log starts with, besides its disk.
type Config struct {
	Keys    identity.Keys
	Friends []identity.Name
	Random  identity.Seed // must be new at every boot
	Origin  disk.Origin

	Generation identity.Generation
	Notices    *identity.Notices
}

// An Owner is all that the parts have of their log.
type Owner struct {
	Host    Host
	Office  Office
	Secrets *Secrets
	Random  *rand.Rand
	Boot    uint32
	Row     *batch.Row
	Disk    *local.Disk

	Adopt   func(time.Duration, *past.Findings) // fills the row with what the disk's term keeps
	Dismiss func()                              // lets go of the log's users, as it closes
	NewMark func(now time.Duration) mark.Mark   // appends an empty record
}

// NewParts returns the parts of one log. They have no friends until [Guard.Start].
func NewParts(config Config, o Owner) (*Friends, *Copier, *Guard) {
	g := &Guard{
		host: o.Host, secrets: o.Secrets, random: o.Random, boot: o.Boot, row: o.Row, disk: o.Disk, state: &o.Disk.State,
		adopt: o.Adopt, dismiss: o.Dismiss, notices: config.Notices,
		stance: stance{life: o.Random.Uint32() | 1, origin: config.Origin}, openAt: wire.Never,
	}
	g.friends = &Friends{office: o.Office, say: o.Host.Say, secrets: o.Secrets, random: o.Random, boot: o.Boot, disk: o.Disk, listener: g, stance: &g.stance}
	g.roster = &g.friends.roster
	g.copier = &Copier{row: o.Row, roster: g.roster, term: &g.state.Term, boot: o.Boot, friends: g.friends, newMark: o.NewMark, untold: true}
	return g.friends, g.copier, g
}
