package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// A store is built before anybody knows whose the store of format 1 beside it is, and may then fetch its builder's own
// mail. So it names the builder, in an empty file that claims nothing else in data/.
const builderPrefix = "built-by-"

func builderFile(builder identity.Certificate) string {
	return builderPrefix + folder.OwnerFile(builder.Name, builder.Keys)
}

// BuiltBy reports whether [Build] made the store for that node, or for another. It is neither if the store came otherwise.
func BuiltBy(nodeDir string, node identity.Certificate) (this, other bool) {
	entries, _ := os.ReadDir(filepath.Join(nodeDir, folder.DataDir, DirName)) // Open fails on that too
	for _, entry := range entries {
		if name := entry.Name(); name == builderFile(node) {
			this = true
		} else if strings.HasPrefix(name, builderPrefix) && !strings.Contains(name, ".") { // a friend's segment may begin so too
			other = true
		}
	}
	return this && !other, other
}

// SetAside makes way for [Build], and returns where the store now is.
func SetAside(nodeDir string) (path string, _ error) {
	dir := filepath.Join(nodeDir, folder.DataDir, DirName)
	path = fmt.Sprintf("%s.foreign-%d", dir, time.Now().UnixNano())
	return path, explain(os.Rename(dir, path))
}
