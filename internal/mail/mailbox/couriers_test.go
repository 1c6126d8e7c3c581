package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A desk knows no keys.
func (*desk) CanWrap(identity.Name) bool                  { return false }
func (*desk) Recall(time.Duration, identity.Name, int)    {}
func (*desk) Wrap(identity.Name, []byte) []byte           { return nil }
func (*desk) Unwrap(identity.Name, []byte) ([]byte, bool) { return nil, false }

func TestFriendsThatHaveBeenLinkedLongestComeFirst(t *testing.T) {
	var b Box
	for _, name := range []identity.Name{"a", "b", "c"} {
		b.setLinked(name, true)
	}
	b.setLinked("a", false)
	b.setLinked("a", true)
	b.setLinked("b", true) // as when its round trip changes
	if want := []identity.Name{"b", "c", "a"}; !slices.Equal(b.around.Linked, want) {
		t.Errorf("got %v", b.around.Linked)
	}
}

func TestANameThatLastAnsweredAsAnEarlierReleaseTakesNothingFromCouriers(t *testing.T) {
	for current, want := range map[bool]string{false: mail.ForUpgrade, true: ""} {
		r, id := newRig(t), ""
		r.own.box.Send(r.now, mail.Offer{To: "far", Deadline: time.Hour, Couriers: mail.WithCouriers}, func(a mail.Accepted, _ error) { id = a.ID })
		r.run(time.Millisecond)
		question, _ := letter.ParseRequest(r.sent[slices.IndexFunc(r.sent, func(p parcel) bool { return p.to == "far" })].Payload)
		answer := letter.Answer{Acks: []uint32{question.Serial}, Current: current}
		r.own.give(post.Datagram{From: "far", Class: post.Signal, Payload: answer.AppendHead(nil)})
		if outcome, err := r.own.box.Sent(r.now, id); err != nil || outcome.Carriage.Obstacle != want {
			t.Errorf("current %t: %+v, %v", current, outcome.Carriage, err)
		}
	}
}
