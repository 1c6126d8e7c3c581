package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/migrate/format1"
)

func TestWithNoRoomToConvertNothingIsChanged(t *testing.T) {
	t.Parallel()
	clinic := unpackTown(t, fixture.Format1)[0]
	data, saved := filepath.Join(clinic.dir, folder.DataDir), t.TempDir()
	check(t, exec.Command("mv", filepath.Join(data, format1.FileName), saved).Run())
	const script = `cp "$0"/* "$1" && head -c 100000 /dev/zero >"$1/room" && { cat /dev/zero >"$1/photos"; rm "$1/room"; ! timeout 30 "$2" run --dir "$1/.." && ls "$1"; }`
	args := append(smallDisk(t, clinic.name, 4)(clinic), "sh", "-c", script, saved, data, binary)
	out, err := exec.Command(args[0], args[1:]...).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "the earlier version can still run") || !strings.HasSuffix(string(out), "\nphotos\n"+format1.FileName+"\n") {
		t.Errorf("%v: %s", err, out)
	}
}
