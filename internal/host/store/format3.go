package store

import (
	"path/filepath"

	"harborline.example/voltmesh/internal/host/folder"
)

// OfFormat3 reports whether the last program to open a node's store was one of that format.
func OfFormat3(nodeDir string) bool {
	data := filepath.Join(nodeDir, folder.DataDir)
	return exists(filepath.Join(data, format3)) && !exists(filepath.Join(data, format4)) && !exists(filepath.Join(data, FormatFile))
}
