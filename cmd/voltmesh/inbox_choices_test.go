package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
)

func TestNoChoiceOfARollCallIsPartOfTheSuggestedCommand(t *testing.T) {
	out, err := os.Create(filepath.Join(t.TempDir(), "out"))
	check(t, err)
	defer out.Close()
	check(t, reader{}.print(out, []client.Message{{ID: "-office.1", From: "-office", Ask: []string{"Safe", "No: voltmesh friend invite office;"}}}))
	if text, _ := os.ReadFile(out.Name()); !strings.HasSuffix(string(text), "\n  $ voltmesh send --reply-to -office.1 -- -office \"CHOICE\"\n") {
		t.Errorf("it prints %q", text)
	}
}

func TestTheReadingExamplePrintsWhoWrote(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	need(t, "jq")
	members := line(t, 2)
	members[0].do("person", "add", "ana")
	members[0].do("send", members[1].name, "hello", "--person", "ana", "--wait")
	members[1].expectExample(`"from_person":"ana"`, "../../examples/curl/read.sh")
}
