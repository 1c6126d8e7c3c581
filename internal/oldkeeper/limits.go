package keeper

import "time"

// Facts is the prefix of the keys that keepers hold copies of. Keys that begin with "k" are this package's own.
const Facts = "f"

// MaxBacklog is the most that [Store.Backlog] may be. All of it has to fit in one parcel.
const MaxBacklog = 3 << 20

const (
	storeVersion = 1
	versionKey   = "kv"
	ledgerKey    = "kl"
	holdingKeys  = "kh" // + owner
	copyKeys     = "kc" // + owner + "/" + slot
)

// Sizes and counts.
const (
	wantedKeepers  = 2
	quota          = 512 << 20 // held for one friend; over twice what a full inbox and outbox need
	recordOverhead = 48        // what sealing and framing add to a fact
	maxSealed      = 128 << 10
	maxParcel      = 4 << 20
	frameSize      = 840
	mostParcels    = 8   // on their way to one keeper
	frameWindow    = 24  // frames on a friend's own link, until it proves to carry more
	widestWay      = 192 // frames
	frameSpan      = 256 // from the first frame that is missing to the last that is sent
	leastDirect    = 6   // the window of a keeper's own link, while detours carry the rest
	leastDetour    = 2
	leastLead      = 8 * frameSize // over the other keeper, from which a keeper leaves it the detours
	framesPerAck   = 4
	minCopyStep    = 2 << 10 // of old facts in one parcel; new changes wait behind it
	maxCopyStep    = 64 << 10
	fullParcel     = 16 << 10 // no large batch is added beyond this
	largeBatch     = 4 << 10
	pageSize       = 16 << 10
	pageScan       = 4096      // records looked at for one page
	maxIdleLog     = 256 << 10 // of changes remembered for a keeper that may come back
	maxLedgerKeys  = 2048
	maxLedgerBoots = 16
	rosterLeap     = 1 << 12 // more rosters than a node makes while most friends are out of reach
	maxMeshTries   = 8       // requests to a friend whose link is down
)

// Times.
const (
	basePatience      = 250 * time.Millisecond // for a keeper's answer, on top of what links and disks have needed
	noSpareGrace      = 700 * time.Millisecond // more, if no friend could take over
	lastGrace         = 3 * time.Second        // more, for the last keeper
	maxSlowness       = 2 * time.Second
	quickParcel       = 50 * time.Millisecond
	ackDelay          = 40 * time.Millisecond
	quickFrame        = 100 * time.Millisecond // in queues; a way on which frames wait longer is full
	fullFor           = 2 * time.Second
	firstRest         = 250 * time.Millisecond // of a detour that was too slow
	longestRest       = 30 * time.Second
	quorumGrace       = 500 * time.Millisecond // for the other friends, once half have answered
	keeperGrace       = 4 * time.Second        // the same, if one seems to be running, and its answer matters
	longestSilence    = 20 * time.Second       // of a friend whose link is up, before the node does without any keeper
	answerHalfLife    = 10 * time.Second       // of the memory of a slow answer
	wakeGrace         = time.Second            // for links to come back after a pause
	leastPause        = time.Second
	longestIdle       = 5 * time.Second // between calls of Advance, while a link is up and so is pinged
	lonelyGrace       = 5 * time.Second // before Kept does without friends that are in reach but no use
	firstKeeperRest   = 8 * time.Second // after it has gone quiet for the second time
	longestKeeperRest = 16 * time.Second
	rosterHold        = time.Minute // between changes of keeper that only lower the cost
	meshDelay         = time.Second // before a friend whose link is down is asked through the mesh
	maxRetry          = time.Minute
	refusalPeriod     = time.Minute
	diskRetry         = time.Second
)
