package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The package's folder is put in place in a mount namespace of the command's own.
func TestTheListIsReadAsTheCaller(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "mount", "-t", "tmpfs", "none", filepath.Dir(serviceDir)).Run(); err != nil {
		if os.Getenv("VOLTMESH_TEST_ALL") == "" {
			t.Skip("it needs root:", err)
		}
		t.Fatal(err)
	}
	node := line(t, 1)[0]
	list := filepath.Join(t.TempDir(), "homes.txt")
	check(t, os.WriteFile(list, []byte(node.name), 0o600))
	const script = `mount -t tmpfs none "${1%/*}" && mkdir "$1" && cp "$2/voltmesh.toml" "$2/api.token" "$1" && chown -R 987:987 "$1" &&
		exec "$3" send --dir "$1" --to-list "$4" "boil water" --wait`
	out, err := exec.Command("unshare", "--mount", "sh", "-c", script, "sh", serviceDir, node.dir, binary, list).CombinedOutput()
	if err != nil || !strings.Contains(node.do("inbox"), "boil water") {
		t.Errorf("%v: %s", err, out)
	}
}
