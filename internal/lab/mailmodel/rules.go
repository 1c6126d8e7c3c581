package mailmodel

import "slices"

// A rule of mail that a run can do without.
type rule uint8

const (
	ownDiskFirst rule = iota + 1
	safeInOrder
	readWhenSafe
	receiptWhenSafe
	refusalWhenSafe
	resultWhenSafe
	namePrevious
	previousIsTaken
	risingNumbers
	termInNumber
	rememberIds
	cancelNamesID
	uncomparedIsUnknown
	onlyDestinationExpires
	eraNeverChanges
	recoveredIsFirstEra
	closedWhenBehind
	askEveryFriend
	freshAnswers
	useOldDisk
	voidTheRest
	stopAtHole
	keepPastHolesInDoubt
	newEraInDoubt
	copyBeforeTerm
	termAtEveryFriend
	tokenForTerm
	friendAdmitsLoss
	refillFirst
	tokenForRefill
	removeLast
	askFirst
	askBeforeVerdict
	tokenForBatch
	refusalEverywhere
	refusalInItsEra
	stopFreesLater
	twoVerdictsAtSender
	twoVerdictsAtDestination
	previousIsLast
	rememberLast
	cursorIsSign
	listTwinOnce
	keepPassed
	cursorKeepsBranch
	cancelLostBranch
	rewriteLive
	dropWhenSafe
	tokenForDrop
	friendKeepsMark
	holeFromFloor
	keepLast
	keepSettled
	keepAck
	settledWhenSafe
	answerIsYounger
	leaveWhenSafe
	draftIsNoLetter
	riderIsSecret
	tokenForEscort
	debtIsUnsteady
	unaskedOnlyInFirstTerm
	doubtMayHaveLeft
	refusalNamesEra
	voidTrimPastHole
	missSafeMark
	missKept
	receiptWhenCopied
	eraseGivenUp
	keepGivenUp
	keepPastHolesInFork
	noVerdictPastForkedHole
	refillWhenCopied
	showRefusal
	passedElsewhere
	dropWhenReplaced
	replacedCountsAgain
	listAllReplaced
	takeOnlyWithBlank
	oldBlankIsUnknown
	finalWhenMarked
	witnessPastHole
	againInTurn
	cursorPassesAlias
	waitInDoubt
	keepUnseen
	positionNamesTerm
	lostTermHadNothing
	blindMayHaveLeft
	orphanSaysSo
	orphanAsksAgain
	steadyWhenCopied
	aloneBehindUnsteady
	restoreInDoubt
	cancelWhenSafe
	keepTermless
	strikeOldEntries
	soundNeedsNoDoubt
	markCoversFloor
	reachTheMark
	staysOutrun
	markOvertaken
	markPastLostStretch
	markWithNoOlderCursor
	cursorNamesLetters
	refuseLostPlace
	freeOnlyThat
	barIsWritten
	barHasAnEnd
	witnessIsNoted
	receiptOutweighsRefusal
	refusalNamesTerm
	againWhenStored
	waitToTakeAgain
	renewOnce
	carriedStaysUnsafe
	cursorKeepsHoles
	quietHasNoVerdict
	wholeUpToFailure
	verdictIsCopied
)

// A side is the size of one end, and the most faults that it meets. To give up a friend counts as a loss of its disk.
type side struct{ friends, crashes, losses, friendLosses uint8 }

