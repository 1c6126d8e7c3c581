package tally

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestATextCountsAsTheChoiceThatItSurelyMeans(t *testing.T) {
	var questions []struct {
		Ask   []string
		Means map[string][]string
	}
	data, err := os.ReadFile("testdata/choices.json")
	if err = cmp.Or(err, json.Unmarshal(data, &questions)); err != nil || len(questions) == 0 {
		t.Fatal(err)
	}
	for _, q := range questions {
		for want, texts := range q.Means {
			for _, text := range texts {
				if got := choiceOf(q.Ask, strings.TrimSpace(text)); got != slices.Index(q.Ask, want) {
					t.Errorf("%q is choice %d of %q", text, got, q.Ask)
				}
			}
		}
	}
}

func TestAnAnswerOfFormat4CountsUntilAnotherComes(t *testing.T) {
	q := &mail.Alert{Key: "k"}
	number, who := placeOf(q.Key, "home")
	a := Answers{parts: []part{{key: q.Key, books: booksOf(q)}}, ask: []string{"Safe", "Help"}, sheets: sheets{booksOf(q)[2].page(number): []byte(who + "\x00")}}
	before := a.Of("home")
	a.sheets[bookOf(q).page(number)] = sheet{{who, "\x01", mark.Mark{Place: 1}}}.encode()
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
