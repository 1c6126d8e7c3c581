package thin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/report"
)

const (
	step      = 100 * time.Millisecond
	shortText = 12
	fileBytes = 50_000
	samples   = 5
	// A start is over once the medium has been under calmUse for calmFor.
	calmUse = 0.1
	calmFor = 30 * time.Second
)

// Options are what the plays share.
type Options struct {
	Seed     uint64
	Span     time.Duration // of each measurement, and the longest that a play waits for the medium to fall calm before it
	Patience time.Duration // the longest wait for a single text or file
	Bytes    int           // of a text under load
	AMinute  float64       // the texts that the play "steady" offers
}

// A Result is what one play measured.
type Result struct {
	Text  string
	Air   report.Air // in the time that was measured
	Units float64    // what Air is best divided by
	Unit  string
	Wrong int // texts that came twice, changed or to the wrong node, or that failed
}

// Plays are the names of the plays, in the order in which to show them.
var Plays = []string{"start", "idle", "text", "steady", "load-1", "load-4", "overload", "file"}

var plays = map[string]func(*trial) Result{
	"start": (*trial).start, "idle": (*trial).idle, "text": (*trial).text, "steady": (*trial).steady, "file": (*trial).file,
	"load-1":   func(t *trial) Result { return t.load(1) },
	"load-4":   func(t *trial) Result { return t.load(4) },
	"overload": func(t *trial) Result { return t.load(32) },
}

// A trial is one play on a network of its own.
type trial struct {
	Setup
	Options
	net Network
	log *Log
	err error // once it is set, nothing waits any more
}

// Play makes one of Plays on a fresh network.
func Play(name string, s Setup, o Options, start func(*Log) (Network, error)) (Result, error) {
	t := &trial{Setup: s, Options: o, log: &Log{}}
	if t.net, t.err = start(t.log); t.err != nil {
		return Result{}, t.err
	}
	r := plays[name](t)
	_, _, r.Wrong = t.log.counts()
	return r, errors.Join(t.err, t.net.Close())
}

// until reports whether done came within the limit.
func (t *trial) until(limit time.Duration, done func() bool) bool {
	for end := t.net.Now() + limit; !done(); t.err = t.net.Pass(step) {
		if t.err != nil || t.net.Now() >= end {
			return false
		}
	}
	return true
}

func (t *trial) wait(d time.Duration) { t.until(d, func() bool { return false }) }

func (t *trial) offer(ends [2]int, size int) *Text {
	text := t.log.newText(t.net.Now(), ends, size)
	t.net.Offer(text)
	return text
}

// took is the time from a text's offer until its read, or report.Never seconds.
func (t *trial) took(text *Text) time.Duration {
	if read, _ := t.log.times(text); read > 0 {
		return read - text.offered
	}
	return never
}

const never = report.Never * time.Second

func (t *trial) isRead(text *Text) bool { return t.took(text) != never }

func (t *trial) isSettled(text *Text) bool {
	_, settled := t.log.times(text)
	return settled > 0
}

func seconds(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}

// measure returns what the medium carries during something, and says how busy that kept it.
func (t *trial) measure(do func()) (air report.Air, use string) {
	began, before := t.net.Now(), t.net.Air()
	do()
	air = t.net.Air().Minus(before)
	p := report.NewPeriod(air, max(1, t.net.Now()-began))
	use = fmt.Sprintf("%.1f%% busy, %.1f%% control", 100*min(1, *p.Use), 100*min(1, *p.ControlUse))
	if air.Collided > 0 {
		use += fmt.Sprintf(", %.0f%% of frames collided", 100*float64(air.Collided)/float64(max(1, air.All().Frames)))
	}
	if air.Dropped > 0 {
		use += fmt.Sprintf(", %d dropped", air.Dropped)
	}
	return air, use
}

// prepare has some pairs exchange a first text, one after another, and waits for the medium to fall calm. What it returns is
// empty if all that came about, and is to be shown otherwise.
func (t *trial) prepare(pairs ...[2]int) (doubt string) {
	end := t.net.Now() + t.Patience
	for _, pair := range pairs {
		if text := t.offer(pair, shortText); !t.until(end-t.net.Now(), func() bool { return t.isSettled(text) }) {
			return " (a first text was not settled before this)"
		}
	}
	for end := t.net.Now() + t.Span; t.net.Now() < end && t.err == nil; {
		if air, _ := t.measure(func() { t.wait(calmFor) }); air.Busy.Seconds() < calmUse*calmFor.Seconds() {
			return ""
		}
	}
	return " (it was not calm before this)"
}

// start offers a short text as the nodes start.
func (t *trial) start() Result {
	text := t.offer(t.First, shortText)
	_, use := t.measure(func() { t.until(t.Patience, func() bool { return t.isRead(text) }) })
	air := t.net.Air()
	return Result{Text: fmt.Sprintf("first text after %s and %.1f kB; %s", seconds(min(never, text.offered+t.took(text))), float64(air.All().Bytes)/1000, use),
		Air: air, Units: 1, Unit: "start"}
}

func (t *trial) idle() Result {
	doubt := t.prepare(t.First)
	air, use := t.measure(func() { t.wait(t.Span) })
	return Result{Text: use + doubt, Air: air, Units: t.Span.Minutes(), Unit: "minute"}
}

// single sends one message, and counts all that is on the air until its sender knows and no more mail follows.
func (t *trial) single(size int) (took time.Duration, air report.Air) {
	silence := time.Second + 2*t.Media[0].LeastTime(t.Media[0].Longest())
	air, _ = t.measure(func() {
		text := t.offer(t.First, size)
		if t.until(t.Patience, func() bool { return t.isSettled(text) && t.isRead(text) }) {
			frames, since := int64(0), t.net.Now()
			t.until(t.Span, func() bool {
				if now := t.net.Air().Mail.Frames; now != frames {
					frames, since = now, t.net.Now()
				}
				return t.net.Now() >= since+silence
			})
		}
		took = t.took(text)
	})
	return took, air
}

// text sends a few short texts, some seconds apart, and shows the one with the median of the bytes.
func (t *trial) text() Result {
	doubt, dice := t.prepare(t.First), draw.New(t.Seed, 1)
	var results []Result
	for ; len(results) < samples; t.wait(dice.During(3*time.Second, 6*time.Second)) {
		took, air := t.single(shortText)
		r := Result{Air: air, Units: 1, Unit: "text"}
		r.Text = fmt.Sprintf("%d bytes take %d bytes in %d frames, and are read after %s%s", shortText, r.Air.All().Bytes, r.Air.All().Frames, seconds(took), doubt)
		if results = append(results, r); took == never {
			return r
		}
	}
	slices.SortStableFunc(results, func(a, b Result) int { return cmp.Compare(a.Air.All().Bytes, b.Air.All().Bytes) })
	return results[len(results)/2]
}

func (t *trial) file() Result {
	doubt := t.prepare(t.First)
	took, air := t.single(fileBytes)
	return Result{Text: fmt.Sprintf("%d kB are read after %s, with %.0f kB on the air%s", fileBytes/1000, seconds(took), float64(air.All().Bytes)/1000, doubt),
		Air: air, Units: 1, Unit: "file"}
}

// steady offers texts at random times, whatever becomes of them.
func (t *trial) steady() Result {
	doubt, dice := t.prepare(t.Pairs...), draw.New(t.Seed, 2)
	var texts []*Text
	air, use := t.measure(func() {
		began := t.net.Now()
		for at := range dice.Arrivals(t.AMinute/60, t.Span) {
			t.wait(began + at - t.net.Now())
			texts = append(texts, t.offer(draw.OneOf(dice, t.Pairs...), t.Bytes))
		}
		t.wait(began + t.Span - t.net.Now())
	})
	if len(texts) == 0 {
		return Result{Text: "no text was offered in that time", Air: air, Units: 1, Unit: "play"}
	}
	t.until(t.Span, func() bool { return !slices.ContainsFunc(texts, func(text *Text) bool { return !t.isRead(text) }) })
	var waits []time.Duration
	for _, text := range texts {
		waits = append(waits, t.took(text))
	}
	slices.Sort(waits)
	return Result{Text: fmt.Sprintf("%d texts at %g a minute: median %s, p99 %s; %s%s", len(texts), t.AMinute,
		seconds(waits[len(waits)/2]), seconds(waits[(len(waits)*99+99)/100-1]), use, doubt), Air: air, Units: float64(len(texts)), Unit: "text"}
}

// load keeps so many texts under way for each pair.
func (t *trial) load(window int) Result {
	doubt, underWay := t.prepare(t.Pairs...), make([][]*Text, len(t.Pairs))
	readsBefore, refusalsBefore, _ := t.log.counts()
	air, use := t.measure(func() {
		t.until(t.Span, func() bool {
			for i, pair := range t.Pairs {
				for underWay[i] = slices.DeleteFunc(underWay[i], t.isSettled); len(underWay[i]) < window; {
					underWay[i] = append(underWay[i], t.offer(pair, t.Bytes))
				}
			}
			return false
		})
	})
	reads, refusals, _ := t.log.counts()
	reads, refusals = reads-readsBefore, refusals-refusalsBefore
	parts := []string{fmt.Sprintf("%.1f texts a minute with %d under way for each pair", float64(reads)/t.Span.Minutes(), window)}
	if reads > 0 {
		parts = append(parts, fmt.Sprintf("%d bytes each", air.All().Bytes/int64(reads)))
	}
	if refusals > 0 {
		parts = append(parts, fmt.Sprintf("%d refusals", refusals))
	}
	return Result{Text: strings.Join(parts, ", ") + "; " + use + doubt, Air: air, Units: float64(max(1, reads)), Unit: "text"}
}
