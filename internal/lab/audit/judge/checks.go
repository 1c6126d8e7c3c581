package judge

// A Kind says how bad a finding is.
type Kind int

const (
	Loss  Kind = iota // something that was confirmed is gone
	Wrong             // an answer is not true, or not as documented
	Never             // something that was due had not come when the record ended
	Late              // it came, but after it was due, or an offer was refused
	kinds
)

func (k Kind) String() string {
	return [...]string{"loss", "wrong answers", "never arrived", "only late"}[k]
}

// A Check is one thing that the promises require of a record.
type Check struct {
	Kind
	Promise, Rule string
}

// Checks lists them all.
var Checks []Check

func check(kind Kind, promise, rule string) Check {
	Checks = append(Checks, Check{kind, promise, rule})
	return Checks[len(Checks)-1]
}

var (
	deliveredIsRead = check(Loss, "2", "every reader gets each message that was delivered")
	noDrops         = check(Loss, "7", "no relay discards for lack of room")
	unreadSurvives  = check(Loss, "8", "mail that is not acknowledged is in the inbox after a restart")
	idsSurvive      = check(Loss, "8", "/v1/sent knows every accepted id")

	refusedStaysOut = check(Wrong, "1", "a refused offer never arrives")
	copiesAreTrue   = check(Wrong, "1", "copies fits the friends in reach")
	readOnce        = check(Wrong, "2", "a message is read once")
	readIntact      = check(Wrong, "2", "what is read was sent, byte for byte")
	noEarlyFailure  = check(Wrong, "2", "no message fails before its deadline or its cancel")
	expiredIsTrue   = check(Wrong, "3", "an expired message never arrives")
	statesGoForward = check(Wrong, "3", "only pending and unconfirmed change, and only to a defined state")
	unknownIsTrue   = check(Wrong, "3", "unknown needs lost history")
	rightPeer       = check(Wrong, "4", "the destination, sender and id are right")
	hopsFit         = check(Wrong, "4", "the hops are from the graph's distance to 512")
	sealed          = check(Wrong, "4", "only the two ends hold the plain text")
	inOrder         = check(Wrong, "5", "a sender's messages arrive in order")
	floodIsRefused  = check(Wrong, "7", "a flood gets 429, and every 429 has Retry-After")
	acksSurvive     = check(Wrong, "8", "acknowledged mail stays freed")
	staysClosed     = check(Wrong, "8", "a node that lost its disk serves as a whole one only once every friend can have answered")
	oneIDForAKey    = check(Wrong, "API", "a key has one id, and an id one message")
	markIsTrue      = check(Wrong, "API", "a message is recovered only if its destination has opened without mail that it had taken")
	labelsFit       = check(Wrong, "API", "a message is urgent if it was sent so, and is as old as its offer unless it says otherwise")
	sentAgrees      = check(Wrong, "API", "/v1/sent and /v1/outbox agree with /v1/outcomes")
	outboxIsWhole   = check(Wrong, "API", "/v1/outbox lists all that is not settled")
	noStrayOutcome  = check(Wrong, "API", "every outcome belongs to an offer")
	answersProperly = check(Wrong, "API", "a running node gives only the documented answers")
	probesHold      = check(Wrong, "Docs", "the commands and calls do as documented")

	outcomeComes = check(Never, "2", "an outcome comes after the deadline")
	settles      = check(Never, "3", "a message settles once its ends and the destination's friends are in reach")
	arrives      = check(Never, "6", "a message arrives once a path has been up for 30 s")

	outcomeInTime  = check(Late, "2", "an outcome comes within 2 s of the deadline or the cancel")
	outcomeFollows = check(Late, "API", "/v1/outcomes shows within 2 s what has left the outbox")
	settlesInTime  = check(Late, "3", "a message settles within 30 s")
	arrivesInTime  = check(Late, "6", "a message arrives within 30 s of a path")
	offersAreTaken = check(Late, "6", "an offer is taken once a path has been up for 30 s")
	floodDrains    = check(Late, "7", "what a flood got accepted drains in time")
	probesInTime   = check(Late, "Docs", "the work by hand is done in time")
	servesInTime   = check(Late, "8", "a node has caught up 30 s after its friends are in reach")

	couriersAreChosen = check(Wrong, "API", "only a message that asks has couriers, and they are its sender's")
	couriersDeliver   = check(Late, "API", "a courier brings a message, and its receipt, within 30 s of a path")
)

// An Excuse is why a finding is counted apart. The faults alone must show it.
type Excuse string

const (
	none     Excuse = ""
	theLimit Excuse = "the limit: a node may have opened on an old image with no sign"
	branches Excuse = "the limit: such a node's two branches could not both be kept"
	halfOpen Excuse = "the limit: a half-open node took mail while it lacked its past"
	outside  Excuse = "outside the assumptions: such an image together with another lost disk"
)

func limitIf(shown bool) Excuse {
	if shown {
		return theLimit
	}
	return none
}

func halfOpenIf(shown bool) Excuse {
	if shown {
		return halfOpen
	}
	return none
}

func branchesIf(shown bool) Excuse {
	if shown {
		return branches
	}
	return none
}
