package floodmodel

import "slices"

type readers = [maxReaders]readerKind

var (
	oneSteady, oneFickle, thePage = readers{steady}, readers{fickle}, readers{page}
	both                          = readers{steady, fickle}

	oneLoss, twoLosses = faults{losses: 1}, faults{losses: 2}
	bothEnds           = faults{losses: 1, senderLosses: 1}
	everyFault         = faults{losses: 2, wipes: 1, giveUps: 1, trims: 2, senderLosses: 2, restarts: 1, cancels: 2}
)

func holds(name string, letters, friends uint8, r readers, f faults, o options) run {
	return run{name: "ok/flood-" + name, letters: letters, friends: friends, readers: r, faults: f, options: o}
}

func needs(name string, x rule, breaks string, letters uint8, r readers, f faults, o options) run {
	return run{name: "without/flood-" + name, letters: letters, friends: 2, readers: r, faults: f, options: o, without: x, failure: breaks}
}

func (r run) openedBy(steps ...string) run {
	r.opening = steps
	return r
}

// These begin several runs.
var (
	oneDelivered = []string{"S accepts letter 0", "S sends letter 0 for era 0", "D, with a copy at F, takes letter 0", "S hears that letter 0 is delivered"}
	oneRead      = append(slices.Clip(oneDelivered), "reader A gets letter 0", "D loses its disk", "D's friend F answers", "D opens half, in term 1")
	twoUnread    = append(slices.Clip(oneDelivered), "S accepts letter 1", "S sends letter 1 for era 0", "D, with a copy at G, takes letter 1",
		"S hears that letter 1 is delivered", "D loses its disk", "S accepts letter 2")
	afterGap  = append(slices.Clip(oneDelivered), "S loses its disk, and opens half in term 1", "S becomes whole, but every record is lost of letter 0")
	onePassed = append(slices.Clip(oneDelivered[:3]), "D loses its disk", "D's friend G answers", "D opens half, in term 1",
		"S abandons letter 0, which is then unknown", "S accepts letter 1", "S sends letter 1 for era 1")
)

func limit(name, breaks string, letters uint8, r readers, f faults, o options) run {
	return run{name: "limit/flood-" + name, letters: letters, friends: 2, readers: r, faults: f, options: o, failure: breaks}
}

func sample(name string, r readers, f faults, o options) run {
	return run{name: "random/flood-" + name, letters: maxLetters, friends: maxFriends, readers: r, faults: f, options: o, walks: 200_000}
}

