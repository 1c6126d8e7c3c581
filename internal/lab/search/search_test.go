package search

import (
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/programs"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

const quickSeeds = 150

func TestQuickSlice(t *testing.T) {
	ran, delivered := 0, 0
	Seeds(1, quickSeeds, AtAll, runtime.GOMAXPROCS(0), func(r Result) {
		if ran++; fails(r) {
			t.Error(r)
		} else {
			delivered += r.Report.Delivered
		}
	})
	if ran != quickSeeds || delivered < 20*quickSeeds {
		t.Errorf("%d seeds ran, and delivered %d messages", ran, delivered)
	}
}

func TestAQuickSliceOfTheApplications(t *testing.T) {
	var all programs.Counts
	Seeds(1, quickSeeds/3, AtApps, runtime.GOMAXPROCS(0), func(r Result) {
		if all.Calls, all.Checked = all.Calls+r.Apps.Calls, all.Checked+r.Apps.Checked; fails(r) {
			t.Error(r)
		}
	})
	if t.Logf("%+v", all); all.Calls < 10*quickSeeds || all.Checked < all.Calls {
		t.Error("too little was judged")
	}
}

func TestAQuickSliceOfTheOffice(t *testing.T) {
	judge := func(r Result) {
		if fails(r) {
			t.Error(r)
		}
	}
	Seeds(1, quickSeeds/10, AtOffice, runtime.GOMAXPROCS(0), judge)
	for _, seed := range []uint64{1419, 1795, 1843} { // the answer to an ordinary look-up passed for that of an earlier release
		judge(NewTrial(seed, AtOffice).Run())
	}
}

// Mail that is late or waits is left to the tests of each aim, since the known issues have some of that.
func TestNoAimFindsALossOrAWrongAnswer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for aim := range Aim(len(aimNames)) {
		t.Run(aim.String(), func(t *testing.T) {
			Seeds(2_000_000, 200, aim, runtime.GOMAXPROCS(0), func(r Result) {
				if fails(r) && slices.Contains([]report.Harm{report.Loss, report.Wrong}, r.Problems[0].Harm) {
					t.Error(r)
				}
			})
		})
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	long.Test(t)
	for bug, seeds := range map[string][]uint64{
		"keepers' copies choke a slow link":              {389, 716, 826, 941},
		"one burst is refused as overload":               {213, 235, 276, 430, 1524, 22499, 22794},
		"running time is lost in 1970":                   {494, 666, 1001, 1939},
		"a receipt's uptime is stale":                    {873},
		"an outcome is shown before it is kept":          {706, 846},
		"a damaged inbox makes up verdicts":              {470, 561, 1291},
		"a repeat is accepted with no keeper":            {691},
		"opening waits to copy back what it found":       {2392},
		"a long path never regains its window":           {4907, 6156},
		"half a copy is sent out of order":               {1131},
		"a first try turns up after its repeat":          {5280},
		"a weak leaf gets no address":                    {3323, 5235, 6122},
		"loss is measured far too low":                   {4721},
		"a damaged result comes back unconfirmed":        {4643},
		"mail to oneself is delivered but hidden":        {7515, 8468},
		"a broken ring widens too slowly":                {7538},
		"lost pieces wait out a long timeout":            {8804},
		"a wiped node gives up on its friend early":      {7838, 9036},
		"a long lossy link keeps losing its keys":        {11290},
		"a field drifts short of its anchors":            {851},
		"a record waits for a former home":               {3282},
		"a stall slows the tries on a lossy link":        {1146},
		"damage takes a deadline's clock":                {1809},
		"two waits for a history add up":                 {4462, 6195, 8011},
		"a field does not return after a cut":            {1623},
		"a damaged keeper brings an entry back alone":    {2686},
		"a cursor vouches before a second restart":       {1987, 3710},
		"damage leaves a note alone":                     {8113},
		"a verdict waits behind slow mail":               {2315},
		"a burst to oneself is refused":                  {2106, 6501},
		"a long burst is refused":                        {202891, 206124, 206684},
		"expired letters are settled one by one":         {2991},
		"a falling field is confirmed":                   {200616},
		"a long slow link carries two packets at once":   {219896},
		"letters behind a large body are refused":        {3085, 7709},
		"a restart waits for an election":                {5943, 9464},
		"an old keeper vouches for an old disk":          {4382},
		"a second wipe meets a copy that was begun anew": {9967},
		"keepers hold a stale reading of a clock":        {205401},
		"damage leaves only an entry to oneself":         {223831},
		"a slow copy is taken for a lost one":            {227289},
		"a lossy link is dialled too seldom":             {229431},
		"a slow friend makes a damaged inbox guess":      {248243},
		"a long wait behind a large body is refused":     {221555},
		"a far landmark restarts":                        {203085, 208437, 234952},
		"a blackout leaves only far landmarks":           {204848},
		"a step while catching up passes for time off":   {270312},
		"a full disk holds up a copy":                    {275993},
		"a last question goes to an old address":         {274347},
		"word of a lost field is stranded":               {271365},
		"an intact disk doubts its own letter":           {1210154},
		"a link that loses most packets holds mail up":   {2014947, 2018653, 2037451},
		"a longer delay is taken for a queue":            {2032597},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(bug, " ", seed), func(t *testing.T) {
				t.Parallel()
				if r := networkTrial(seed).Run(); fails(r) && !onlySlow(r, slices.Concat(slowNetworkSeeds, slowWithSomeDice)) {
					t.Error(r)
				}
			})
		}
	}
}

