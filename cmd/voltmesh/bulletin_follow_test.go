package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
)

func TestAFollowerHearsOfABulletinsEndAndOfItsReturn(t *testing.T) {
	stdout := os.Stdout
	defer func() { os.Stdout = stdout }()
	live := client.BulletinPage{Bulletins: []client.Bulletin{{ID: "bulletin-1", From: "office"}}, InForce: []string{"bulletin-1"}}
	for asJSON, end := range map[bool]string{false: "no longer in force", true: `"ended":true`} {
		file, err := os.Create(filepath.Join(t.TempDir(), "out"))
		check(t, err)
		os.Stdout = file
		follower := bulletinFollower{asJSON: asJSON}
		for _, page := range []client.BulletinPage{live, live, {}, live} {
			check(t, follower.show(page))
		}
		os.Stdout = stdout
		check(t, file.Close())
		if said, _ := os.ReadFile(file.Name()); strings.Count(string(said), "office") != 2 || strings.Count(string(said), end) != 1 {
			t.Errorf("it printed %s", said)
		}
	}
}
