// Package couriermodel checks the rules of couriers by visiting every state of small systems.
//
// A courier is only a place where a sealed pouch or its answer lies. It may bring that at any later time, again, or
// never, which covers every crash, lost disk and old image that it can have. The ends' logs are reduced to what package
// mailmodel shows them to give, and ends that are on together talk with no delay, as that model has the late packets.
//
// It leaves out pieces, room, receipts for entries, and the verdicts that a destination forgets.
package couriermodel

// A number names a letter, and 0 none.
type number uint8

const (
	// The letter that a sender accepts on an old image has a lower number than those that it has lost.
	onImage number = 1 + iota
	firstNumber
	numbers = firstNumber + 3
)

type stage uint8

const (
	absent stage = iota
	open
	cancelled
	settled
)

type verdict uint8

const (
	undecided verdict = iota
	taken
	refused
	unknown
	withheld // it has no copy
)

// A letter is what its sender has safely stored.
type letter struct {
	stage         stage
	wish          bool // for couriers
	left, carried bool
	unsafe        bool // the note that it has left has no copy
	era           uint8
	blank         uint8 // the term of its blank receipt, plus 1
	lost          bool  // the sender is on an image from before it
}

type sender struct {
	letters [numbers]letter
	era     uint8
	heard   number
	blind   uint8
}

type destination struct {
	verdicts  [numbers]verdict
	unmarked  [numbers]bool // no friend knows of that verdict
	repeats   [numbers]bool // its key was taken long ago, which its sender has forgotten
	era, term uint8
	blind     bool // it has caught up in this era
	cameSince bool // and taken a letter since
	stranded  bool // no friend can write
}

type ask uint8

const (
	nothing ask = iota
	take
	cancel
	mention
)

type item struct {
	ask        ask
	era, blank uint8
}

type pouch struct {
	items [numbers]item
	heard number
	blind uint8
}

type answer struct {
	verdicts [numbers]verdict
	era      uint8
	last     number
	lost     number // the pouch's heard, if the destination lacks that
	blind    uint8  // the term that the pouch should have named
}

// A tray is that of the person whom a letter is for.
type tray uint8

const (
	roomy tray = iota
	shut       // it has long been full
	emptied
)

type state struct {
	from    sender
	to      destination
	pouches [2]pouch
	answer  answer
	overdue [numbers]bool
	trays   [numbers]tray
	spent   faults

	// The judge's.
	read   [numbers]bool
	told   [numbers]verdict
	broken promise
}

// faults counts those of each kind.
type faults struct {
	strandings, disks, histories       uint8 // of the destination
	images, unsafeNotes, notes         uint8 // of the sender: it loses notes that had no copy, or every copy of them
	cancels, deadlines, trays, repeats uint8
}

func (d *destination) last() (last number) {
	for n, v := range d.verdicts {
		if v == taken {
			last = number(n)
		}
	}
	return last
}

func (l *letter) unsettled() bool { return !l.lost && (l.stage == open || l.stage == cancelled) }
