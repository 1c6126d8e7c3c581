package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// noAuthor has no mail of its own.
type noAuthor struct{}

func (noAuthor) Open(time.Duration)                                 {}
func (noAuthor) Advance(time.Duration) time.Duration                { return wire.Never }
func (noAuthor) Deadline() time.Duration                            { return wire.Never }
func (noAuthor) Shared(BodyID) (Shared, bool)                       { return Shared{}, false }
func (noAuthor) Storing(identity.Name) bool                         { return false }
func (noAuthor) WriteOwed(time.Duration, identity.Name, bool) error { return nil }
func (noAuthor) MayHaveLost(identity.Name, letter.Key) (Owed, bool) { return Owed{}, false }
func (noAuthor) Since(identity.Name, letter.Key) mark.Mark          { return none }
func (noAuthor) Settled(*Letter)                                    {}
func (noAuthor) WriteLost(time.Duration, letter.Key) error          { return nil }
