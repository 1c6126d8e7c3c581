package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestTheCacheIsTheLastSaveOrNothing(t *testing.T) {
	c := newCache(t.TempDir())
	c.save([]byte("there is no data/ yet"))
	c.close()
	if got := c.load(); got != nil {
		t.Fatalf("loaded %q from nowhere", got)
	}
	os.Mkdir(filepath.Dir(c.path), 0o700)
	for i := range 100 {
		c.save(fmt.Append(nil, "save ", i))
	}
	c.close()
	if got := string(c.load()); got != "save 99" {
		t.Fatalf("loaded %q", got)
	}
	if files, _ := os.ReadDir(filepath.Dir(c.path)); len(files) != 1 {
		t.Errorf("the saves left %v", files)
	}
	whole, _ := os.ReadFile(c.path)
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i], make([]byte, i)} {
			os.WriteFile(c.path, damaged, 0o600)
			if got := c.load(); got != nil {
				t.Errorf("%x loads as %q", damaged, got)
			}
		}
	}
}
