package forward

import (
	"testing"

	"harborline.example/voltmesh/client"
)

// The owner gets the mail for people whom the node does not have, and must not take it for her own.
func TestATitleNamesThePersonWhoWasWrittenTo(t *testing.T) {
	if got := OfMessage(client.Message{From: "home", Person: "anna"}).title(); got != "Message for anna from home" {
		t.Error(got)
	}
}
