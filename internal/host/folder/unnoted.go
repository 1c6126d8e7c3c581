package folder

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
)

// unnotedIn has a line for each backup that was given out while the log could not note it.
func unnotedIn(dir string) Small { return Small{Path: filepath.Join(dir, "backups.unnoted")} }

// UnnotedBackups returns those lines.
func UnnotedBackups(dir string) (lines []string, _ error) {
	var text []byte
	err := briefly(func(ctx context.Context) (err error) { text, err = unnotedIn(dir).Read(ctx); return err })
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), err
}

// SaveUnnotedBackups replaces them.
func SaveUnnotedBackups(dir string, lines []string) error {
	text := strings.Join(slices.Concat(lines, []string{""}), "\n")
	return within(HangsAfter, func(ctx context.Context) error { return unnotedIn(dir).Save(ctx, []byte(text)) })
}
