package folder

import (
	"fmt"
	"os"
	"path/filepath"
)

// freshSign names a file and the system's boot. An image that is put back changes at least one of them.
func freshSign(path string) string { return fmt.Sprintln(SystemBoot(), birth(path).UnixMicro()) }

// MarkNeverRun fills in the [NeverRunFile]. That needs no sync, as it counts only until the system stops.
func MarkNeverRun(dir string) error {
	path := filepath.Join(dir, NeverRunFile)
	if err := os.WriteFile(path, nil, fileMode); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(freshSign(path)), fileMode)
}

// MayHaveRun reports whether a [NeverRunFile] may have come back with an image, after the node had run. One that an
// unfinished start has removed shows nothing.
func MayHaveRun(dir string) bool {
	path := filepath.Join(dir, NeverRunFile)
	text, _ := os.ReadFile(path)
	return string(text) != freshSign(path)
}
