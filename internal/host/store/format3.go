package store

import (
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/host/folder"
)

// OfFormat3 reports whether the last program to open a node's store was one of that format.
func OfFormat3(nodeDir string) bool {
	return slices.Equal(formatFiles(filepath.Join(nodeDir, folder.DataDir)), []string{format3})
}
