package mail

import (
	"time"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
)

// Keys on disk. Keepers hold the facts, and the indexes are rebuilt from those.
const (
	lineageKey     = keeper.Facts + "l"
	bootKeys       = keeper.Facts + "b" // + boot: its clock, while it has letters
	letterKeys     = keeper.Facts + "m" // + position: a message that is not settled
	noteKeys       = keeper.Facts + "n" // + position: what has happened to it
	resultKeys     = keeper.Facts + "r" // + position: how it ended
	sourceKeys     = keeper.Facts + "s" // + sender: what has been taken from it
	inboxKeys      = keeper.Facts + "i" // + position
	ackedKeys      = keeper.Facts + "a" // + boot: how much of that boot's inbox is acknowledged
	damagedKey     = keeper.Facts + "d" // the sources have yet to be rebuilt, here or wherever these entries are copied
	archiveKeys    = "a"                // + position: an older result
	closedKey      = "c"                // the eras that this disk knows in full
	heldKeys       = "h"                // + position: the era of an inbox entry that may not be shown yet
	eventKeys      = "e"                // + position: a change of state
	restateKeys    = "t"                // + position: a result that needs a new event
	shownKeys      = "g"                // + tag + sender: the place in its stream of a letter whose entry was shown
	shownOrderKeys = "o"                // + position of that entry: the key above
	repeatKeys     = "i"                // + hash of an idempotency key: a position
)

// Quotas. A message counts as its body and messageOverhead.
const (
	messageOverhead   = 128
	maxInboxBytes     = 128 << 20
	maxOutboxBytes    = 64 << 20
	maxPeerBytes      = 48 << 20 // of the outbox, for one destination
	maxPeerLetters    = 100_000
	maxLetters        = 200_000
	maxEvents         = 100_000 // outcomes remembered, with their idempotency keys
	maxShownTags      = 100_000
	maxChecked        = 26   // letters in one check
	maxKeptResults    = 2048 // of those, the newest are at the keepers too
	maxAckedBoots     = 64
	maxEras           = 64
	maxBlindBoots     = 16
	maxCursorMarks    = 32
	maxTestimonies    = 64
	maxAccountStreams = 64   // in one cursor
	maxAccountTags    = 32   // likewise
	maxAccountEras    = 3    // likewise
	maxWordStreams    = 4096 // from all cursors
	maxToldResults    = 128  // in one cursor
	maxStreams        = 8    // remembered for one sender
	maxRuns           = 8    // remembered for one stream
	maxRefusals       = 16   // likewise
	easyRefusals      = 3    // once no friend can bring back an entry
	maxRefusalEras    = 8
	maxCursorSpans    = 32 // for one boot
	maxAckedSpans     = 1024
	maxReadBlind      = 4096
	maxIdlePeers      = 4096
	maxHints          = 1024
	maxLobby          = 32   // offers put by while catching up
	maxEarly          = 256  // datagrams put by while catching up
	maxReplies        = 4096 // receipts that wait for a sync
	maxNumber         = 1 << 40
)

// Work stops when this many bytes wait for the disk and the keepers. Receiving goes on longer than sending, and
// deadlines go on longest.
const (
	landingBacklog   = 8 << 10 // from here on, a receipt will take a while
	choreBacklog     = 128 << 10
	offerBacklog     = 256 << 10
	quietBacklog     = 384 << 10 // for a name with little waiting, so that a flood to another does not shut it out
	receiveBacklog   = 512 << 10
	fewOffersBacklog = 1 << 20 // while fewer than fewRequests of clients wait
	fewRequests      = 8
	deadlineBacklog  = keeper.MaxBacklog - 1<<20
)

// Pieces, windows and reassembly.
const (
	maxLoad         = tagSize + MaxBody
	pieceSize       = 808
	maxPieces       = (maxLoad + pieceSize - 1) / pieceSize
	firstWindow     = 8
	resendWindow    = 2
	maxWindow       = 256
	piecesPerAck    = 4
	burstsPerWindow = 5
	halfShareSyncs  = 12   // a wait of this many syncs halves the senders' shares, if that is over halfShareWait
	markMemory      = 4    // round trips
	leastCut        = 0.06 // of a window, for a mark
	maxPeerHeld     = maxWindow + 2*maxPieces
	maxHeld         = 4096 // pieces in memory, from all senders
	maxHeldSmall    = maxHeld + 1024
	farHops         = 64
	dataResends     = 3   // timeouts that resend pieces; later ones only probe
	shortQueue      = 8   // letters accepted for a destination however slow the path
	modestLetters   = 128 // for one destination; so few are refused only if they stand still for modestPatience
	modestBytes     = 4 * MaxBody
	fullPeerQueue   = 64 // letters accepted for a destination whose inbox is full
)

// Times.
const (
	alonePatience     = 12 * time.Second // before a node with no link up serves its client
	lostPatience      = 28 * time.Second // the same, if it knows that its disk is empty or damaged
	historyPatience   = 10 * time.Second // from the first link, before it does without a complete history
	fetchPatience     = 20 * time.Second // the same, while a copy is still coming in
	stragglerPatience = 8 * time.Second  // from the first link, for the last friends, before mail leaves a disk that was lost
	clientPatience    = 2 * time.Second  // for every client to bring its cursor, once it is served
	doubtPatience     = 8 * time.Second  // for a destination to find its history, before later mail passes a letter
	verdictPatience   = 25 * time.Second // the same, for an unconfirmed letter that blocks nothing
	shortLife         = historyPatience  // a deadline that is over by the time that a boot goes blind
	longestFetch      = 2 * time.Minute  // that recovered letters wait for the rest of a copy
	lobbyPatience     = 2 * time.Second  // before an offer is told that the node is catching up
	eraPatience       = 2 * time.Second  // for which most friends are gone, or back, before the era changes
	renamePatience    = 15 * time.Second // for a sender to come back with the era that it was told
	linger            = time.Second      // before a letter's era is written down
	outcomePatience   = time.Second      // for the keepers, before an outcome is shown without them
	firstTimeout      = 800 * time.Millisecond
	minTimeout        = 500 * time.Millisecond
	maxTimeout        = 20 * time.Second
	probeInterval     = 4 * time.Second
	slowKeeping       = 250 * time.Millisecond // a wait for the keepers that senders are told of
	landedPatience    = 2 * time.Second        // between probes for a letter that only lacks its receipt
	asidePatience     = 10 * time.Second       // past its deadline, before a letter behind slow mail is asked about
	slowProbe         = 10 * time.Second
	slowProbeAfter    = 18                     // timeouts, which is about a minute
	trickle           = 100 * time.Millisecond // between pieces, at the least window of a long path
	growthStep        = 250 * time.Millisecond // with no mark, for each piece that a window grows by in a round trip
	halfShareWait     = 300 * time.Millisecond // for the keepers, which halves the senders' shares
	wakeInterval      = 200 * time.Millisecond
	congestionSpan    = 10 * time.Second // for which a path counts as congested after a mark
	congestedQueue    = 3 * time.Second  // that a body may be expected to spend in the queues of a congested path
	clearQueue        = 20 * time.Second // of mail accepted for a path that is not congested
	modestPatience    = time.Minute
	heldPatience      = 30 * time.Second // for the rest of a message
	lastWord          = 30 * 24 * time.Hour
	wallMargin        = 10 * time.Millisecond // the time of day is read a little after the monotonic clock
	clockTolerance    = time.Second
	maxClockRefresh   = 5 * time.Minute
)
