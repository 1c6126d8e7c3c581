package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// say prints a command's result. A failed write is an error, so that nothing is acknowledged that was not shown.
func say(format string, args ...any) error {
	_, err := fmt.Printf(format+"\n", args...)
	return err
}

// note prints what is meant for a person, and not for a pipe.
func note(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

func sayJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }

// sayTable prints rows of tab-separated cells in columns.
func sayTable(rows []string) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.Join(rows, "\n"))
	return w.Flush()
}

// printable escapes all that a terminal would act on, or that is not UTF-8, and writes newline for each line break.
// The joiners stay, because Persian, Indic scripts and emoji need them.
func printable(text, newline string) string {
	var b strings.Builder
	for text = strings.ReplaceAll(text, "\r\n", "\n"); text != ""; {
		plain := 0
		for plain < len(text) && ' ' <= text[plain] && text[plain] <= '~' {
			plain++
		}
		if b.WriteString(text[:plain]); plain == len(text) {
			break
		}
		text = text[plain:]
		c, size := utf8.DecodeRuneInString(text)
		switch {
		case c == '\n':
			b.WriteString(newline)
		case c == utf8.RuneError && size == 1, !unicode.IsGraphic(c) && c != '\t' && !unicode.Is(unicode.Join_Control, c):
			b.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		default:
			b.WriteRune(c)
		}
		text = text[size:]
	}
	return b.String()
}

// wrap breaks printable text before a terminal of so many columns would, and indents the rows that it adds. For 0 columns
// it does nothing. Terminals differ on widths, so each character counts as the widest that it can be.
func wrap(text string, columns int, indent string) string {
	if columns <= 0 {
		return text
	}
	const tab, firstWide = 8, 0x1100
	var b strings.Builder
	used := 0
	for _, c := range text {
		width := 1
		switch {
		case c == '\n':
			width, used = 0, 0
		case c == '\t':
			width = tab
		case c >= firstWide:
			width = 2
		}
		if used += width; used > columns {
			b.WriteString("\n" + indent)
			used = len(indent) + width
		}
		b.WriteRune(c)
	}
	return b.String()
}
