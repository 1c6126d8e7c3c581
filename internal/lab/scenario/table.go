package scenario

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	headerWithin = 64 << 10 // bytes from the top of a file
	maxFileBytes = 4 << 30
)

// A table is a CSV file as a person or a spreadsheet saved it. Its cells are fetched by their place in the list
// of wanted columns. After the first error, fetches return zero values and next returns false.
type table struct {
	file    string
	columns []string
	place   []int // of each wanted column in a record, or -1
	width   int
	above   int // lines up to the header, which the CSV reader did not see
	reader  *csv.Reader
	record  []string
	line    int
	rows    int
	limit   int
	err     error
}

// newTable finds the header: the first line that names the first `required` columns, in any order.
func newTable(file string, r io.Reader, columns []string, required, limit int) *table {
	t := &table{file: file, columns: columns, limit: limit}
	text := bufio.NewReaderSize(&lineEnds{Reader: transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder()))}, headerWithin)
	top, err := text.Peek(headerWithin)
	if err != nil && err != io.EOF {
		t.err = fmt.Errorf("%s: %w", file, err)
		return t
	}
	closest, missing, offset := 1, columns[:required], 0
	for line := range bytes.Lines(top) {
		t.above++
		offset += len(line)
		for _, comma := range ",;\t|" {
			names, _ := newCSV(bytes.NewReader(line), comma).Read() // a line that isn't CSV isn't the header
			for i, name := range names {
				names[i] = headerSpelling.Replace(strings.ToLower(strings.TrimSpace(name)))
			}
			absent := slices.DeleteFunc(slices.Clone(columns[:required]), func(c string) bool { return slices.Contains(names, c) })
			if len(absent) == 0 {
				_, t.err = text.Discard(offset)
				t.reader, t.line = newCSV(text, comma), t.above
				t.locate(names)
				return t
			}
			if len(absent) < len(missing) {
				closest, missing = t.above, absent
			}
		}
	}
	t.line = closest
	t.fail("the header lacks %s; it should be %s", strings.Join(missing, ", "), strings.Join(columns, ","))
	return t
}

// lineEnds turns CR and CRLF into LF. The CSV reader takes a lone CR for part of a cell.
type lineEnds struct {
	io.Reader
	afterCR bool
}

func (l *lineEnds) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	kept := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			kept = append(kept, '\n')
		} else if b != '\n' || !l.afterCR {
			kept = append(kept, b)
		}
		l.afterCR = b == '\r'
	}
	return len(kept), err
}

var headerSpelling = strings.NewReplacer(" ", "_", "-", "_")

func newCSV(r io.Reader, comma rune) *csv.Reader {
	reader := csv.NewReader(r)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = comma, -1, true
	reader.TrimLeadingSpace = comma != '\t'
	return reader
}

func (t *table) locate(names []string) {
	t.width = len(names)
	for _, column := range t.columns {
		i := slices.Index(names, column)
		if i >= 0 && slices.Contains(names[i+1:], column) {
			t.fail("the header names %s twice", column)
		}
		t.place = append(t.place, i)
	}
}

func (t *table) fail(format string, args ...any) {
	if t.err == nil {
		t.err = fmt.Errorf("%s:%d: %w", t.file, t.line, fmt.Errorf(format, args...))
	}
}

func filled(cell string) bool { return strings.TrimSpace(cell) != "" }

// next moves to the next row that is not empty.
func (t *table) next() bool {
	for t.err == nil {
		record, err := t.reader.Read()
		if err == io.EOF {
			break
		}
		if err != nil {
			if parse, ok := errors.AsType[*csv.ParseError](err); ok {
				t.line, err = t.above+parse.StartLine, parse.Err
			}
			t.fail("%w", err)
			break
		}
		if !slices.ContainsFunc(record, filled) {
			continue
		}
		line, _ := t.reader.FieldPos(0)
		t.record, t.line = record, t.above+line
		if t.rows++; t.rows > t.limit {
			t.fail("more than %d rows", t.limit)
		}
		if len(record) > t.width && slices.ContainsFunc(record[t.width:], filled) {
			t.fail("the row has %d cells, but the header has %d", len(record), t.width)
		}
		return t.err == nil
	}
	return false
}

func (t *table) text(column int) string {
	if i := t.place[column]; i >= 0 && i < len(t.record) {
		return strings.TrimSpace(t.record[i])
	}
	return ""
}

// word is a cell that must not be empty.
func (t *table) word(column int) string {
	cell := t.text(column)
	if cell == "" {
		t.fail("the column %q is empty in this row", t.columns[column])
	}
	return cell
}

// number reads a cell with a decimal point or comma, and perhaps a percent sign.
func (t *table) number(column int, least, most float64) float64 {
	cell := t.text(column)
	digits, percent := strings.CutSuffix(thousandsSpaces.Replace(cell), "%")
	v, err := strconv.ParseFloat(strings.Replace(strings.TrimSpace(digits), ",", ".", 1), 64)
	if percent {
		v /= 100
	}
	if err != nil || !(least <= v && v <= most) {
		t.fail("%s is %.40q, which is not a number from %s to %s", t.columns[column], cell, decimal(least), decimal(most))
		return 0
	}
	return v
}

// thousandsSpaces are the no-break spaces with which many locales group digits.
var thousandsSpaces = strings.NewReplacer("\u00a0", "", "\u202f", "")

var maybeThousands = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)

// amount reads a number that may well be in the thousands. In 1,250 the comma could then be either kind of mark.
// So could the point in 1.250, unless it is in a plain comma-separated file and fractions make sense.
func (t *table) amount(column int, least, most float64, fractions bool) float64 {
	cell := t.text(column)
	if n := len(cell) - 4; n > 0 && (cell[n] == ',' || cell[n] == '.' && (t.reader.Comma != ',' || !fractions)) &&
		maybeThousands.MatchString(cell) {
		t.fail("%s is %q, which is ambiguous: leave out thousands marks, or write another number of decimals", t.columns[column], cell)
	}
	return t.number(column, least, most)
}

func (t *table) whole(column, least, most int) int {
	v := t.amount(column, float64(least), float64(most), false)
	if v != math.Trunc(v) {
		t.fail("%s is %q, which is not a whole number", t.columns[column], t.text(column))
	}
	return int(v)
}

// duration reads a number of units, to the nearest microsecond.
func (t *table) duration(column int, unit, least, most time.Duration) time.Duration {
	v := t.amount(column, float64(least/unit), float64(most/unit), true)
	return time.Duration(math.Round(v*float64(unit/time.Microsecond))) * time.Microsecond
}

func decimal(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }
