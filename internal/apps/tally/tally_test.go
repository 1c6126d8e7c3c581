package tally

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAChoiceCountsInAnyLetterCase(t *testing.T) {
	q := &mail.Alert{Fields: mail.Fields{Ask: []string{"İyiyim", "Yardım", "Straße", "Évacué", "ok", "OK"}}}
	for want, text := range []string{"iyiyim", "YARDIM", "STRASSE", "e\u0301vacue\u0301", "Ok", "OK"} {
		if got := choiceOf(q, text); got != want {
			t.Errorf("%q is choice %d", text, got)
		}
	}
}

func TestAnAnswerOfFormat4CountsUntilAnotherComes(t *testing.T) {
	q := &mail.Alert{Key: "k"}
	number, who := placeOf(q.Key, "home")
	a := Answers{parts: []part{{q.Key, book(q), oldBook(q)}}, ask: []string{"Safe", "Help"}, sheets: sheets{oldBook(q) | number: []byte(who + "\x00")}}
	before := a.Of("home")
	a.sheets[book(q)|number] = sheet{{who, "\x01", mark.Mark{Place: 1}}}.encode()
	if before != "Safe" || a.Of("home") != "Help" {
		t.Error(before, a.Of("home"))
	}
}

func FuzzSheet(f *testing.F) {
	f.Add(sheet{{"who", "said", mark.Mark{Term: 1, Place: 2, Boot: 3}}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := append(parseSheet(data), parseOldSheet(data)...); !slices.Equal(parseSheet(s.encode()), s) {
			t.Error(s)
		}
	})
}
