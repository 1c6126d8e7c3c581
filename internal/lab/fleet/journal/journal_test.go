//go:build linux

package journal

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const head = `{"format":"voltmesh-journal","version":1,"share":"s"}` + "\n"

func TestGoesOnAfterAnyCut(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "journal"), head+`{"at_ns":1}`+"\n"+`{"at_ns":2}`+"\n"
	for cut := len(head); cut <= len(text); cut++ {
		if err := os.WriteFile(path, []byte(text[:cut]), 0o600); err != nil {
			t.Fatal(err)
		}
		for round := range 2 {
			entries := 0
			j, err := Open(path, "s", func(e Entry) error {
				if entries++; e.At != time.Duration(entries) {
					t.Errorf("entry %d is %+v", entries, e)
				}
				return nil
			})
			if want := strings.Count(text[:cut], "\n") - 1 + round; err != nil || entries != want {
				t.Fatalf("%q gave %d entries (%v), want %d", text[:cut], entries, err, want)
			}
			if _, err := Open(path, "s", nil); err == nil {
				t.Error("two labs have the journal")
			}
			if err := errors.Join(j.Append(Entry{At: time.Duration(entries + 1)}), j.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestLeavesOtherFilesAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	for text, want := range map[string]string{
		"notes":                                "not a journal",
		"notes\n":                              "not a journal",
		strings.Replace(head, "1", "2", 1):     "version 2",
		strings.Replace(head, `"s"`, `"t"`, 1): "another run",
		head + "{\n{}\n":                       "line 2",
	} {
		_ = os.WriteFile(path, []byte(text), 0o600)
		_, err := Open(path, "s", func(Entry) error { return nil })
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), want) || string(after) != text {
			t.Errorf("%q gave %v and became %q, want %q", text, err, after, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(head + `{"at_ns":1,"reads":[{"Node":1}],"cursor":"c"}` + "\n{")
	f.Fuzz(func(t *testing.T, text string) {
		whole, err := read(strings.NewReader(text), "s", func(Entry) error { return nil })
		if err == nil && int(whole) != strings.LastIndexByte(text, '\n')+1 {
			t.Errorf("%d bytes of %q are taken as whole", whole, text)
		}
	})
}
