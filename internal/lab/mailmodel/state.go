// Package mailmodel checks the design in docs/mail.md by visiting every state of a small system.
//
// state.go has the state, log.go the rules for logs, friends and catching up, mail.go those for letters,
// era.go those for asking first, overlap.go those that shorten or skip that, blind.go those for a catch-up that cannot tell what it lacks, fork.go those for two branches and for cursors, trim.go those for trimming, late.go those for a disk that is mounted late,
// bar.go those for the end of an alert, outrun.go those for a letter that a later one has passed, pass.go some that are not built, judge.go the promises, rules.go what a run can vary, runs.go the systems that are checked, and search.go the search.
//
// The network is not a queue. Whatever was ever sent may arrive at any later time, any number of times, or never.
// That covers loss, repeats, late packets, pauses, cuts, and every choice and change of keepers.
package mailmodel

const (
	maxBatches = 16
	maxTerms   = 8
	maxFriends = 3
	maxLetters = 3
	none       = maxLetters // no previous letter
)

// A set of one node's batches, which are numbered in the order in which they were made.
type set uint16

func (s set) has(i uint8) bool  { return s&(1<<i) != 0 }
func (s set) covers(o set) bool { return o&^s == 0 }

type op uint8

const (
	opAccept op = iota + 1 // at the sender
	opBind
	opStop
	opLapse
	opOutrun
	opVerdict
	opResult
	opTake // at the destination
	opRefuse
	opAck
	opTrim
)

type verdict = uint8

const (
	taken verdict = iota + 1
	refused
	unknown
	stopped   // refused, but not yet at every friend
	forgotten // below the settled number, and shown with no refusal; runs that forget only in trims say unknown
	elsewhere // the letter names another era; runs that do not ask first say unknown
)

type batch struct {
	op             op
	letter         uint8
	arg            uint8 // the era of opBind, the verdict of opVerdict and opResult, whether a body had left of opOutrun, the settled letter of opTrim, or that plus 1 of a verdict
	term           uint8
	before         set   // the log that it was added to
	last           uint8 // of opResult and opTrim: the highest letter that was taken, plus 1
	alias          uint8 // of opTake: the lost batch whose place it takes, plus 1
	floor, carries set   // of opTrim: the batches that it replaces, and the records that it writes again
}

// A term is named by its index, which stands for its random bits. Term 0 is the first, and so is era 0.
type term struct {
	count    uint8
	era      uint8
	blind    uint8 // the latest term whose catch-up was
	kept     set   // the earlier batches that it keeps; the others are void
	inert    set   // of those, the trims that lay past a hole, and so replace nothing
	unlisted set   // replaced batches that it does not name; only without that rule

	waivers uint8 // one bit for each term that gave a friend up, among it and those that it descends from
	follows uint8 // in late runs, one bit for each term that it descends from
	seen    set   // and the batches that a catch-up has ruled on
	shortfall

	// After a fork.
	own, lost set // the branch that was on the node's disk, and the other one
	hidden    set // entries that are not listed
}

type friend struct {
	// On its disk.
	held  set
	marks set // all that it has held on this disk; it keeps the highest of their marks
	safe  set // it has synced that the node counts these as safe, and keeps the highest of their marks
	term  uint8
	lost  bool // it has lost a disk, and has not been refilled

	faltered, unsteady bool // see blind.go

	// On the way to it or from it.
	acked      set   // it has at some time said that it holds these
	marked     set   // or that it has synced their marks
	passed     set   // or that they count as safe
	parcels    set   // batches that carry its latest token; only in runs with an unnoticed rollback
	drop       set   // an order to drop these carries its latest token
	unasked    bool  // this boot has not yet heard its highest mark
	refill     set   // a refill ends once it has synced that these count as safe
	refillTerm uint8 // and this term
	refilling  bool  //
	proposed   uint8 // one bit for each term that carries its latest token
	token      bool  // its latest token is with the node

	escorted [maxLetters]escorted // under its latest token; see overlap.go
	owes     set                  // the notes of those that it has passed on early

	// In the memory of the node that is catching up.
	heard, waived, agreed bool
	seen                  uint8

	givenUp uint8 // one bit for each term that gave it up; it stands for the names in those terms
	removed bool  // from the list of friends
	witness bool  // it has kept its disk since the node last caught up, or has been refilled
	owed    set   // the judge's: confirmed batches that it held when the node lost its disk
}

type phase uint8

const (
	open      phase = iota
	starting        // it has no sign yet that it is behind
	behind          // it asks its friends
	proposing       // it waits for them to store the new term
)

