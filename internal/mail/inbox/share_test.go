package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
)

func TestAShareLastsOnlyWhileCopiesStall(t *testing.T) {
	in, sender := newScript(t).in, &visit{far: 1}
	now := time.Duration(0)
	for ; now < time.Minute; now += easeGap / 2 {
		in.noteStall(now, mail.MaxBody, 16*time.Second)
		in.takeInTurn(now + easeGap/2)
		if share := in.share(sender); share.Now != mail.MaxBody/16 {
			t.Fatalf("after %s of stalls the share is %+v", now, share)
		}
	}
	in.takeInTurn(now + 25*time.Second)
	if share := in.share(sender); share != (flow.Share{}) {
		t.Errorf("25 s after the last stall the share is %+v", share)
	}
}
