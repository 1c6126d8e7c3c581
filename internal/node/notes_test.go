package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestNotesHoldUpNoCatchUp(t *testing.T) {
	knownissue.Expect(t, "What was sent from the page slows a catch-up")
	net := settled(t, 1, cable("home", "hub", 5*ms, 64))
	for key := range mail.NoteKey(100) {
		net.Do("home", func(n *node.Node, now time.Duration) {
			n.ChangeNotes(now, nil, []mail.Note{{Key: key, Data: make([]byte, 6000)}}, func(error) {})
		})
		net.Run(2 * time.Second)
	}
	net.Kill("home")
	net.Wipe("home")
	net.Start("home")
	if !net.RunUntil(resumption, func() bool { return net.Node("home").Status().Mail.CaughtUp }) {
		t.Error("it is still closed")
	}
}
