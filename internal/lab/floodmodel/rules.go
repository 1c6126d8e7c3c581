package floodmodel

// A rule that a run can do without. README.md states each.
type rule uint8

const (
	// The destination's log.
	opensEarly rule = iota + 1
	newEra
	takeBack
	vouchesForKept
	noRefill
	floorPerTerm

	// What it takes.
	needsClaim
	silentToOthers
	claimIsRead
	markNamesUnread
	markOwnTerms
	positionNamesBoot

	// What it lists.
	hideOld
	cursorPerTerm
	resumeWithCursor
	resumeToHole
	resumeInOwnTerm
	resumeInLastTerm
	cursorCovers
	raiseForCursor
	earlyWaits
	earlySeries
	earlyStays

	// A letter that was on its way at the loss.
	settleFirst
	abandon
	abandonOwnBoot
	closeAbandoned
	closeOnlyOld
	closedIsUnknown
	carryClosed

	// Who claims.
	halfOpenClaimsNothing
	gapClaimsNothing
	unorderedIsGap
	receiptSinceGap
	onlyFirstTries
	claimNeedsPosition

	// The half-open sender.
	freezeOld
	holdOldest
	keyIsNew
	raiseNumbers
	waitsForNoted
	outrunByLater
	outrunByUnordered

	// Tokens, forwards and people: see grants.go.
	grantsOffWhileHalfOpen
	revokeUnseen
	revocationWins
	revocationHasAnEnd
	personsMailWaits

	// Roles: see roles.go.
	moveIfNeverLeft
	moveOnExpired
	refusalIsFinal
	noteBeforeLeaving
	doubtAsksAll
	repeatAsksAll
	askFormerMembers
	endIsNoted

	allRules
)

// What a reader has after the destination's loss.
type readerKind uint8

const (
	noReader readerKind = iota
	steady              // it keeps its cursor
	fickle              // it may lose that, and then relies on its acknowledgements
	page                // it has only an older place, from the log, and shows each id once
)

// A run is one system of senders, a destination, its friends and its readers.
type run struct {
	name             string
	letters, friends uint8
	readers          [maxReaders]readerKind
	faults
	options
	without rule
	failure string
	walks   int
	opening []string // the search starts after these steps, since the harm is too far from the start
}

type options uint16

const (
	twoSenders    options = 1 << iota
	keys                  // every offer has a key, and a sender that cannot see it may get it again
	marks                 // read marks go to friends that lack the acknowledgement
	resumes               // a reader may go on with old entries that are in hand
	couriers              // a letter may leave unasked, for any era that its sender has heard of
	senderGaps            // a sender may become whole without one of its letters
	senderImage           // a sender may go back to an image
	image                 // and so may the destination
	earlierSender         // the first sender runs v0.6, and may be upgraded
	earlierFriend         // the first friend runs it
	waitingNotes          // a sender may tell all its friends of a letter that waits
	restores              // the destination comes back from a backup, so it is in doubt, and the last friend is made only then
)

func (r *run) has(x rule) bool     { return r.without != x }
func (r *run) with(o options) bool { return r.options&o != 0 }
