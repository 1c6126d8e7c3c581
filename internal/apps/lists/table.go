package lists

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"harborline.example/voltmesh/internal/identity"
)

var (
	// title matches the cell that heads the column of names.
	title = regexp.MustCompile(`^\n*` + titlePattern + `\n*$`)
	// nodesTitle matches any title that speaks of nodes, such as "Node ID" or "Voltmesh name".
	nodesTitle = regexp.MustCompile(`(?i)(?:node|mesh)s?[\W_]*(?:names?|ids?|address)?\W*$`)
)

// A table is CSV with a header.
type table struct {
	comma  rune
	titles []string
	column int // of the names
}

// A row is a record of a table.
type row struct {
	cells []string // less the empty ones at the end
	text  string   // as written, which may be several lines
	line  int      // the first of those
}

func newReader(text string, comma rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = comma, -1, true
	return reader
}

// wellFormed reports whether text is one record by RFC 4180.
func wellFormed(text string, comma rune) bool {
	reader := newReader(text, comma)
	reader.LazyQuotes = false
	records, err := reader.ReadAll()
	return err == nil && len(records) == 1
}

// startOfRow returns the line on which the row of line i begins. That is an earlier one if a quoted cell is open.
func startOfRow(lines []string, i int) int {
	start, open := 0, false
	for end, line := range lines {
		if open = open != (strings.Count(line, `"`)%2 == 1); open {
			continue
		}
		if end < i {
			start = end + 1
			continue
		}
		text := strings.Join(lines[start:end+1], "\n")
		if strings.ContainsFunc(separators, func(comma rune) bool { return wellFormed(text, comma) }) {
			return start
		}
		break
	}
	return i
}

// readHeader takes the separator that sets the title of the names apart. The others may be in any cell.
func readHeader(text string) (table, error) {
	var readings []table
	for _, comma := range separators {
		titles, _ := newReader(text, comma).Read()
		for column, cell := range titles {
			if title.MatchString(cell) && (len(readings) == 0 || len(trimRow(titles)) > 1) {
				readings = append(readings, table{comma, trimRow(titles), column})
			}
		}
	}
	if i := slices.IndexFunc(readings, table.saysNode); i >= 0 { // beside that, "name" heads the people
		comma := readings[i].comma
		readings = slices.DeleteFunc(readings, func(t table) bool { return t.comma == comma && !t.saysNode() })
	}
	if len(readings) != 1 {
		return table{}, errors.New(`exactly one column must be called "node", or else "name"`)
	}
	return readings[0], nil
}

func (t table) saysNode() bool { return nodesTitle.MatchString(t.titles[t.column]) }