type run struct {
	name        string
	ends        [2]side
	disks       uint8 // the most that are lost in all
	messages    uint8
	keyed       bool  // offers have keys, and may be repeated
	lookUp      bool  // a letter may be written before its era is known
	acks        bool  // a client acknowledges what it reads
	secret      bool  // a rollback may leave no sign on the node; it still waits for one, unless unnoticed is set
	crowded     bool  // other disks may be lost while a rollback is unnoticed
	stops       bool  // even a destination with one friend or none may answer `stopped`
	patient     bool  // no deadline passes unless the letter can do nothing else, which saves states
	noCancel    bool  // no cancel arrives, so no progress can be checked
	oneCancel   bool  // patient, but for one refusal
	cursor      bool  // a reader keeps a cursor
	trims       uint8 // the most times that the destination trims its log
	noExcuse    bool  // a client with no cursor may not be answered from an old disk either
	strict      bool  // the node catches up at every start
	asks        bool  // the sender asks first
	unasked     bool  // but it may skip the question, as with ask_first = false
	escorts     bool  // and it may hand a letter to a friend, which sends it on once it has the note
	passesEarly bool  // or sooner
	lapses      bool  // it writes that a deadline has passed, and later letters then pass that letter
	forgets     bool  // the destination forgets verdicts at once, and refusals too; no offers are keyed
	marksOnly   bool  // for a refusal, a friend may sync the mark without the batch
	anyDoubt    bool  // a node that catches up may be in doubt for no reason
	noRoom      bool  // a friend may sync only that a batch counts as safe
	returns     bool  // a friend that was given up stays on the list, and may come back with all that it held
	late        bool  // the node's disk is not lost, but mounted late
	waits       bool  // and it can tell
	receipts    bool  // the sender keeps one for an entry with no copy
	blanks      bool  // and a blank one if no friend can write
	lateBlanks  bool  // also for a letter that has left
	earlyDeath  bool  // a record is dead once what kills it is written, and only verdicts hold the settled number
	orphans     bool  // a friend may fail, and its node then act with no copy or mark
	restores    bool  // an empty disk comes with the friends of a backup
	mute        bool  // the destination takes letters with blank receipts before any friend has answered
	cancels     bool  // each lapse is a client's cancel
	termless    bool  // damage may take the record of a term
	fetches     bool  // a node may catch up once with no sign, to fetch something
	ownFull     bool  // the destination trims batches that are not safe
	ownBoot     bool  // the sender knows which letters it has accepted since it last started
	frees       bool  // an acknowledgement is of one entry, and they come in any order
	forgetful   bool  // the reader may drop its cursor, having acknowledged nothing
	fullCursor  bool  // the reader's cursor has no room to name a letter
	olderCopy   bool  // the disk that is mounted late may be an older copy
	outruns     bool  // a letter that a later one has passed waits, and may be repeated
	bars        bool  // an alert may end with no letter after a catch-up

	gists        bool // a mark says which of the batches that it stands in for have no verdict
	verdictNotes bool // a result outlasts a lost disk behind friends with no room; see verdict.go
	uncompared   bool // an end is of a release whose cancels name no id after new keys
	lateCancels  bool // a cancel from before a blank receipt may come after a catch-up
	memoryTerms  bool // a friend that cannot write may agree to a term, and forget it

	unnoticed  bool // a node may open on an old disk that nobody in reach exposed
	amnesia    bool // a node and all its friends may lose its last term
	bindToBoot bool // a design that lost: each boot has its own era
	passes     bool // one that is not built: each letter is another sender's, and may pass an entry that has no receipt
	moves      bool // and that entry is written again behind it, so that cursors need no holes
	removed    rule
	walks      int      // if not 0, so many random runs stand in for the search
	only       []string // the promises to check, if not all
	fails      bool     // a counterexample is expected
}

func (r *run) without(x rule) bool { return r.removed == x }
func (r *run) checks(promise string) bool {
	return r.only == nil || slices.Contains(r.only, promise)
}

func system(name string, sender, destination side, disks, messages uint8, options ...func(*run)) run {
	r := run{name: name, ends: [2]side{sender, destination}, disks: disks, messages: messages}
	for _, o := range options {
		o(&r)
	}
	return r
}

