package knownissue

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheManualHasEachKnownIssueAndEachHasATest(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	section := string(page)
	var tests strings.Builder
	err = filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(path, "_test.go") {
			var text []byte
			text, err = os.ReadFile(path)
			tests.Write(text)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, title := range regexp.MustCompile(`knownissue\.Expect\(t, "([^"]+)"`).FindAllStringSubmatch(tests.String(), -1) {
		if !strings.Contains(section, "- **"+title[1]+".**") {
			t.Errorf("the page lacks %q", title[1])
		}
	}
	for _, title := range regexp.MustCompile(`- \*\*(.+?)\.\*\*`).FindAllStringSubmatch(section, -1) {
		if !strings.Contains(tests.String(), `"`+title[1]+`"`) {
			t.Errorf("no test shows %q", title[1])
		}
	}
}
