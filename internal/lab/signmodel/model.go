// Package signmodel checks, in every state of a small system, the rules by which a node judges the data/ that it starts on.
// They are in packages store and folder. Package mailmodel takes their results as given.
//
// A node confirms up to three records, and data/ leads to one of three places. Friends lose nothing. Each step is atomic,
// so crashes within a step are left to the tests of the store.
package signmodel

import (
	"fmt"
	"slices"
)

// A Rule can be left out of a run, to show what it is for.
type Rule int

// The rules.
const (
	// DiskHasToken: a mount is the disk of data/ only if it carries the folder's token. Without it, any mount is.
	DiskHasToken Rule = 1 + iota
	// TokenMoves: the mount on which a node does without its disk gets the token.
	TokenMoves
	// StopIsTakenBack: a node that cannot remove data.stopped writes nothing.
	StopIsTakenBack
	// FirstStoreNeedsProof: a store that names no owner opens only on a friend's proof. Without it, its file times may do.
	FirstStoreNeedsProof
)

// A Run says what may happen besides starts, stops and kills.
type Run struct {
	Mounts   bool // data/ leads elsewhere, is emptied, or is given up
	Copies   bool // data/ is copied, and the copy put back
	ReadOnly bool // the folder outside data/ takes no writes for a time
	Stranger bool // the node begins with a store of format 1, which may be swapped for another node's
	Without  Rule
}

// The places. The folder's own data/ is no mount. The others are, as a disk is, or an empty mount point that is bound there.
const bare, places = 0, 3

type sign uint8

const (
	absent sign = iota
	empty
	raised // that place may have what no friend knows of
)

type records uint8 // one bit for each

const allRecords = 0b111

type state struct {
	at                int
	has               [places]records
	confirmed, copied records // by the node; to friends
	running, readOnly bool

	token              int // the place that has it, or bare
	mounted, unmounted sign

	stopped, saved, isCopy bool
	stoppedAt, savedHas    records

	nameless, foreign, timesShowMove bool

	broken string
}

// Check returns the number of states that it saw, and a shortest way to a broken promise if there is one.
func (r Run) Check() (states int, trace []string) {
	first := state{nameless: r.Stranger}
	ways := map[state][]string{first: nil}
	for queue := []state{first}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if from.broken != "" {
			return len(ways), append(ways[from], from.broken)
		}
		r.steps(from, func(name string, possible bool, change func(*state)) {
			if !possible {
				return
			}
			to := from
			change(&to)
			if _, seen := ways[to]; !seen {
				ways[to], queue = append(slices.Clip(ways[from]), name), append(queue, to)
			}
		})
	}
	return len(ways), nil
}

func (r Run) steps(s state, step func(name string, possible bool, change func(*state))) {
	if s.running {
		step("confirm", s.confirmed != allRecords && (!s.stopped || r.Without == StopIsTakenBack), func(s *state) {
			s.has[s.at] |= s.confirmed + 1
			s.confirmed |= s.confirmed + 1
			r.note(s, raised)
		})
		step("copy to friends", true, func(s *state) { s.copied |= s.has[s.at]; r.note(s, empty) })
		step("kill", true, func(s *state) { s.running = false })
		step("stop", !s.readOnly, func(s *state) { s.running, s.stopped, s.stoppedAt = false, true, s.has[s.at] })
		return
	}
	step("start", !s.nameless || r.Without == FirstStoreNeedsProof && !s.timesShowMove, r.start)
	step("start with a friend's proof", s.nameless && !s.foreign, r.start)
	for place := range places {
		step(fmt.Sprint("data/ leads to place ", place), r.Mounts, func(s *state) { s.at = place })
	}
	step("empty data/", r.Mounts, func(s *state) { s.has[s.at] = 0 })
	step("give the other places up", r.Mounts, func(s *state) {
		_, other := r.signs(s)
		kept := s.has[s.at]
		*other, s.has = absent, [places]records{}
		s.has[s.at] = kept
	})
	step("save a copy", r.Copies, func(s *state) { s.saved, s.savedHas = true, s.has[s.at] })
	step("put it back", s.saved, func(s *state) { s.has[s.at], s.isCopy = s.savedHas, true })
	step("the folder turns read-only, or back", r.ReadOnly, func(s *state) { s.readOnly = !s.readOnly })
	step("move a stranger's store in", s.nameless, func(s *state) { s.foreign, s.timesShowMove = true, true })
	step("write a stranger's store over it", s.nameless, func(s *state) { s.foreign = true })
}

func (r Run) signs(s *state) (here, other *sign) {
	if s.at != bare && (s.at == s.token || r.Without == DiskHasToken) {
		return &s.mounted, &s.unmounted
	}
	return &s.unmounted, &s.mounted
}

func (r Run) note(s *state, now sign) {
	if here, _ := r.signs(s); !s.readOnly {
		*here = now
	}
}

func (r Run) adopt(s *state) {
	if s.at != bare && !s.readOnly && (s.token == bare || r.Without != TokenMoves) {
		s.token = s.at
	}
}

func (r Run) start(s *state) {
	if s.mounted == absent {
		r.adopt(s)
	}
	here, other := r.signs(s)
	whole := s.isCopy && s.stopped && !s.readOnly && s.stoppedAt == s.has[s.at]
	if *other == raised && !whole {
		return // it waits for that place
	}
	switch lacks := s.confirmed &^ s.has[s.at]; {
	case s.foreign:
		s.broken = "it shows another node's mail"
	case whole && lacks&s.copied != 0:
		s.broken = "an old copy passes for the latest"
	case lacks&^s.copied&(s.has[0]|s.has[1]|s.has[2]) != 0:
		s.broken = "it opens without mail that a disk still has"
	}
	s.has[s.at] |= s.copied
	s.running, s.isCopy, s.nameless = true, false, false
	if was := max(*here, *other, empty); !s.readOnly {
		r.adopt(s)
		s.mounted, s.unmounted, s.stopped, s.stoppedAt = absent, absent, false, 0
		r.note(s, was)
	}
}
