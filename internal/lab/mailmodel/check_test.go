package mailmodel

import (
	"regexp"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/explore"
)

// The whole model takes minutes and gigabytes. These runs take seconds, and reach every file of rules.
func TestAQuickSlice(t *testing.T) {
	const small = `own-disk-first|read-when-safe|receipt-when-safe|name-previous|remember-ids|ask-every-friend|new-era-in-doubt|friend-admits-loss|` +
		`refusal-everywhere|cursor-is-sign|list-twin-once|keep-last|keep-ack|answer-is-younger|refusal-names-era|token-for-mark|miss-safe-mark|receipt-when-copied|` +
		`show-refusal|drop-when-replaced|replaced-counts-again|wait-in-doubt|keep-unseen|position-names-term|` +
		`take-only-with-blank|old-blank-is-unknown|cursor-passes-alias|restore-in-doubt|cancel-when-safe|mark-covers-floor|keep-termless|sound-needs-no-doubt`
	const ofReceipts = `witness-is-noted|receipt-outweighs-refusal|refusal-names-term|again-when-stored|wait-to-take-again|renew-once`
	for _, c := range []struct {
		name, pattern string
		restore       bool
		runs          int
	}{
		{"systems hold", `ok/(dst-and-friend-acks|fork-both-ends|fork-dst-src-restarts|ask|ask-twice|marks|doubt|doubt-fork|no-room|returns|ask-and-restarts|late|late-src|late-untold|receipts|own-full|termless|fetches)`, false, 18},
		{"random runs hold", `random/built-.*`, false, 10},
		{"each rule is needed", `without/(` + small + `|hole-from-floor|miss-kept|erase-given-up)`, false, 35},
		{"the rule alone was the cause", `without/(` + small + `)`, true, 32},
		{"a cancel must name its id, and a result wait for its copy", `without/(cancel-names-id|uncompared-is-unknown|result-when-safe|verdict-is-copied)`, false, 4},
		{"and they hold if so", `without/(cancel-names-id|uncompared-is-unknown|result-when-safe|verdict-is-copied)`, true, 4},
		{"bars are needed", `without/bar-(is-written|has-an-end)`, false, 2},
		{"bars are enough", `without/bar-has-an-end|ok/bars`, true, 2},
		{"single entries are freed", `without/(free-only-that|keep-free)`, true, 2},
		{"and only those", `without/(free-only-that|keep-free)`, false, 2},
		{"marks hold", `ok/recovered(-and-friend|-no-cursor)?`, false, 3},
		{"marks are needed", `without/(mark-overtaken|mark-past-lost-stretch|mark-with-no-older-cursor|cursor-names-letters|refuse-lost-place)`, false, 5},
		{"what a friend brings back is needed", `without/keep-given-up`, false, 1},
		{"what a friend brings back is enough", `without/keep-given-up`, true, 1},
		{"what outlives a trim or a term needs its rules", `without/(list-all-replaced|strike-old-entries)`, false, 2},
		{"and those are enough", `without/(list-all-replaced|strike-old-entries)`, true, 2},
		{"receipts need their rules", `without/(` + ofReceipts + `)`, false, 6},
		{"and no others", `without/(` + ofReceipts + `)`, true, 6},
		{"shortcuts need their rules", `without/(draft-is-no-letter|rider-is-secret|unasked-only-in-first-term)|limit/unasked`, false, 4},
		{"and hold with them", `without/(draft-is-no-letter|rider-is-secret|unasked-only-in-first-term)|ok/unasked`, true, 4},
		{"an entry cannot be passed with the cursors that there are", `without/cursor-keeps-holes|ok/moved-entry-no-loss`, false, 2},
		{"but could with holes", `without/cursor-keeps-holes`, true, 1},
		{"a doubt may be narrowed only so far", `without/quiet-has-no-verdict`, false, 1},
		{"and that is safe", `without/quiet-has-no-verdict|random/(gists|failed-unsent)`, true, 3},
		{"a sender keeps a fork's mail in order", `without/(two-verdicts-at-sender|remember-last)`, false, 2},
		{"limits are real", `limit/(no-cursor-doubles|fork-and-friend|strict-waits|boot-eras-strand|late-blank)`, false, 5},
	} {
		t.Run(c.name, func(t *testing.T) {
			var out strings.Builder
			checked, surprises := Check(&out, Options{Match: regexp.MustCompile("^" + c.pattern + "$"), Bits: 22, Limit: 1e5, Walks: 1000, Restore: c.restore})
			if checked != c.runs || surprises > 0 {
				t.Errorf("%d of %d runs, %d surprises:\n%s", checked, c.runs, surprises, &out)
			}
		})
	}
}

func TestABrokenPromiseIsASurprise(t *testing.T) {
	r := system("", sound, side{3, 0, 1, 0}, 1, 1, without(askEveryFriend), only(twice))
	r.fails = false
	var out strings.Builder
	_, surprises := explore.Check(&out, []explore.Run{r.explored()}, Options{Match: regexp.MustCompile(""), Bits: 16, Limit: 1e5})
	if surprises != 1 || !strings.Contains(out.String(), "SURPRISE: "+twice) || !strings.Contains(out.String(), "\n    D takes letter 0\n") {
		t.Fatal(&out)
	}
}

// The model sends a cancel with every letter, so that alone must excuse no order.
func TestALetterThatHasOnlyLeftIsNotGivenUp(t *testing.T) {
	var s state
	s.letters[0].cancels, s.ends[dst].fooled = 1, true
	if new(model).givenUpOn(&s, 0) {
		t.Error("later letters may pass it")
	}
}

func TestAnEntryThatIsMovedCanBeHiddenFromAReader(t *testing.T) {
	var out strings.Builder
	checked, surprises := Check(&out, Options{Match: regexp.MustCompile("^limit/moved-entry$"), Limit: 3e5})
	if checked != 1 || surprises > 0 || !strings.Contains(out.String(), readerSkips) {
		t.Error(&out)
	}
}