// eachOfColumn visits the names of a table, which begins with its header on the given line.
func eachOfColumn(text string, headerLine int, visit func(string) error) error {
	t, err := readHeader(text)
	if err != nil {
		return fmt.Errorf("line %d: %w", headerLine, err)
	}
	reader, rivals := newReader(text, t.comma), newRivals(t)
	for {
		start := reader.InputOffset()
		cells, err := reader.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		r := row{trimRow(cells), strings.Trim(text[start:reader.InputOffset()], "\n"), headerLine + line - 1}
		if err = t.checkQuotes(r); err == nil && !t.leavesOut(r) {
			if err = t.check(r, headerLine); err == nil {
				rivals.see(r)
				err = visit(r.cells[t.column])
			}
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
	}
	if err := rivals.err(); err != nil {
		return fmt.Errorf("line %d: %w", headerLine, err)
	}
	return nil
}

// checkQuotes refuses a row of several lines in which stray quotes may hide other rows.
func (t table) checkQuotes(r row) error {
	if !strings.Contains(r.text, "\n") {
		return nil
	}
	if !wellFormed(r.text, t.comma) {
		return errors.New(`a quoted cell is not closed: end it with ", and write each " in it twice`)
	}
	for line := range strings.SplitSeq(r.text, "\n") {
		cells := strings.Split(line, string(t.comma))
		if t.column >= len(cells) || t.column < len(r.cells) && unquote(cells[t.column]) == unquote(r.cells[t.column]) {
			continue
		}
		whole := len(cells) == len(t.titles) && !strings.Contains(line, ", ") // which is prose, as in "Port, ME"
		if name := cells[t.column]; isNumbered(name) || whole && isName(name) {
			return fmt.Errorf("a quoted cell of several lines may hide a row for %.80q: remove the quotes, or put the cell on one line", name)
		}
	}
	return nil
}

// leavesOut reports whether a row is empty, a comment or the header.
func (t table) leavesOut(r row) bool {
	return blank(r.text) || comment(r.text) && (len(r.cells) == 1 || len(t.titles) == 1) || slices.EqualFunc(r.cells, t.titles, strings.EqualFold)
}

// check refuses a row whose name is missing, or may be in another cell.
func (t table) check(r row, headerLine int) error {
	cells, column := r.cells, t.column
	switch {
	case comment(r.text):
		return errors.New("this may be a row or a comment: remove the line, or the # at its start")
	case total.MatchString(r.text):
		return errTotal
	case slices.ContainsFunc(cells, title.MatchString):
		return fmt.Errorf("this looks like a header, and so does line %d: remove one of the two", headerLine)
	case len(cells) > len(t.titles):
		return fmt.Errorf("this row has more cells than the header: give each column a title, and put a cell that has a %q in quotes", t.comma)
	case t.comma == '\t' && namesUntitled(cells[:min(column, len(cells))], t.titles):
		return errors.New("this row has text under an empty title, as when tabs line up the columns: put one tab between cells, and give each column a title")
	case column >= len(cells) || blank(cells[column]):
		return errors.New("this row has no name")
	case column > 0 && cells[column][0] == ' ' && t.titles[column][0] != ' ' && slices.ContainsFunc(cells[column+1:], isName):
		return fmt.Errorf("%.80q may be the name, or the rest of the cell before it: remove its space, or put that cell in quotes", cells[column])
	}
	return nil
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

// isNumbered reports whether a cell is a name such as home-1, which no person has.
func isNumbered(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) && isName(cell) }

// likelier reports whether one cell looks more like a node's name than another.
func likelier(cell, other string) bool {
	return isNumbered(cell) && !isNumbered(other) || isName(cell) && !isName(other)
}

// rivals looks for another column that may hold the nodes. One whose title speaks of nodes always may. So may any, if
// the column that was taken is only called "name", and may well have people's. Beside "node", a column "name" may
// only if one of its cells is the likelier.
type rivals struct {
	table
	ofNodes         []bool // by column, whether its title speaks of nodes
	ofNames         []bool // and whether it could head the names by itself
	numbered, plain int    // the names that were taken
	titled, other   error  // the first cell of each kind of column that could be a name
}

func newRivals(t table) *rivals {
	v := &rivals{table: t}
	for _, cell := range t.titles {
		v.ofNodes = append(v.ofNodes, nodesTitle.MatchString(cell))
		v.ofNames = append(v.ofNames, title.MatchString(cell))
	}
	return v
}

func (v *rivals) see(r row) {
	for i, cell := range r.cells {
		switch {
		case i == v.column && isNumbered(cell):
			v.numbered++
		case i == v.column:
			v.plain++
		case v.ofNodes[i] && v.titled == nil && !blank(cell):
			if _, err := identity.ParseName(unquote(cell)); err == nil {
				v.titled = v.doubt(r, i)
			}
		case v.ofNames[i] && v.titled == nil && likelier(cell, r.cells[v.column]):
			v.titled = v.doubt(r, i)
		case v.other == nil && isName(cell):
			v.other = v.doubt(r, i)
		}
	}
}

func (v *rivals) doubt(r row, column int) error {
	return fmt.Errorf(`the nodes may be under %.80q or under %.80q, which has %.80q in line %d: call the right column "node", and the other something else, such as "notes"`,
		v.titles[v.column], v.titles[column], r.cells[column], r.line)
}

func (v *rivals) err() error {
	if v.ofNodes[v.column] || v.numbered > v.plain {
		return v.titled
	}
	return cmp.Or(v.titled, v.other)
}
