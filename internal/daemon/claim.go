package daemon

import (
	"context"
	"io"
	"os"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/folder"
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
			pass(reload, syscall.SIGHUP)
		}
	}
}

// pass drops a signal if one is waiting already.
func pass(to chan<- os.Signal, signal os.Signal) {
	select {
	case to <- signal:
	default:
	}
}

// mergeReloads returns a channel that has the given signals until ctx ends, and takes others too.
func mergeReloads(ctx context.Context, signals <-chan os.Signal) chan os.Signal {
	merged := make(chan os.Signal, 1)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case signal := <-signals:
				pass(merged, signal)
			}
		}
	}()
	return merged
}
