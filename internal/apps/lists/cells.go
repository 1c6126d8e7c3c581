package lists

import (
	"regexp"
	"strings"
)

// ByteOrderMark begins a table for a spreadsheet, which would otherwise take it for the system's code page.
const ByteOrderMark = "\ufeff"

const month = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|january|february|march|april|june|july|august|sept|september|october|november|december)`

// value matches what a spreadsheet reads as a number, a date, a time or a truth value.
var value = regexp.MustCompile(`(?i)^\s*(?:true|false|[-+ .,:/()%$e]*\d[-+\d .,:/()%$e]*(?:[ap]m)?|[-\d ./]*` + month + `[-, ./]*\d[-\d, ./]*|\d[-\d ./]*` + month + `)\s*$`)

// AsText keeps a spreadsheet from taking a cell for a formula or a value. Where the comma is the decimal sign, it
// begins a new cell at each semicolon too.
func AsText(cell string) string {
	parts := strings.Split(cell, ";")
	for i, part := range parts {
		if strings.IndexAny(strings.TrimLeft(part, " \t\r\n\""), "=+-@＝＋－＠") == 0 || i == 0 && value.MatchString(cell) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
