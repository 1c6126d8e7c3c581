package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestThePackagesAndTheChangelogHaveTheProgramsVersion(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command("../../packaging/version").Output(); err != nil || string(out) != releaseNumber+"\n" {
		t.Errorf("packaging/version printed %q: %v", out, err)
	}
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	want := "## " + strings.TrimSuffix(releaseNumber, ".0")
	if newest := regexp.MustCompile(`(?m)^## \d.*`).Find(changelog); string(newest) != want {
		t.Errorf("the changelog begins with %q, and not %q", newest, want)
	}
}
