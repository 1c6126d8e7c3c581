// Package floodmodel checks rules that are not built yet: those of a half-open node, and those of roles.
//
// A node that has lost its disk is half open while it works without the friends that have not answered, which are dark.
// Once all have answered or been given up, it is whole. README.md has the rules and what the model leaves out.
//
// Whatever was sent may arrive at any later time, again, or never. A record is written and copied to one friend in one step,
// since package mailmodel shows that nothing acts on a record before that.
package floodmodel

const (
	maxLetters = 4
	maxSenders = 2
	maxFriends = 3
	maxReaders = 2
)

// Letters are named in the order in which they were offered. A letter has at most one entry, which has the same name.
type letter struct {
	from uint8 // its sender
	id   uint8 // the first letter with its idempotency key
	note
	post
	entry

	// The judge's.
	losses    uint8 // of the destination, when it was accepted
	withdrawn bool  // it was cancelled before it had ever left
	everLeft  bool
	told      status // the last sure outcome that a client has seen
}

type status uint8

const (
	absent status = iota
	waiting
	left
	delivered
	expired
	unknown
	abandoned // unknown too, by its sender's choice
)

func (st status) pending() bool { return st == waiting || st == left }

type whereabouts uint8

const (
	atHand whereabouts = iota
	hidden             // from before a loss or on a lost branch, until its sender is whole
	gone
)

// A note is what a sender's log has of a letter.
type note struct {
	status      status
	where       whereabouts
	term        uint8
	era         uint8 // that it has left for
	receipt     maybe // the destination's last entry from this sender, as the receipt was given
	positioned  bool  // the receipt gave that entry's position, which earlier releases do not
	cancelled   bool  // by its client or its deadline
	outrun      bool
	earlierBoot bool
	noted       bool // every friend of its sender knows that it waits
	firstTry    bool // it has no key, or one with the stamp of the term in which it was accepted
	inherited   bool // it was accepted before its sender's last loss
	answered    set  // the eras in which a question has been answered since it was accepted
}

// A claim is a sender's word to a half-open destination on all its earlier letters.
type claim struct {
	made      bool
	last      maybe // the latest entry that it knows of; none if it has never had a receipt
	abandoned set   // later letters, which must never be shown
}

// A post is what is on the way to or from the destination, about one letter.
type post struct {
	sentTo   maybe // an era
	claim    claim
	after    set   // the letters that must be taken first
	offered  uint8 // how many letters there were when it was last sent; it cannot name a later one as its previous
	cancels  set   // the eras that a cancel has named
	released bool  // its sender has said that all up to it is settled
	replies  replies
}

type replies struct {
	taken                  maybe // with this as the last entry
	refused, unknown, back bool  // back: its era is over, and never took it
}

type entry struct {
	takenIn maybe // a term
	order   uint8 // among all entries
	early   bool  // only a cursor covered its sender's claim
	needs   maybe // the entry that this claim named
}

type sender struct {
	lineage
	gap     maybe // the latest term as which it became whole with lost history
	release release
	image   [maxLetters]note
	imaged  imaging
}

type release uint8

const (
	current release = iota
	earlier
)

type imaging uint8

const (
	noImage imaging = iota
	imageTaken
	onImage // and the node does not know
	noticed
)

// The records of the destination that one disk has, by letter.
type records struct {
	entries, acks, refusals set
	closed                  set // entries that are never listed
	marked                  set // entries that a read mark covers
	terms                   set
}

func (r *records) add(o records) {
	*r = records{r.entries | o.entries, r.acks | o.acks, r.refusals | o.refusals, r.closed | o.closed, r.marked | o.marked, r.terms | o.terms}
}

type reach uint8

const (
	answering reach = iota
	dark
	givenUp
	stranger // not yet a friend
)

type friend struct {
	records
	reach      reach
	admitsLoss bool
	release    release
}

type phase uint8

const (
	whole phase = iota
	closed
	halfOpen
)

type destination struct {
	lineage
	phase   phase
	disk    records
	friends [maxFriends]friend
	doubt   bool
	vouches set // the half-open eras of which it knows every verdict

	image      records
	imaged     imaging
	lostBranch set

	// The judge's.
	forgot bool // it has become whole in doubt
	late   set  // entries that only a friend that was given up had
	acked  set
}

type reader struct {
	// Its cursor.
	passed set
	anchor maybe // the whole term in which it last had all entries of earlier ones

	// The judge's, by id but for the first.
	seen, seenWithCursor, acked set
}

// faults are counted, as a run allows only so many of each kind.
type faults struct {
	losses, wipes, giveUps, trims uint8 // at the destination
	senderLosses, restarts        uint8
	cancels                       uint8
}

type state struct {
	letters [maxLetters]letter
	offered uint8
	senders [maxSenders]sender
	destination
	readers [maxReaders]reader
	spent   faults
}

func (s *state) all() set { return only(s.offered) - 1 }

func (s *state) of(sender uint8) set {
	return s.all().where(func(l uint8) bool { return s.letters[l].from == sender })
}

// inLog returns the letters that a sender can see.
func (s *state) inLog(sender uint8) set {
	return s.of(sender).where(func(l uint8) bool { return s.letters[l].where == atHand })
}

func (s *state) twins(l uint8) set {
	return s.all().where(func(o uint8) bool { return s.letters[o].id == s.letters[l].id })
}

// number orders one sender's letters as their marks do.
func (s *state) number(l uint8) uint8 {
	x := &s.letters[l]
	return s.senders[x.from].terms[x.term].rank*maxLetters + l
}

func (s *state) highest(of set) (best maybe) {
	for l := range of.each() {
		if best == none || s.number(l) > s.number(best.value()) {
			best = some(l)
		}
	}
	return best
}

// takenIn returns every entry of those terms, on whatever disk or none.
func (s *state) takenIn(terms set) set {
	return s.all().where(func(l uint8) bool { return s.letters[l].takenIn != none && terms.has(s.letters[l].takenIn.value()) })
}

func (s *state) termsOf(entries set) (terms set) {
	for l := range entries.each() {
		terms |= only(s.letters[l].takenIn.value())
	}
	return terms
}

const anyTerm = ^set(0)

// position orders entries as their marks do.
func (s *state) position(l uint8) uint8 {
	x := &s.letters[l]
	return s.terms[x.takenIn.value()].rank*maxLetters + x.order
}

func (s *state) first(of set) (best maybe) {
	for l := range of.each() {
		if best == none || s.position(l) < s.position(best.value()) {
			best = some(l)
		}
	}
	return best
}

func (d *destination) era() uint8 { return d.terms[d.now].era }

func (d *destination) has(r reach) bool {
	return d.friends[0].reach == r || d.friends[1].reach == r || d.friends[2].reach == r
}
