package alert

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/identity"
)

// Limits on a list.
const (
	MaxNames    = 50_000
	MaxListText = 1 << 20
)

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// header matches a row with a cell that heads the column of names.
	header = regexp.MustCompile(`(?im)(?:^|[,;\t|])[ "']*(?:names?|nodes?|node[ _]names?)[ "':]*(?:[,;\t|]|$)`)
)

const separators = "\t;|,"

// ParseList reads one name a line, or a table with a column called "name". Each name is returned once, in order.
// Empty rows, those that begin with #, and a title above the header are left out. A mistake names its line.
func ParseList(text string) (names []identity.Name, _ error) {
	text = lineEnds.Replace(strings.TrimPrefix(text, "\ufeff"))
	seen := map[identity.Name]bool{}
	err := eachCell(text, func(cell string) error {
		if cell = strings.Trim(strings.TrimSpace(cell), `"'`); cell == "" {
			return nil
		}
		name, err := identity.ParseName(cell)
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
	for i, line := range lines {
		if strings.HasPrefix(strings.TrimSpace(line), "#") {
			lines[i] = ""
		}
	}
	head := slices.IndexFunc(lines, header.MatchString)
	for i, line := range lines {
		if i == head {
			return eachOfColumn(lines[i:], i, visit)
		}
		cells := strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(separators, c) })
		cells = slices.DeleteFunc(cells, func(cell string) bool { return strings.Trim(cell, ` "`) == "" })
		var err error
		switch {
		case len(cells) == 0:
		case head >= 0:
			if _, notName := identity.ParseName(cells[0]); notName == nil {
				err = fmt.Errorf("%.80q may be a name or a title, since line %d looks like a header: remove one of the two", cells[0], head+1)
			}
		case len(cells) > 1:
			err = fmt.Errorf(`%.80q has several parts: put one name on each line, or head the column of names with "name"`, line)
		default:
			err = visit(cells[0])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return nil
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
	for {
		row, err := table.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := table.FieldPos(0)
		all := strings.Join(row, "")
		switch {
		case strings.Trim(all, " "+separators) == "":
		case strings.Contains(all, "\n"): // or a stray quote would hide the rows after it
			err = errors.New("a quoted cell goes on in the next line: keep each row on one line")
		case column >= len(row) || strings.TrimSpace(row[column]) == "":
			err = errors.New("this row has no name")
		case slices.Equal(row, titles):
		default:
			err = visit(row[column])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", skipped+line, err)
		}
	}
}
