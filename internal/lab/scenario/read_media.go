package scenario

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

var mediaFile = file{"media.csv", []string{
	"medium", "modem", "kbit_s", "keyup_ms", "slot_ms", "persist", "burst", "frame", "airtime", "queue",
}, 1, MaxLinks, (*loader).media}

// A label is a medium as links.csv gives it, and as media.csv may then change it.
type label struct {
	Medium
	links []int
	set   bool // by media.csv
}

// rate reads a link's kbit_s. It is whole unless the link is on a medium, whose own rate is the lowest of its links'.
func (l *loader) rate(t *table, kind Kind) int {
	name := fold(t.text(6))
	if name == "" {
		return t.whole(4, 1, MaxKbitPerS)
	}
	rate := t.amount(4, leastKbitPerS, MaxKbitPerS, true)
	if t.err != nil {
		return 0
	}
	known := l.labelNamed[name]
	if known == nil {
		known = &label{Medium: Medium{Label: strings.Clone(name), Modem: KISS, KbitPerS: rate}}
		l.labelNamed[known.Label], l.labels = known, append(l.labels, known)
	}
	modem := known.Modem
	if kind != Radio || rate >= ThinKbitPerS {
		modem = Bridge
	}
	known.Medium, known.links = NewMedium(known.Label, modem, min(rate, known.KbitPerS)), append(known.links, len(l.Links))
	return int(math.Ceil(rate))
}

// media reads what differs from the defaults. An empty cell keeps one.
func (l *loader) media(t *table) {
	for t.next() {
		known := l.labelNamed[fold(t.word(0))]
		if known == nil || known.set {
			t.fail("the medium %.80q is listed twice, or no row of links.csv names it", t.text(0))
			return
		}
		modem, rate := known.Modem, known.KbitPerS
		if i := slices.Index(modemNames, fold(t.text(1))); i >= 0 {
			modem = Modem(i)
		} else if t.text(1) != "" {
			t.fail("modem is %.40q, which is not one of %s", t.text(1), strings.Join(modemNames, ", "))
		}
		if t.text(2) != "" {
			rate = t.amount(2, leastKbitPerS, MaxKbitPerS, true)
		}
		m := NewMedium(known.Label, modem, rate)
		for i, into := range []*time.Duration{&m.KeyUp, &m.Slot} {
			if t.text(3+i) != "" {
				*into = t.duration(3+i, time.Millisecond, 0, longestKeyUp)
			}
		}
		for i, into := range []*int{&m.Persist, &m.Burst, &m.Frame, &m.Airtime, &m.Queue} {
			if t.text(5+i) != "" {
				*into = t.whole(5+i, 0, mostQueued)
			}
		}
		if err := m.Check(); err != nil {
			t.fail("%w", err)
		} else if l.senders(modem, known.links) == nil {
			t.fail("an uplink is one home's, but the links of %.80q have no end in common", known.Label)
		}
		known.Medium, known.set = m, true
	}
}

// shareMedia puts the links on their media, once those are as the files say.
func (l *loader) shareMedia() {
	for _, known := range l.labels {
		l.Share(known.Medium, known.links)
	}
}

// cells are the medium's row of media.csv.
func (m Medium) cells() []string {
	unlessZero := func(v int) string {
		if v == 0 {
			return ""
		}
		return strconv.Itoa(v)
	}
	return []string{m.Label, m.Modem.String(), decimal(m.KbitPerS), in(time.Millisecond, m.KeyUp), in(time.Millisecond, m.Slot),
		strconv.Itoa(m.Persist), unlessZero(m.Burst), unlessZero(m.Frame), unlessZero(m.Airtime), unlessZero(m.Queue)}
}
