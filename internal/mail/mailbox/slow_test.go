package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func TestAFriendsCopyIsNotHungForTheTimeThatItWaitedForTheNodesOwnWrite(t *testing.T) {
	r := newRig(t)
	r.own.stalled = map[string]bool{disk.Own: true, "pal": true}
	r.own.offer("own", 1, time.Hour)
	r.run(time.Second)
	var accepted mail.Accepted
	r.pal.box.Send(r.now, mail.Offer{To: "pal", Deadline: time.Hour}, func(a mail.Accepted, _ error) { accepted = a })
	r.run(9 * time.Second)
	r.own.resume(disk.Own)
	r.run(9 * time.Second)
	r.own.resume("pal")
	if r.run(time.Second); accepted.Copies != 2 {
		t.Errorf("it got %+v", accepted)
	}
}
