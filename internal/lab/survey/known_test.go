package survey

import (
	"slices"
	"sync"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
)

// journal/late-on-thin-cuts.md has the causes of most.
func TestSeedsThatAreKnownToFail(t *testing.T) {
	const (
		late    = "Mail across a slow or flooded link can be over 30 s late"
		refused = "A flood can have mail refused that the network could carry"
	)
	for name, c := range map[string]struct {
		issue string
		seed  uint64
		nodes int
		calm  bool
	}{
		"a flood after a split":                  {late, 77002, 100, false},
		"a town returns behind a thin bridge":    {late, 61002, 300, false},
		"a thousand large letters fail at once":  {late, 62, 100, false},
		"pieces of failed letters still cross":   {late, 43071, 100, false},
		"stranded mail passes full bridges":      {late, 43000, 100, false},
		"a crowd on a ring is minutes late":      {late, 1490027, 60, false},
		"a crowd is refused after crashes":       {refused, 1490207, 60, false},
		"a fast stream is refused":               {refused, 9045, 60, false},
		"a crowd in one town is refused":         {refused, 9085, 60, false},
		"light mail is refused on a chain":       {refused, 9114, 60, false},
		"look-ups fill a backlog's bridge":       {late, 791038, 0, false},
		"a backlog crosses a star":               {late, 791043, 0, false},
		"a crowd begins at once":                 {late, 930234, 60, false},
		"light mail fills a bridge":              {refused, 1390175, 60, false},
		"busy links seem jammed":                 {refused, 1390106, 60, false},
		"copies share a leaf's thin link":        {late, 43037, 100, false},
		"the other side of a ring has room":      {late, 43039, 100, false},
		"a crowd is judged by too small a share": {refused, 121, 100, true},
		"look-ups go unanswered in a flood":      {refused, 931050, 0, false},
		"a crowd in a large town is refused":     {refused, 791044, 0, false},
		"a flood fills a ring of thin bridges":   {late, 90, 100, false},
		"one stream is judged by one path":       {refused, 77006, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.Expect(t, c.issue)
			p := NewPlan(c.seed, c.nodes)
			if c.calm {
				p.Weathers = nil
			}
			if r := p.Play(1); !r.Passed() {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

func TestSeedsThatAreKnownToFailOnSharedMedia(t *testing.T) {
	for issue, seed := range map[string]uint64{
		"A flood on shared channels makes mail late": 830012,
	} {
		t.Run(issue, func(t *testing.T) {
			knownissue.Expect(t, issue)
			p := NewPlan(seed, 60)
			p.Media = true
			if r := p.Play(1); !r.Passed() {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	long.Test(t)
	for name, p := range map[string]Plan{
		"twin bridges are not quite full":      NewPlan(88013, 60),
		"a field ends before a twin bridge":    NewPlan(750184, 60),
		"receipts wait behind look-ups":        NewPlan(750073, 60),
		"full bridges have one price":          NewPlan(1390134, 60),
		"many names queue at one bridge":       NewPlan(1390146, 60),
		"overtaken pieces cross twice":         NewPlan(760087, 60),
		"copies fill some of a sender's links": NewPlan(43032, 100),
		"a crowd writes to a name that is off": NewPlan(750600368, 60),
		"two friends follow different anchors": NewPlan(760100616, 60),
		"a stream outruns its first guess":     NewPlan(760100074, 60),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := p.Play(1); !r.Passed() {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

func TestBacklogsCrossThinBridgesInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	p := NewPlan(43007, 100)
	if r := p.Play(1); !r.Passed() {
		t.Errorf("%s\n%+v", p, r.Problems)
	}
}

// These seeds pass or fail by the luck of their dice. So each is played with several, and may be only late, and little
// more so than at v0.6. journal/seeds-that-passed-by-luck.md has the rates.
func TestSeedsThatAreLateWithSomeDice(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		plan     Plan
		dice     int
		mostLate int // letters that are late or refused, with all those dice together
	}{
		"one timeout makes a name seem off":    {NewPlan(1390105, 60), 3, 0},
		"a flood fills a ring of thin bridges": {NewPlan(90, 100), 8, 200},
		"a crowd in a large town is refused":   {NewPlan(791044, 0), 1, 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			results := make([]*Result, c.dice)
			var all sync.WaitGroup
			for d := range results {
				all.Go(func() { results[d] = c.plan.playWithDice(1, uint64(d)) })
			}
			all.Wait()
			late := 0
			for d, r := range results {
				if slices.ContainsFunc(r.Problems, func(p Problem) bool { return !p.Late || p.Kind == "loud" || p.Kind == "unsettled" }) {
					t.Fatalf("dice %d of %s\n%+v", d, c.plan, r.Problems)
				}
				late += r.Report.Violations.Total()
			}
			if late > c.mostLate {
				t.Errorf("%d letters are late or refused in %d plays of %s", late, c.dice, c.plan)
			}
		})
	}
}

func TestAFloodOnARingOfThinBridgesIsOnTimeWithOtherDice(t *testing.T) {
	knownissue.Expect(t, "Mail across a slow or flooded link can be over 30 s late")
	for d := range uint64(3) {
		p := NewPlan(90, 100)
		p.Seed += (d + 1) << 40
		if r := p.Play(1); !r.Passed() {
			t.Fatalf("%s\n%+v", p, r.Problems)
		}
	}
}
