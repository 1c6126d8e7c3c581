package lists

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harborline.example/voltmesh/internal/identity"
)

// Towns gives a town to each of the names that ParseList has found in a text. That is the name's cell in a column called
// "town", in whatever case it is typed. Without one it is the name's beginning, up to the first hyphen at which the list's
// names differ, as in "cape-*".
func Towns(text string, names []identity.Name) map[string]string {
	shared := string(names[0])
	for _, name := range names {
		for !strings.HasPrefix(string(name), shared) {
			shared = shared[:len(shared)-1]
		}
	}
	shared = shared[:strings.LastIndex(shared, "-")+1]
	towns := townColumn(text)
	for _, name := range names {
		if towns[string(name)] != "" {
			continue
		}
		if start, _, found := strings.Cut(string(name[len(shared):]), "-"); found {
			towns[string(name)] = shared + start + "-*"
		} else if shared != "" {
			towns[string(name)] = shared + "*"
		} else {
			towns[string(name)] = "others"
		}
	}
	return towns
}

var townTitle = regexp.MustCompile(`^[ \x{a0}"']*(?i:towns?)[ \x{a0}"':]*$`)

func townColumn(text string) map[string]string {
	towns, lines := map[string]string{}, strings.Split(plainText(text), "\n")
	head := headerRow(lines)
	text = strings.Join(lines[max(head, 0):], "\n")
	t, err := readHeader(text)
	column := slices.IndexFunc(t.titles, func(title string) bool { return townTitle.MatchString(title) })
	if err != nil || column < 0 {
		return towns
	}
	rows, _ := newReader(text, t.comma).ReadAll()
	spellings := map[string]string{} // the first of each town
	for _, cells := range rows {
		if max(column, t.column) < len(cells) {
			name, _ := identity.ParseName(unquote(cells[t.column]))
			town := unquote(cells[column])
			plain := strings.ToLower(strings.Join(strings.Fields(strings.TrimRight(norm.NFKD.String(town), ".")), " "))
			spellings[plain] = cmp.Or(spellings[plain], town)
			towns[string(name)] = spellings[plain]
		}
	}
	return towns
}