var runs = []run{
	// After the name come letters and friends.
	holds("small", 2, 2, both, oneLoss, marks|resumes),
	holds("cancels", 2, 2, both, faults{losses: 1, cancels: 2, restarts: 1}, marks|resumes),
	holds("three-letters", 3, 2, both, oneLoss, resumes),
	holds("three-letters-and-cancel", 3, 2, oneFickle, faults{losses: 1, cancels: 1}, resumes),
	holds("three-friends", 2, 3, both, oneLoss, marks|resumes),
	holds("two-senders", 3, 2, oneFickle, oneLoss, twoSenders|marks|resumes),
	holds("two-senders-two-readers", 3, 2, both, oneLoss, twoSenders|resumes),
	holds("two-losses", 2, 2, both, twoLosses, resumes),
	holds("two-losses-and-marks", 2, 2, oneFickle, faults{losses: 2, cancels: 1}, marks|resumes),
	holds("second-loss-after-early-mail", 3, 2, both, twoLosses, resumes).openedBy(oneRead...),
	holds("second-loss-after-abandoning", 3, 2, both, twoLosses, marks|resumes).openedBy(onePassed...),
	holds("second-loss-and-give-up", 3, 2, both, faults{losses: 2, giveUps: 1}, resumes).openedBy(onePassed...),
	holds("second-loss-two-senders", 3, 2, both, twoLosses, twoSenders|resumes).openedBy(oneRead...),
	holds("second-loss-of-unread-mail", 3, 2, both, twoLosses, resumes).openedBy(twoUnread...),
	holds("third-loss", 3, 2, both, faults{losses: 3}, resumes).openedBy(append(slices.Clip(onePassed),
		"D, with a copy at G, takes letter 1", "S hears that letter 1 is delivered", "S accepts letter 2")...),
	holds("page", 3, 2, thePage, oneLoss, twoSenders|resumes),
	holds("page-and-program", 2, 2, readers{page, fickle}, oneLoss, twoSenders|marks|resumes),
	holds("wipes-and-give-ups", 2, 2, both, faults{losses: 1, wipes: 1, giveUps: 1}, marks|resumes),
	holds("wipe-and-two-losses", 2, 2, oneSteady, faults{losses: 2, wipes: 1}, resumes),
	holds("give-up-and-two-losses", 2, 2, oneFickle, faults{losses: 2, giveUps: 1}, resumes),
	holds("trims", 2, 2, oneFickle, faults{losses: 2, trims: 1}, earlierFriend|resumes),
	holds("restore", 2, 3, oneFickle, oneLoss, restores|marks|resumes),
	holds("restore-twice", 2, 2, oneFickle, twoLosses, restores|marks|resumes),
	holds("couriers", 2, 2, oneFickle, faults{losses: 1, cancels: 1, giveUps: 1}, couriers|resumes),
	holds("couriers-two-losses", 2, 2, oneSteady, twoLosses, couriers|resumes),
	holds("earlier-release", 2, 2, oneFickle, faults{losses: 1, cancels: 1, giveUps: 1}, earlierSender|earlierFriend|marks|resumes),
	holds("image", 2, 2, oneSteady, faults{}, image|twoSenders|marks|resumes),
	holds("sender", 3, 1, oneSteady, faults{senderLosses: 2, cancels: 1}, keys|senderGaps),
	holds("waiting-letters", 3, 1, oneSteady, faults{senderLosses: 1, restarts: 1, cancels: 1}, waitingNotes),
	holds("both-ends", 3, 2, oneSteady, bothEnds, keys),
	holds("after-a-gap", 4, 2, oneSteady, faults{losses: 1, senderLosses: 1, cancels: 1}, keys|senderGaps).openedBy(afterGap...),
	holds("gaps-and-couriers", 3, 2, oneSteady, bothEnds, keys|senderGaps|couriers),
	holds("both-ends-cancels", 2, 2, oneSteady, faults{losses: 1, senderLosses: 1, giveUps: 1, cancels: 2}, keys|senderGaps),

	sample("three-losses", both, faults{losses: 3}, marks|resumes),
	sample("three-losses-two-senders", both, faults{losses: 3, trims: 1, cancels: 1}, twoSenders|marks|resumes),
	sample("lost-history", both, faults{losses: 3, wipes: 1, giveUps: 1}, marks|resumes),
	sample("all", both, everyFault, twoSenders|keys|marks|resumes|senderGaps),
	sample("one-sender", both, everyFault, marks|resumes|couriers|senderGaps),
	sample("keys", oneFickle, everyFault, keys|marks|resumes|senderGaps),
	sample("mixed-town", both, everyFault, twoSenders|marks|resumes|couriers|earlierSender|earlierFriend|restores),

	// These have two friends.
	needs("opens-early", opensEarly, stuckHalfOpen, 1, oneSteady, oneLoss, 0),
	needs("new-era", newEra, takenTwice, 1, oneSteady, twoLosses, 0),
	needs("take-back", takeBack, needlessUnknown, 2, oneSteady, oneLoss, 0),
	needs("vouches-for-kept", vouchesForKept, needlessUnknown, 1, oneSteady, twoLosses, 0),
	needs("no-refill", noRefill, takenTwice, 1, oneSteady, faults{losses: 2, wipes: 1}, 0),
	needs("floor-per-term", floorPerTerm, deliveredGone, 1, oneSteady, faults{losses: 2, trims: 1}, 0),

	needs("needs-claim", needsClaim, outOfOrder, 2, oneSteady, oneLoss, 0),
	needs("silent-to-others", silentToOthers, needlessUnknown, 2, oneSteady, oneLoss, earlierSender),
	needs("claim-is-read", claimIsRead, outOfOrder, 2, oneSteady, oneLoss, 0),
	needs("mark-names-unread", markNamesUnread, outOfOrder, 2, oneSteady, oneLoss, marks),
	needs("mark-own-terms", markOwnTerms, outOfOrder, 2, oneSteady, twoLosses, marks).openedBy(oneDelivered...),
	needs("position-names-boot", positionNamesBoot, outOfOrder, 2, oneSteady, faults{}, marks|image),

	needs("hide-old", hideOld, twice, 1, oneFickle, oneLoss, 0),
	needs("cursor-per-term", cursorPerTerm, skipped, 2, oneSteady, oneLoss, twoSenders),
	needs("resume-with-cursor", resumeWithCursor, twice, 1, oneFickle, oneLoss, resumes),
	needs("resume-to-hole", resumeToHole, skipped, 2, oneSteady, oneLoss, resumes|twoSenders),
	needs("resume-in-own-term", resumeInOwnTerm, outOfOrder, 2, oneSteady, twoLosses, resumes),
	needs("resume-in-last-term", resumeInLastTerm, outOfOrder, 3, both, twoLosses, resumes).openedBy(onePassed...),
	needs("cursor-covers", cursorCovers, stuckHalfOpen, 2, oneSteady, oneLoss, 0),
	needs("raise-for-cursor", raiseForCursor, outOfOrder, 2, both, twoLosses, 0).openedBy(
		"D loses its disk", "D's friend F answers", "D opens half, in term 1", "S accepts letter 0", "S sends letter 0 for era 1"),
	needs("early-waits", earlyWaits, outOfOrder, 2, both, oneLoss, 0),
	needs("early-series", earlySeries, skipped, 3, both, oneLoss, twoSenders).openedBy(oneRead...),
	needs("early-stays", earlyStays, outOfOrder, 3, both, oneLoss, 0).openedBy(oneRead...),

	needs("settle-first", settleFirst, outOfOrder, 2, oneSteady, faults{losses: 1, cancels: 1}, 0),
	needs("abandon", abandon, stuckHalfOpen, 2, oneSteady, oneLoss, 0),
	needs("abandon-own-boot", abandonOwnBoot, deliveredGone, 2, oneSteady, oneLoss, senderImage),
	needs("close-abandoned", closeAbandoned, outOfOrder, 2, oneSteady, oneLoss, 0),
	needs("close-only-old", closeOnlyOld, deliveredGone, 2, oneSteady, oneLoss, senderImage),
	needs("closed-is-unknown", closedIsUnknown, deliveredGone, 3, oneSteady, bothEnds, keys|senderGaps).openedBy(oneDelivered[:3]...),
	needs("carry-closed", carryClosed, outOfOrder, 2, oneSteady, faults{losses: 1, trims: 1}, 0),

	needs("half-open-claims-nothing", halfOpenClaimsNothing, outOfOrder, 2, oneSteady, bothEnds, 0),
	needs("gap-claims-nothing", gapClaimsNothing, outOfOrder, 2, oneSteady, bothEnds, senderGaps),
	needs("unordered-is-gap", unorderedIsGap, outOfOrder, 3, oneSteady, faults{losses: 2, senderLosses: 2}, 0).openedBy(slices.Concat(
		[]string{"S loses its disk, and opens half in term 1"}, oneRead,
		[]string{"S loses its disk, and opens half in term 2, with no record of the last, numbered below one that it does not know of"})...),
	needs("receipt-since-gap", receiptSinceGap, stuckHalfOpen, 3, oneSteady, bothEnds, senderGaps).openedBy(afterGap...),
	needs("only-first-tries", onlyFirstTries, twice, 3, oneSteady, bothEnds, keys|senderGaps).openedBy(afterGap...),
	needs("claim-needs-position", claimNeedsPosition, outOfOrder, 2, oneSteady, oneLoss, earlierSender),

	needs("freeze-old", freezeOld, cancelUndone, 1, oneSteady, faults{senderLosses: 1, cancels: 1}, 0),
	needs("hold-oldest", holdOldest, needlessUnknown, 2, oneSteady, faults{senderLosses: 1}, 0),
	needs("key-is-new", keyIsNew, cancelUndone, 2, oneSteady, faults{senderLosses: 1, cancels: 1}, keys),
	needs("raise-numbers", raiseNumbers, stuckWhole, 3, oneSteady, faults{senderLosses: 2}, 0),
	needs("waits-for-noted", waitsForNoted, notedIsPassed, 2, oneSteady, faults{senderLosses: 1}, waitingNotes),
	needs("outrun-by-later", outrunByLater, outOfOrder, 2, oneSteady, faults{losses: 1, senderLosses: 1, giveUps: 1}, 0),
	needs("outrun-by-unordered", outrunByUnordered, outOfOrder, 3, oneSteady, faults{senderLosses: 2}, 0),

	limit("page-second-loss", outOfOrder, 2, thePage, twoLosses, resumes),
	{name: "ok/flood-sender-image-drops-nothing", letters: 3, friends: 2, readers: oneSteady, faults: oneLoss, options: senderImage},
	limit("sender-image", takenTwice, 1, oneSteady, oneLoss, senderImage),
}
