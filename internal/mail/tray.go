package mail

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Tray is whose mail something is: the node's own, or one person's. A letter is put in its tray when it is taken or
// accepted, and never moves. A name can be given to a new person, but a tray cannot.
type Tray uint64

const (
	// OwnTray has the node's own mail.
	OwnTray Tray = iota
	// MarkedTray is the part of that which answers a message. Up to v0.6, mail for a person whom the node did not have went there too.
	MarkedTray
	// PorterTray has what porters write to each other. It is kept apart and limited as a person's is.
	PorterTray
	// MaxTray is the highest of a person.
	MaxTray Tray = 1<<40 - 1
	// DormantTray stands for anybody whom a node has not been given since its loss, while it is half open or its keys are new. It takes no mail.
	DormantTray = MaxTray + 1
	// OnLoan is added to a tray that a half-open node has given to a name. The name may turn out to have another.
	OnLoan = 2 * DormantTray

	// MaxPeople is how many a node can have.
	MaxPeople = 1000
)

// Porter is the person as whom a node itself writes to another, and whose name nobody else can have.
const Porter = "-"

// Personal reports whether it is a person's.
func (t Tray) Personal() bool { return t > MarkedTray }

// Has reports whether it shows what was put in that tray.
func (t Tray) Has(put Tray) bool { return t == put || t == OwnTray && put == MarkedTray }

// StandInName is listed for a tray that has mail, and whose person the node has lost.
func (t Tray) StandInName() string { return fmt.Sprintf("lost-%x", uint64(t)) }

// A Person has mail of her own at a node.
type Person struct {
	Name      string
	Tray      Tray
	Successor bool // another had the name before
}

// Errors about people.
var (
	ErrNoSuchPerson = errors.New("this node has no such person")
	// ErrNoSuchAddressee refuses a letter for a person at this very node. ErrNoSuchPerson is about the one who calls.
	ErrNoSuchAddressee = BadOffer("this node has no person of that name")
	ErrNotAdded        = errors.New("the person cannot be added")
)

// TrayStatus is the part of a [Status] that is one person's.
type TrayStatus struct {
	Unread, Pending, Unconfirmed int
	InboxUsed                    float64 // of her share
	Oldest                       time.Duration
	OldestIs                     wire.Accuracy
}
