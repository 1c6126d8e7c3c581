package lists

import (
	"errors"
	"fmt"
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
	// header matches a line with a cell that heads the column of names.
	header = regexp.MustCompile(`(?:^|[,;\t|])` + titlePattern + `(?:[,;\t|]|$)`)
	// hashCell matches a row whose # begins no comment: a house number, a spreadsheet's error, or the title of a column.
	hashCell = regexp.MustCompile(`^\s*#(?:\d|[A-Z][A-Z/0_]+[!?]?\s*(?:[,;\t|]|$)|\s*[,;\t|]+\s*[^\s,;|])`)
	// total matches a row that begins as a spreadsheet's sum does.
	total = regexp.MustCompile(`^[\s,;|"]*(?:Total|TOTAL|Sum|SUM|Count|COUNT|(?i:(?:grand |sub-?)total))[sS]?[\s:"]*(?:[,;\t|]|$)`)

	errTotal = errors.New("this looks like a sum: remove the row, or write it in lower case if it is a name")
)

const (
	separators   = ",\t;|"
	titlePattern = `[ \x{a0}"']*(?i:names?|nodes?|node[ _]names?)[ \x{a0}"':]*`
)

// ParseList reads one name a line, or a table with a column called "node" or "name". Each name is returned once, in order.
// Empty rows, comments that begin with #, and a title above the header are left out. What can be read in two ways
// is a mistake, and a mistake names its line.
func ParseList(text string) (names []identity.Name, _ error) {
	text = plainText(text)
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

func plainText(text string) string { return lineEnds.Replace(strings.TrimPrefix(text, ByteOrderMark)) }

// headerRow returns the line on which a table's header begins, or -1.
func headerRow(lines []string) int {
	head := slices.IndexFunc(lines, func(line string) bool { return header.MatchString(line) && !comment(line) })
	if head > 0 {
		head = startOfRow(lines, head)
	}
	return head
}

// eachCell visits the cells that should hold a name.
func eachCell(text string, visit func(string) error) error {
	lines := strings.Split(text, "\n")
	head := headerRow(lines)
	for i, line := range lines {
		if i == head {
			return eachOfColumn(strings.Join(lines[i:], "\n"), i+1, visit)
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
			err = fmt.Errorf(`%.80q has several parts: put one name on each line, or head the column of names with "node"`, line)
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

// blank also goes for a rule of hyphens, and for the fence around text from a chat.
func blank(text string) bool {
	return strings.TrimFunc(text, func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(separators+"\"-`", c) }) == ""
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
