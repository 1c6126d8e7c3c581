package folder

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Settings are read from the TOML parser's expressions, not decoded into structs, so that every complaint has a
// line, a key given twice in different letter case is caught, and a table can be cut out of the text.

// A table is the top of a TOML file, or one section of it.
type table struct {
	path                string
	name                string // in lower case; empty for the top
	firstLine, lastLine int
	entries             []entry
}

type entry struct {
	key   string // as written
	line  int
	kind  unstable.Kind
	value string
	items []entry // of a list
}

// A setting is a key that a table may have.
type setting struct {
	key    string
	needed bool
	set    func(entry) error
}

const required, optional = true, false

func parseTables(path, text string) ([]table, error) {
	tables := []table{{path: path, firstLine: 1}}
	line, counted := 1, 0
	lineAt := func(offset uint32) int { // offsets only grow, so the text is counted once
		end := max(counted, int(offset))
		line, counted = line+strings.Count(text[counted:end], "\n"), end
		return line
	}
	var parser unstable.Parser
	parser.Reset([]byte(text))
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		for keys := expression.Key(); keys.Next(); {
			parts = append(parts, string(keys.Node().Data))
			lineAt(keys.Node().Raw.Offset)
		}
		key := strings.Join(parts, ".")
		if expression.Kind != unstable.KeyValue {
			tables = append(tables, table{path: path, name: strings.ToLower(key), firstLine: line, lastLine: line})
			continue
		}
		t, value := &tables[len(tables)-1], expression.Value()
		e := entry{key: key, line: line, kind: value.Kind, value: string(value.Data)}
		for items := value.Children(); items.Next(); {
			e.items = append(e.items, entry{kind: items.Node().Kind, value: string(items.Node().Data)})
		}
		t.entries = append(t.entries, e)
		t.lastLine = lineAt(expression.Raw.Offset + expression.Raw.Length)
	}
	if err := parser.Error(); err != nil {
		if syntax, ok := errors.AsType[*unstable.ParserError](err); ok {
			lineAt(parser.Range(syntax.Highlight).Offset)
		}
		written := strings.Split(text, "\n")[line-1]
		if strings.ContainsAny(written, "“”„") {
			err = errors.New("quotes must be straight")
		}
		return nil, tables[0].errorAt(line, "%v; a setting looks like: listen = %q", err, DefaultListen) // the line may hold a password
	}
	return tables, nil
}

func (t table) errorAt(line int, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %s", t.path, line, fmt.Sprintf(format, args...))
}

// read gives each entry to its setting.
func (t table) read(settings ...setting) error {
	lines := make([]int, len(settings))
	for _, e := range t.entries {
		i := slices.IndexFunc(settings, func(s setting) bool { return strings.EqualFold(s.key, e.key) })
		if i < 0 {
			return t.errorAt(e.line, "unknown setting %.80q: %s", e.key, t.offer(settings))
		}
		if lines[i] != 0 {
			return t.errorAt(e.line, "%s is already set, on line %d", settings[i].key, lines[i])
		}
		if err := settings[i].set(e); err != nil {
			return t.errorAt(e.line, "%s: %v", settings[i].key, err)
		}
		lines[i] = e.line
	}
	for i, s := range settings {
		if s.needed && lines[i] == 0 {
			return t.errorAt(t.firstLine, "the setting %q is missing", s.key)
		}
	}
	return nil
}

func (t table) offer(settings []setting) string {
	var keys []string
	for _, s := range settings {
		keys = append(keys, s.key)
	}
	if t.name == "" {
		return "the top of the file takes " + strings.Join(keys, ", ")
	}
	return fmt.Sprintf("under [[%s]] there can be %s", t.name, strings.Join(keys, ", "))
}

func quoted[T any](parse func(string) (T, error), into *T) func(entry) error {
	return func(e entry) (err error) {
		if e.kind != unstable.String {
			return errors.New("the value must be text in quotes")
		}
		*into, err = parse(e.value)
		return err
	}
}

func boolean(into *bool) func(entry) error {
	return func(e entry) error {
		if e.kind != unstable.Bool {
			return errors.New("the value must be true or false, without quotes")
		}
		*into = e.value == "true"
		return nil
	}
}

func number(check func(int) error, into *int) func(entry) error {
	return func(e entry) error {
		n, err := strconv.ParseInt(e.value, 0, 32)
		if e.kind != unstable.Integer || err != nil {
			return errors.New("the value must be a whole number of up to nine digits, without quotes")
		}
		*into = int(n)
		return check(*into)
	}
}
