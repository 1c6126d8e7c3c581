package lists

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
)

func TestASavedTallyIsAList(t *testing.T) {
	var saved strings.Builder
	if err := WriteTally(&saved, []string{"Safe"}, slices.Values([]client.Recipient{
		{To: "school", Answer: "Safe", State: client.Delivered, Reached: true},
		{To: "harbor", State: client.Failed, Reason: client.Expired},
	})); err != nil {
		t.Fatal(err)
	}
	if names, err := ParseList(saved.String()); err != nil || !slices.Equal(names, []identity.Name{"school", "harbor"}) {
		t.Errorf("%s is read as %v, %v", &saved, names, err)
	}
}
