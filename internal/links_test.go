package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fenced      = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	localLink   = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

func TestMarkdownLinksResolve(t *testing.T) {
	repository := os.DirFS("..")
	prose := func(name string) string {
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			t.Fatal(err)
		}
		return fenced.ReplaceAllString(string(text), "")
	}
	links := 0
	err := fs.WalkDir(repository, ".", func(page string, entry fs.DirEntry, err error) error {
		if (path.Base(page) == "node_modules" || page == "vendor") && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		for _, link := range localLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(page), ""), -1) {
			links++
			file, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", page, link[1], err)
			} else if anchor != "" && path.Ext(target) == ".md" && !slices.Contains(anchors(prose(target)), anchor) {
				t.Errorf("%s links to %s: there is no such heading", page, link[1])
			}
		}
		return nil
	})
	if err != nil || links == 0 {
		t.Errorf("checked %d links: %v", links, err)
	}
}

// anchors spells a page's headings as GitHub does.
func anchors(page string) (all []string) {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(strings.ToLower(notInAnchor.ReplaceAllString(h[1], "")), " ", "-"))
	}
	return all
}
