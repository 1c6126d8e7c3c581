package copies

import (
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// ListADeparture has the friends store a list as v0.4 made it while its disk took no writes.
func (c *Copier) ListADeparture() {
	var plain []byte
	for _, name := range c.friends.names {
		plain = wire.AppendBytes(plain, name)
	}
	plain = c.row.Head.Append(mark.Term(0).Append(wire.AppendBytes(append(plain, 0, 0), "clinic")), mark.Mark{})
	c.roster.list, c.friends.dirty = string(c.friends.secrets.seal('f', plain)), true
}

// Answered is the mark up to which an earlier boot has Confirmed the log.
func (c *Copier) Answered() mark.Mark { return c.answered }
