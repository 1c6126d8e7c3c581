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

func TestAMutedMessageRingsNoPhone(t *testing.T) {
	n := OfMessage(client.Message{From: "home-1", Body: []byte("help"), Urgent: true, Muted: true}).Notification("mail")
	if n.Priority != 1 || n.Title != "Message from home-1 (muted)" || n.Message != "help" {
		t.Errorf("it is %+v", n)
	}
}
