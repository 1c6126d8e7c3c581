package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Clients says what kind of program reads the nodes' mail. Every kind offers its rows in the same way.
type Clients uint8

// The kinds.
const (
	WithCursor Clients = iota // keeps its cursors through every fault, and acknowledges what it has read
	NoCursor                  // reads from the oldest message, acknowledges that page, and only then reads again
	TwoReaders                // each keeps a cursor; the second looks every SecondReaderEvery, and alone acknowledges
	NoClient                  // reads nothing until FirstLook, and is then WithCursor
	Mixed                     // the nodes have the other kinds in turn
)

const (
	// SecondReaderEvery is long enough for many faults to fall between the two readers.
	SecondReaderEvery = 2 * time.Second
	// lateClientAfter leaves the nodes more than their 30 s after the last row, and is within Overtime.
	lateClientAfter = 35 * time.Second
)

var clientNames = []string{"cursor", "no-cursor", "two-readers", "none", "mixed"}

// Of is the kind at one node.
func (c Clients) Of(node int) Clients {
	if c == Mixed {
		return Clients(node % int(Mixed))
	}
	return c
}

// FirstLook is when a NoClient starts to read.
func (s *Scenario) FirstLook() time.Duration { return s.LastRow() + lateClientAfter }

func (c Clients) String() string { return clientNames[c] }

// MarshalText gives the kind's name.
func (c Clients) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a kind's name.
func (c *Clients) UnmarshalText(text []byte) error {
	i := slices.Index(clientNames, fold(string(text)))
	if i < 0 {
		return fmt.Errorf("%.40q is not one of %s", text, strings.Join(clientNames, ", "))
	}
	*c = Clients(i)
	return nil
}
