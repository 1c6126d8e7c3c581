package audit

import (
	"go/build"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportsNothingOfTheProductOrTheLab(t *testing.T) {
	const module = "harborline.example/voltmesh/"
	sources, _ := filepath.Glob("*/*.go")
	dirs := map[string]bool{".": true, "../../../cmd/voltmesh-audit": true}
	for _, source := range sources {
		dirs[filepath.Dir(source)] = true
	}
	if !dirs["judge"] {
		t.Fatal("found only", dirs)
	}
	for dir := range dirs {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range append(pkg.Imports, pkg.TestImports...) {
			dice := dir == "plan" && imported == module+"internal/lab/draw" // they decide no verdict
			if !dice && strings.HasPrefix(imported, module) && !strings.HasPrefix(imported+"/", module+"internal/lab/audit/") {
				t.Errorf("%s imports %s", dir, imported)
			}
		}
	}
}

func TestARoundThatCannotBePlayedIsAnError(t *testing.T) {
	for want, networks := range map[string][]string{"no network is called": {"moon"}, "voltmesh-lab": {"restart"}, "api.token": {byHand}} {
		round := Round{Networks: networks, Programs: t.TempDir(), Out: filepath.Join(t.TempDir(), "out")}
		if records, err := round.Play(t.Context()); len(records) > 0 || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %d records and %v", networks, len(records), err)
		}
	}
}
