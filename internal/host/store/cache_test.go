package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestTheCacheHasTheLastSaveOfEachName(t *testing.T) {
	c := NewCache(t.TempDir())
	c.Save("place", []byte("data/ is not there yet"))
	c.Close()
	if got := c.Load("place"); got != nil {
		t.Fatalf("loaded %q from nowhere", got)
	}
	os.Mkdir(filepath.Dir(c.dir), 0o700)
	for i := range 100 {
		for _, name := range []string{"place", "peers", "book"} {
			c.Save(name, fmt.Append(nil, name, i))
		}
	}
	c.Save("book", nil)
	c.Close()
	if got := fmt.Sprintf("%s %s %s", c.Load("place"), c.Load("peers"), c.Load("book")); got != "place99 peers99 " {
		t.Errorf("loaded %q", got)
	}
	if files, _ := os.ReadDir(c.dir); len(files) != 2 {
		t.Errorf("the saves left %v", files)
	}
}
