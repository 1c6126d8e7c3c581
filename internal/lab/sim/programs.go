package sim

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A Program uses a node's applications beside its client, while a scenario plays. Like the client, it outlives the node's
// process and disk. A call that a kill cuts off is never answered.
type Program interface {
	// Step is called while the node runs. It returns the pause before the next.
	Step(n *node.Node, now time.Duration) (pause time.Duration)
	// Ack takes the client's acknowledgements, since mail is now freed only when the program has it too.
	Ack(n *node.Node, now time.Duration, cursor string, done func(error))
	// Owns reports whether a letter is the program's, which the history then leaves out. The client has its outcome, or has found it listed in the inbox.
	Owns(id string, listed bool) bool
}

// A Correspondent is a Program that is shown what the client gets. It says what is its own, which the history leaves out.
type Correspondent interface {
	Read(mail.Message) (own bool)
	Told(mail.Outcome) (own bool)
}

func (p *play) startPrograms() {
	for _, s := range p.net.stations {
		if p.net.options.Programs != nil {
			s.client.program = p.net.options.Programs(s.index, func() time.Duration { return p.now(s) })
			p.stepProgram(s, 0)
		}
	}
}

func (p *play) stepProgram(s *station, after time.Duration) {
	p.whenRunning(s, after, func() {
		p.stepProgram(s, s.client.program.Step(s.process(), s.clock()))
		s.advance()
	})
}

func (c *client) ack(cursor string, done func(error)) {
	if s := c.station; c.program != nil {
		c.program.Ack(s.node, s.clock(), cursor, done)
	} else {
		s.node.Ack(s.clock(), cursor, done)
	}
}

func (c *client) ofItsProgram(id string, listed bool) bool {
	return c.program != nil && c.program.Owns(id, listed)
}

// checkInvariants follows each event.
func (s *station) checkInvariants() {
	if s.net.options.Check {
		if err := s.node.Check(); err != nil {
			panic(fmt.Sprintf("%s breaks an invariant: %v", s.name, err))
		}
	}
}