func verdictNotes(r *run) { r.noRoom, r.verdictNotes = true, true }
func uncompared(r *run)   { r.uncompared = true }
func keyed(r *run)        { r.keyed = true }
func lookUp(r *run)       { r.lookUp = true }
func acks(r *run)         { r.acks = true }
func secret(r *run)       { r.secret = true }
func strict(r *run)       { r.strict = true }
func unnoticed(r *run)    { r.secret, r.unnoticed = true, true }
func bindToBoot(r *run)   { r.bindToBoot = true }
func amnesia(r *run)      { r.amnesia = true }
func cursor(r *run)       { r.cursor = true }
func noExcuse(r *run)     { r.noExcuse = true }
func patient(r *run)      { r.patient = true }
func crowded(r *run)      { r.crowded = true }
func stops(r *run)        { r.stops = true }
func oneCancel(r *run)    { r.patient, r.oneCancel = true, true }
func noCancel(r *run)     { r.noCancel = true }
func late(r *run)         { r.late = true }
func waits(r *run)        { r.late, r.waits = true, true }
func asks(r *run)         { r.asks = true }
func unasked(r *run)      { r.asks, r.unasked = true, true }
func lapses(r *run)       { r.asks, r.lapses = true, true }
func forgets(r *run)      { r.forgets, r.earlyDeath, r.stops = true, true, true }
func marksOnly(r *run)    { r.marksOnly = true }
func anyDoubt(r *run)     { r.anyDoubt = true }
func asBuilt(r *run)      { r.asks, r.marksOnly, r.anyDoubt, r.earlyDeath = true, true, true, true }
func earlyDeath(r *run)   { r.earlyDeath = true }
func noRoom(r *run)       { r.noRoom = true }
func returns(r *run)      { r.returns = true }
func receipts(r *run)     { r.asks, r.noRoom, r.receipts = true, true, true }
func blanks(r *run)       { r.asks, r.noRoom, r.blanks = true, true, true }
func lateBlanks(r *run)   { r.lateBlanks = true }
func lateCancels(r *run)  { blanks(r); r.lateCancels = true }
func memoryTerms(r *run)  { blanks(r); r.receipts, r.memoryTerms = true, true }
func shortOfRoom(r *run)  { r.removed = settledWhenSafe }
func passesEarly(r *run)  { escorts(r); orphans(r); r.passesEarly = true }
func orphans(r *run)      { r.asks, r.orphans = true, true }
func restores(r *run)     { r.asks, r.restores = true, true }
func mute(r *run)         { r.asks, r.blanks, r.mute = true, true, true }
func cancels(r *run)      { r.asks, r.lapses, r.cancels = true, true, true }
func termless(r *run)     { r.amnesia, r.termless = true, true }
func fetches(r *run)      { r.asks, r.fetches = true, true }
func ownFull(r *run)      { r.noRoom, r.earlyDeath, r.ownFull = true, true, true }
func olderCopy(r *run)    { r.late, r.olderCopy = true, true }
func escorts(r *run)      { r.asks, r.escorts = true, true }
func ownBoot(r *run)      { r.asks, r.ownBoot = true, true }
func outruns(r *run)      { r.asks, r.late, r.outruns = true, true, true }
func bars(r *run)         { r.asks, r.keyed, r.bars = true, true, true }
func frees(r *run)        { r.acks, r.frees = true, true }
func forgetful(r *run)    { r.cursor, r.forgetful = true, true }
func fullCursor(r *run)   { r.cursor, r.fullCursor = true, true }
func passes(r *run)       { blanks(r); r.cursor, r.passes = true, true }
func moves(r *run)        { passes(r); r.moves = true }
func gists(r *run)        { r.asks, r.noRoom, r.gists = true, true, true }
func fails(r *run)        { r.fails = true }

func trims(n uint8) func(*run)           { return func(r *run) { r.trims = n } }
func walks(n int) func(*run)             { return func(r *run) { r.walks = n } }
func without(x rule) func(*run)          { return func(r *run) { r.removed, r.fails = x, true } }
func only(promises ...string) func(*run) { return func(r *run) { r.only = promises } }

// truthful is the promises that receipts must keep. A lost disk may take what they made safe, and a lost last is not modelled.
var truthful = only(twice, outOfOrder, falseExpired, falseDelivered, deliveredGone, readerTwice, readerOrder, resultUndone)

// inAnyOrder is those for letters of different senders.
var inAnyOrder = only(twice, falseExpired, falseDelivered, deliveredGone, readerTwice, readerSkips, resultUndone)

// marked is the promises that a reader keeps when a node opens without its disk.
var marked = only(readerHidden, readerTwice, readerOrder, needlessMark)

// outward is the promises that a client could see broken.
var outward = only(twice, outOfOrder, falseExpired, falseDelivered, deliveredGone, readerTwice, readerOrder, readerSkips, lostData, ackUndone, resultUndone, stuckWithOne, stuckWithAll)