// An end is the sender or the destination, with its friends.
type end struct {
	batches [maxBatches]batch // all that were ever made
	terms   [maxTerms]term
	friends [maxFriends]friend

	log       set // on its own disk
	witnessed set // of that; see receipt.go
	noted     set // of that: the disk says that a receipt stood in
	term      uint8
	disk      absentDisk

	phase    phase
	found    set
	claimed  set // friends have said that these counted as safe
	doubt    bool
	blind    bool
	fresh    set  // the letters that this boot has accepted
	sound    bool // it has had no sign, and only fetches something
	refuted  bool // and some friend has shown that its log is old after all
	unfilled bool // and some friend admits a loss
	proposal uint8

	retired bool // see retire

	calm                          uint8 // an image with fewer batches is from before some loss; see spaced
	exposed                       bool  // it was secretly rolled back, and has not caught up
	trims, fetches                uint8
	nBatches, nTerms              uint8
	crashes, losses, friendLosses uint8 // so far
	eras                          uint8 // one bit for each era that it has published

	// The judge's.
	confirmed     set
	confirmedOnce set  // in late runs
	owed          set  // confirmed batches on the old disk that it came back with
	recovered     bool // it has caught up before
	witness       bool // it has kept its own disk since
	secret        bool // its disk is old, and it does not know
	fooled        bool // it has at some time opened on such a disk
	doubted       bool // it has been in doubt for no reason
	forgot        bool // every copy of something confirmed is gone
}

type letter struct {
	key     uint8
	batch   uint8
	replies uint8  // one bit for each answer that was ever sent; see reply
	cancels uint8  // one bit for each era that a cancel has named
	sent    uint32 // one bit for each body that was ever sent; see request

	// Only in runs that ask first. The sets have one bit for each era.
	early     bool  // it was accepted before the destination last stopped being open
	answered  uint8 // those in which a question was answered
	over      uint8 // those that a request named, and that the destination was not in
	refusedIn uint8

	// See receipt.go.
	blank   uint8 // the destination's term, plus 1
	bare    bool  // a copy left before that
	orphan  bool  // the sender has lost it, and says so
	receipt uint8 // the destination's batch, plus 1
	renewed uint8 // the destination's term that has renewed it, plus 1
	lateNo  bool  // a late cancel was answered with a refusal from a later term

	shownCancelled bool // the judge's
	insured        bool // the judge's: a friend had it when its verdict came
	missing        bool // see outrun.go

	bar, expired bool // see bar.go
}

// A reply is an answer, and for a receipt the letter under whose number it was taken.
type reply struct {
	verdict verdict
	as      uint8
}

func (r reply) bit() uint8 {
	if r.verdict == taken {
		return 1 << r.as
	}
	return 1 << (maxLetters + r.verdict%forgotten)
}

// request is the bit of a request with that previous letter and era. A cancel goes out beside every body,
// so a deadline can pass or a client can cancel at any moment, and a clock can go back.
func request(prev, era uint8) uint32 { return 1 << (prev*maxTerms + era) }

const (
	src = 0
	dst = 1
)

type state struct {
	ends     [2]end
	letters  [maxLetters]letter
	lasts    uint32          // one bit for each era and last that the destination has told; see request
	heard    [maxTerms]uint8 // in the sender's memory, by era: the highest of those, plus 1
	nLetters uint8
	settled  uint8 // one bit for each letter through which the sender has reported all as settled
	reader   reader

	// The judge's. An id is the key of a keyed letter, and otherwise the letter.
	shownAt  [maxLetters]uint8 // by id: the batch, plus 1
	reported [maxLetters]uint8 // by id: the verdict that a client was told
	passed   uint8             // letters that were absent while a later one could be read
	acked    uint8             // ids whose acknowledgement was confirmed
}

// A step is one transition.
type step struct {
	what   string
	end    int8
	friend int8 // -1 if it needs none
	n      int8 // a batch, letter or term; -1 if none
	due    bool // a live node would keep trying it. Faults, clients, deadlines and stale packets are not due.
}

// A model makes the steps from one state.
type model struct {
	*run
	from  *state
	next  state
	emit  func(step, *state)
	wrong string // set by the step that is being emitted, if it breaks a promise
}

func (m *model) begin() *state { m.next, m.wrong = *m.from, ""; return &m.next }

func (m *model) finish(what string, end, friend int, n uint8, due bool) {
	if !m.amnesia && m.next.ends[end].amnesic() {
		return
	}
	m.retire(&m.next)
	m.transmit(&m.next)
	m.judge(&m.next)
	m.emit(step{what, int8(end), int8(friend), int8(n), due}, &m.next)
}

const nothing = 255

func (m *model) steps(s *state) {
	m.from = s
	for i := range s.ends {
		m.faults(i)
		m.falter(i)
		m.moveDisk(i)
		m.keep(i)
		m.catchUp(i)
	}
	m.sender()
	m.passEarly()
	m.destination()
	m.trim()
	m.read()
}
