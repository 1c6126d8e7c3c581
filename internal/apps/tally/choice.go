package tally

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The page's choices.js has the same rules, and both are tested with testdata/choices.json.

// noChoice is what choiceOf returns for any other text.
const noChoice = -1

// reassuring has the signs that may stand around the first choice. Any other, such as "?" or a cross, may take it back.
const reassuring = `.,!¡。、।۔،'"*_()👍👌🙏💪✅✔✓☑❤♥💚💙🙂😊☺😀😃😄😁🤗🎉🏻🏼🏽🏾🏿`

// plainLetters has the small letters that a change of case leaves apart, and the quotes that keyboards put in.
var plainLetters = strings.NewReplacer("i\u0307", "i", "ß", "ss", "‘", "'", "’", "'", "“", `"`, "”", `"`, "\ufe0f", "")

// caseless is the same for a text in any letter case and width. The language is not known, so that goes for the Turkish i too.
// The tables of x/text's cases are too large for a router.
func caseless(text string) string {
	return plainLetters.Replace(strings.ToLower(strings.ToUpper(norm.NFKD.String(text))))
}

func isWordy(c rune) bool { return unicode.In(c, unicode.L, unicode.M, unicode.N) }

func isReassuring(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(reassuring, c) }

// only drops the other characters of a text, but for one that belongs to a number: 1.5 is not 15.
func only(keep func(rune) bool, text string) string {
	var kept []rune
	all := []rune(text)
	for i, c := range all {
		beforeDigit := i+1 < len(all) && unicode.IsNumber(all[i+1])
		if keep(c) || beforeDigit && (!unicode.IsSpace(c) || i > 0 && unicode.IsNumber(all[i-1])) {
			kept = append(kept, c)
		}
	}
	return string(kept)
}

// isTelling keeps the signs that tell apart choices with no letters, or with the same.
func isTelling(c rune) bool {
	return !unicode.IsSpace(c) && !strings.ContainsRune(".,!🏻🏼🏽🏾🏿", c)
}

// choiceOf returns the number of the one choice that a text means.
func choiceOf(ask []string, text string) int {
	if choice := slices.Index(ask, text); choice >= 0 {
		return choice
	}
	text = caseless(text)
	if choice := slices.IndexFunc(ask, func(choice string) bool { return caseless(choice) == text }); choice >= 0 {
		return choice
	}
	for _, keep := range []func(rune) bool{isTelling, isWordy} {
		var matches []int
		for i, choice := range ask {
			if rest := only(keep, text); rest != "" && rest == only(keep, caseless(choice)) {
				matches = append(matches, i)
			}
		}
		if len(matches) == 1 && (matches[0] > 0 || reassures(caseless(ask[0]), text)) {
			return matches[0]
		}
	}
	return noChoice
}

// reassures reports whether a text adds no doubt to the first choice, which means that all is well. Inside the text
// even a comma may: "No, help needed!" is not "No help needed".
func reassures(choice, text string) bool {
	return !strings.ContainsFunc(strings.TrimFunc(text, isReassuring), func(c rune) bool {
		return !isWordy(c) && c != ' ' && c != '\'' && !strings.ContainsRune(choice, c)
	})
}
