package alert

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// Limits on a list.
const (
	MaxNames    = mail.MaxAlertNames
	MaxListText = 1 << 20
)

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// header matches a row with a cell that heads the column of names.
	header = regexp.MustCompile(`(?im)(?:^|[,;\t|])[ "']*(?:names?|nodes?|node[ _]names?)[ "':]*(?:[,;\t|]|$)`)
	// hashCell matches a row whose # begins no comment: a house number, a spreadsheet's error, or the title of a column.
	hashCell = regexp.MustCompile(`^\s*#(?:\d|[A-Z][A-Z/0_]+[!?]?\s*(?:[,;\t|]|$)|\s*[,;\t|]+\s*[^\s,;|])`)
	// total matches a row that begins as a spreadsheet's sum does.
	total = regexp.MustCompile(`^[\s,;|"]*(?:Total|TOTAL|Sum|SUM|Count|COUNT|(?i:(?:grand |sub-?)total))[sS]?[\s:"]*(?:[,;\t|]|$)`)

	errTotal = errors.New("this looks like a sum: remove the row, or write it in lower case if it is a name")
)

const separators = "\t;|,"

// ParseList reads one name a line, or a table with a column called "name". Each name is returned once, in order.
// Empty rows, comments that begin with #, and a title above the header are left out. A row that can be read in two ways
// is a mistake, and a mistake names its line.
func ParseList(text string) (names []identity.Name, _ error) {
	text = lineEnds.Replace(strings.TrimPrefix(text, "\ufeff"))
	seen := map[identity.Name]bool{}
	err := eachCell(text, func(cell string) error {
		name, err := identity.ParseName(unquote(cell))
		if err != nil || seen[name] {
			return err
		}
		if names, seen[name] = append(names, name), true; len(names) > MaxNames {
			return fmt.Errorf("a list can have at most %d names", MaxNames)
		}
		return nil
	})
	if err == nil && len(names) == 0 {
		err = errors.New("the list has no names")
	}
	return names, err
}

// eachCell visits the cells that should hold a name.
func eachCell(text string, visit func(string) error) error {
	lines := strings.Split(text, "\n")
	head := slices.IndexFunc(lines, func(line string) bool { return header.MatchString(line) && !comment(line) })
	for i, line := range lines {
		if i == head {
			return eachOfColumn(lines[i:], i, visit)
		}
		cells := strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(separators, c) })
		cells = slices.DeleteFunc(cells, func(cell string) bool { return strings.Trim(cell, ` "`) == "" })
		var err error
		switch {
		case blank(line) || comment(line):
		case head >= 0:
			if j := slices.IndexFunc(cells, isName); j >= 0 {
				err = fmt.Errorf("%.80q may be a name or a title, since line %d looks like a header: remove one of the two", cells[j], head+1)
			}
		case len(cells) > 1:
			err = fmt.Errorf(`%.80q has several parts: put one name on each line, or head the column of names with "name"`, line)
		case total.MatchString(line):
			err = errTotal
		default:
			err = visit(cells[0])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return nil
}

// blank also goes for a rule of hyphens.
func blank(text string) bool {
	return strings.TrimFunc(text, func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(separators+`"-`, c) }) == ""
}

func comment(line string) bool {
	return strings.HasPrefix(strings.TrimSpace(line), "#") && !hashCell.MatchString(line)
}

func unquote(cell string) string { return strings.Trim(strings.TrimSpace(cell), `"'`) }

// isName leaves out numbers and dates, which are common in titles.
func isName(cell string) bool {
	_, err := identity.ParseName(unquote(cell))
	return err == nil && strings.ContainsFunc(cell, unicode.IsLetter)
}

// eachOfColumn visits the names of a table, which begins with its header after so many lines.
func eachOfColumn(lines []string, skipped int, visit func(string) error) error {
	table := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	table.FieldsPerRecord, table.LazyQuotes = -1, true
	if i := strings.IndexFunc(separators, func(c rune) bool { return strings.ContainsRune(lines[0], c) }); i >= 0 {
		table.Comma = rune(separators[i])
	}
	titles, err := table.Read()
	column := slices.IndexFunc(titles, header.MatchString)
	if err != nil || column < 0 || slices.ContainsFunc(titles[column+1:], header.MatchString) {
		return fmt.Errorf(`line %d: exactly one column must be called "name" or "node"`, skipped+1)
	}
	titles = trimRow(titles)
	for {
		row, err := table.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		number, _ := table.FieldPos(0)
		line, row := lines[number-1], trimRow(row)
		switch {
		case strings.Contains(strings.Join(row, ""), "\n"): // or a stray quote would hide the rows after it
			err = errors.New("a quoted cell goes on in the next line: keep each row on one line")
		case blank(line), comment(line) && (len(row) == 1 || len(titles) == 1):
		case comment(line):
			err = errors.New("this may be a row or a comment: remove the line, or the # at its start")
		case total.MatchString(line):
			err = errTotal
		case slices.EqualFunc(row, titles, strings.EqualFold):
		case slices.ContainsFunc(row, header.MatchString):
			err = fmt.Errorf("this looks like a header, and so does line %d: remove one of the two", skipped+1)
		case len(row) > len(titles):
			err = fmt.Errorf("this row has more cells than the header: give each column a title, and put a cell that has a %q in quotes", table.Comma)
		case table.Comma == '\t' && namesUntitled(row[:min(column, len(row))], titles):
			err = errors.New("this row has text under an empty title, as when tabs line up the columns: put one tab between cells, and give each column a title")
		case column >= len(row) || blank(row[column]):
			err = errors.New("this row has no name")
		case column > 0 && row[column][0] == ' ' && titles[column][0] != ' ' && slices.ContainsFunc(row[column+1:], isName):
			err = fmt.Errorf("%.80q may be the name, or the rest of the cell before it: remove its space, or put that cell in quotes", row[column])
		default:
			err = visit(row[column])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", skipped+number, err)
		}
	}
}

// namesUntitled reports whether a cell that could be a name is in a column with no title.
func namesUntitled(cells, titles []string) bool {
	for i, cell := range cells {
		if blank(titles[i]) && isName(cell) {
			return true
		}
	}
	return false
}

// trimRow drops the empty cells at the end.
func trimRow(row []string) []string {
	for len(row) > 0 && strings.Trim(row[len(row)-1], " "+separators) == "" {
		row = row[:len(row)-1]
	}
	return row
}