// A catch-up, a refill and a new letter's copy take about 29 of the 30 s of one slow link, so a quarter of all dice
// make an outcome a second or two late. If slow copies were taken for lost ones, all would.
func TestALinkThatCopiesFillIsMostlyOnTime(t *testing.T) {
	long.Test(t)
	const dice = 32
	late := lateDice(t, networkTrial(228132), dice)
	if late > dice/2 {
		t.Errorf("%d of %d dice are late", late, dice)
	}
	t.Run("always", func(t *testing.T) {
		knownissue.Expect(t, "Mail across a slow or flooded link can be over 30 s late")
		if late > 0 {
			t.Errorf("%d of %d dice are late", late, dice)
		}
	})
}

// A damaged node fetches 135 kB over 64 kbit/s with 14% loss, which takes most of the 30 s. One die in forty is a second or two late.
func TestACatchUpOverALossyLinkIsMostlyOnTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const dice = 32
	if late := lateDice(t, networkTrial(8113), dice); late > dice/8 {
		t.Errorf("%d of %d dice are late", late, dice)
	}
}

// A link loses nine packets in ten, and is given up after 6 s. The look-up, the question and the letter then go the other
// way round a ring, where a round trip takes 10 s. That is late with about half of all dice.
func TestALetterIsOnTimeAcrossALinkThatLosesMostPackets(t *testing.T) {
	knownissue.Expect(t, "A link that loses most packets can make mail late")
	for dice := range uint64(6) {
		trial := networkTrial(2008059)
		trial.Seed += dice
		if r := trial.Run(); fails(r) {
			t.Error(r)
		}
	}
}

func TestSeedsOfEachAimThatOnceFailed(t *testing.T) {
	long.Test(t)
	for bug, trial := range map[string]Trial{
		"late records fail a role's newer letter":      NewTrial(10528, AtRoles),
		"a reader with no cursor gets no mark":         NewTrial(660017654, AtAll),
		"a node answers from an old image":             NewTrial(81000016, AtHistory),
		"a passed letter fails early":                  NewTrial(73102606, AtAll),
		"a true mark is called false":                  NewTrial(851216665, AtMail),
		"damage makes an alert skip a name":            NewTrial(77302269, AtAlerts),
		"an alert's passed letter fails early":         NewTrial(16983, AtAlerts),
		"a friend's mended disk is never used again":   NewTrial(1669, AtMail),
		"two nodes stop each other after a detour":     NewTrial(83208708, AtMail),
		"a friend is taken to be full for good":        NewTrial(65, AtMail),
		"a sender names a last that is lost":           NewTrial(19649, AtMail),
		"a letter below last stays pending":            NewTrial(15678, AtNetwork),
		"a real name is taken for a mistyped one":      NewTrial(18176, AtNetwork),
		"a cancelled letter comes back without a body": NewTrial(38526, AtMail),
		"a second catch-up makes an era look young":    NewTrial(1995002896, AtAll),
		"an era that knew no earlier one hides time":   NewTrial(9301416, AtFlood),
		"two eras' terms alternate, and an age is low": NewTrial(9301433, AtFlood),
		"a dark step of the date ages a letter":        NewTrial(9301036, AtFlood),
		"an alert waits for its letter to itself":      NewTrial(9100571, AtFlood),
		"a full name forgets a hidden letter":          NewTrial(5400147, AtFlood),
		"a backlog ends an era":                        NewTrial(1280200394, AtAll),
		"a late friend times a restart vaguely":        NewTrial(1280200949, AtAll),
		"a late friend times a catch-up vaguely":       NewTrial(1280201238, AtAll),
		"a misled node finds it out":                   NewTrial(7021321, AtAll),
		"a friend must dial a node on an image":        NewTrial(7000603, AtHistory),
		"a round trip spans a pause":                   NewTrial(16224, AtMail),
		"the run ends before a late client looks":      NewTrial(107222, AtMail),
		"a pause passes for a slow friend":             NewTrial(12496, AtAll),
		"a lapse is shown before it is stored":         NewTrial(10971, AtNetwork),
		"a second copy waits on a lossy link":          NewTrial(9199897, AtAll),
		"a copy goes round a cut link":                 NewTrial(9222297, AtAll),
		"a cursor of a lost branch passes a letter":    NewTrial(9104473, AtAll),
		"a marked trim drops the last copy of a body":  NewTrial(10013665, AtAll),
		"a friend on an old disk drops too soon":       NewTrial(20003365, AtAll),
		"a late client sees an erased entry":           NewTrial(30090663, AtAll),
		"a card is removed during a restore":           NewTrial(7400232, AtFriends),
		"a card is removed during a second restore":    NewTrial(601100489, AtFriends),
		"cards are removed during several restores":    NewTrial(601100930, AtFriends),
		"a new friend has yet to be refilled":          NewTrial(2748, AtFriends),
		"an image is put back twice":                   NewTrial(83100534, AtMail),
		"every friend is given up":                     NewTrial(9169710, AtAll),
		"a fetched letter outlives its term":           NewTrial(82002037, AtMail),
		"a letter outlives its term's damaged record":  NewTrial(82003036, AtMail),
		"only its batches show that a term is lost":    NewTrial(110230444, AtDisks),
		"a restart lets a mark stand in for a copy":    NewTrial(111300972, AtAll),
		"a lost term makes a new letter unknown":       NewTrial(82006231, AtMail),
		"a lost term keeps a letter from settling":     NewTrial(84005018, AtLimits),
		"a friend's old disk makes a letter unknown":   NewTrial(82006721, AtMail),
		"an old hole makes a cursor repeat":            NewTrial(82005121, AtMail),
		"a slow link makes mail late":                  NewTrial(85000050, AtLinks),
		"a withheld outcome gives 503 after a restart": NewTrial(6500693, AtLimits),
		"own mail is listed behind a withheld outcome": NewTrial(6500073, AtAlerts),
		"a disowned letter turns up":                   NewTrial(73103922, AtAll),
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			if r := trial.Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

func TestASeedRepeatsItsRun(t *testing.T) {
	for seed := range uint64(5) {
		if a, b := NewTrial(seed, AtAll).Run(), NewTrial(seed, AtAll).Run(); !reflect.DeepEqual(a, b) {
			t.Errorf("seed %d gave\n%s\nand\n%s", seed, a.Report.Verdict(), b.Report.Verdict())
		}
	}
}

func TestTheQuickSliceHasEveryShapeFaultAndClient(t *testing.T) {
	clients := map[scenario.Clients]bool{}
	drawn, actions := map[string]bool{}, map[scenario.Action]bool{}
	for seed := range uint64(quickSeeds) {
		trial := NewTrial(1+seed, AtAll)
		drawn[trial.Shape], clients[trial.Clients] = true, true
		for _, f := range trial.Faults {
			actions[f.Action] = true
		}
	}
	if len(drawn) != len(shapes) || len(actions) != int(scenario.Calm)+1 || len(clients) != int(scenario.Mixed)+1 {
		t.Errorf("only %q and %v", slices.Sorted(maps.Keys(drawn)), slices.Sorted(maps.Keys(actions)))
	}
}

// Two nodes that have both moved can't find each other, though the scenario says that they are joined.
func TestAFailureIsFoundAndShrunk(t *testing.T) {
	s := &scenario.Scenario{
		Towns: []string{""}, Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}}, Links: []scenario.Link{{B: 1, KbitPerS: 250}},
		Faults: []scenario.Fault{
			{At: time.Second, Action: scenario.Pause}, {At: 2 * time.Second, Action: scenario.Resume},
			{At: 3 * time.Second, Action: scenario.Move}, {At: 3 * time.Second, Action: scenario.Move, Target: 1},
		},
	}
	for i := range 6 {
		s.Traffic = append(s.Traffic, scenario.Row{At: time.Duration(i) * time.Second, To: 1, Bytes: 10, Deadline: time.Hour})
	}
	failed := Trial{Seed: 7, Scenario: s}.Run()
	if text := failed.String(); !strings.HasPrefix(text, "seed 7 ") || !strings.Contains(text, "never, late_resume") {
		t.Fatal(text)
	}
	if small := Shrink(failed); len(small.Traffic) != 1 || len(small.Faults) != 2 || strings.Count(small.Story(), "move") != 2 {
		t.Error(small.Story())
	}
	if trace := failed.Trace(); !strings.Contains(trace, "row 0 read at b") || !strings.Contains(trace, "row 0 is delivered at a") {
		t.Error(trace)
	}
	// Short deadlines end each wait early. The probe shows that it would never have ended.
	for i := range s.Traffic {
		s.Traffic[i].Deadline = time.Minute
	}
	if r := (Trial{Seed: 7, Scenario: s}).Run(); r.Problems[0].Harm != report.Stuck {
		t.Error(r)
	}
}

// A hub is rolled back before it has answered an offer to itself. A late friend brings back the first try's entry.
func TestARepeatToOneselfOutlivesItsFirstTry(t *testing.T) {
	for _, seed := range []uint64{327, 333, 345} {
		trial := networkTrial(326)
		trial.Seed = seed
		if r := trial.Run(); fails(r) {
			t.Error(r)
		}
	}
}

// Each trial loses two or more disks. It is played under its own seed, which is first, and others that once failed.
func TestSeveralLostDisks(t *testing.T) {
	long.Test(t)
	for bug, seeds := range map[string][]uint64{
		"a damaged keeper has a record and not its entry":       {245881, 245897},
		"a repeat arrives after its first try was expired":      {818604, 818616, 818634},
		"a damaged disk's letter leaves before a keeper has it": {2024337},
		"a wiped node's only keeper is rolled back":             {227765, 227792},
		"a damaged node's keepers are rolled back or damaged":   {244827, 244830, 244831, 244835, 244837},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(bug, " ", seed), func(t *testing.T) {
				t.Parallel()
				trial := networkTrial(seeds[0])
				trial.Seed = seed
				if r := trial.Run(); fails(r) {
					t.Error(r)
				}
			})
		}
	}
}
