package couriermodel

// A run is one system, with the most faults of each kind that it has.
type run struct {
	name              string
	letters, couriers number
	faults
	allWish  bool // each letter asks for couriers as it is offered; otherwise any may, at any time
	liars    bool // couriers misreport how long they have had a pouch
	restarts bool // each letter is of a boot of its own
	without  rule
	breaks   promise
}

var runs = []run{
	{name: "ok/couriers-one-letter", letters: 1, couriers: 2, faults: faults{strandings: 2, disks: 2, histories: 2, cancels: 1, deadlines: 1}},
	{name: "ok/couriers-two", letters: 2, couriers: 2, faults: faults{cancels: 2, deadlines: 2}},
	{name: "ok/couriers-disks", letters: 2, couriers: 2, faults: faults{strandings: 1, disks: 1, cancels: 2, deadlines: 2}},
	{name: "ok/couriers-history", letters: 2, couriers: 2, faults: faults{histories: 1, cancels: 2, deadlines: 2}},
	{name: "ok/couriers-all-losses", letters: 2, couriers: 1, faults: faults{strandings: 1, disks: 1, histories: 1, cancels: 1, deadlines: 1}},
	{name: "ok/couriers-image", letters: 2, couriers: 2, faults: faults{images: 1, cancels: 1, deadlines: 1}},
	{name: "ok/couriers-three", letters: 3, couriers: 2, faults: faults{cancels: 1, deadlines: 1}},
	{name: "ok/couriers-three-disks", letters: 3, couriers: 1, faults: faults{strandings: 1, disks: 1, cancels: 1, deadlines: 1}},
	{name: "ok/couriers-three-history", letters: 3, couriers: 1, allWish: true, faults: faults{histories: 1, cancels: 1, deadlines: 1}},
	{name: "ok/couriers-lost-notes", letters: 2, couriers: 1, faults: faults{notes: 1, strandings: 1, disks: 1, cancels: 1}},
	{name: "ok/couriers-two-disks", letters: 2, couriers: 1, faults: faults{strandings: 2, disks: 2, cancels: 1}},
	{name: "ok/couriers-trays", letters: 2, couriers: 1, allWish: true, faults: faults{trays: 2, strandings: 1, disks: 1, cancels: 1}},
	{name: "ok/couriers-three-trays", letters: 3, couriers: 1, allWish: true, faults: faults{trays: 2, cancels: 1}},
	{name: "ok/couriers-restarts", letters: 3, couriers: 1, restarts: true, faults: faults{cancels: 1, deadlines: 1, repeats: 1}},
	{name: "ok/couriers-liars", letters: 2, couriers: 1, liars: true, faults: faults{strandings: 1, disks: 1, histories: 1, cancels: 1}},

	{name: "without/couriers-counts-as-left", without: countsAsLeft, breaks: twice, letters: 1, couriers: 1, faults: faults{histories: 1}},
	{name: "without/couriers-note-is-safe", without: noteIsSafe, breaks: twice, letters: 1, couriers: 1, faults: faults{histories: 1, unsafeNotes: 1}},
	{name: "without/couriers-stop-at-plain", without: stopAtPlain, breaks: passedEarly, letters: 2, couriers: 1},
	{name: "without/couriers-pass-overdue", without: passOverdue, breaks: notBrought, letters: 2, couriers: 1, faults: faults{deadlines: 1}},
	{name: "without/couriers-last-is-listed", without: lastIsListed, breaks: outOfOrder, letters: 1, couriers: 1, faults: faults{images: 1}},
	{name: "without/couriers-mention-others", without: mentionOthers, breaks: notBrought, letters: 2, couriers: 1, restarts: true, faults: faults{cancels: 1}},
	{name: "without/couriers-carry-cancels", without: carryCancels, breaks: stuckApart, letters: 1, couriers: 1, faults: faults{cancels: 1}},
	{name: "without/couriers-names-blind", without: namesBlind, breaks: twice, letters: 1, couriers: 1, faults: faults{strandings: 1, disks: 1}},
	{name: "without/couriers-earlier-since", without: earlierSince, breaks: notBrought, letters: 2, couriers: 1, faults: faults{disks: 1}},
	{name: "without/couriers-pass-shut", without: passShut, breaks: notBrought, letters: 2, couriers: 1, faults: faults{trays: 1}},
	{name: "without/couriers-ends-agree", without: endsAgree, breaks: passedEarly, letters: 2, couriers: 1, liars: true},
	{name: "without/couriers-take-until-passed", without: takeUntilPassed, breaks: notBrought, letters: 2, couriers: 1, liars: true, faults: faults{deadlines: 1}},
	{name: "without/couriers-pass-repeats", without: passRepeats, breaks: notBrought, letters: 2, couriers: 1, faults: faults{repeats: 1, cancels: 1}},
	{name: "without/couriers-later-implies", without: laterImplies, breaks: notBrought, letters: 2, couriers: 1, faults: faults{cancels: 1, images: 1}},
}
