package daemon

import (
	"context"
	"io"
	"os"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
)

// keepClaim claims the folder whenever nobody has it, until ctx ends. A disk that drops off takes the node's locks with
// it, and commands tell only a node that has them. So it also asks for a reload.
func keepClaim(ctx context.Context, dir string, reload chan<- os.Signal) {
	var held io.Closer = io.NopCloser(nil)
	defer func() { held.Close() }()
	for ticks := time.Tick(restartPause); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if claim, err := folder.ClaimAgain(dir); err == nil {
			held.Close()
			held = claim
			select {
			case reload <- syscall.SIGHUP:
			default: // one is waiting already
			}
		}
	}
}
