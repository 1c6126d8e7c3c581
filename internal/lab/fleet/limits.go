//go:build linux

package fleet

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// threadsPerNode is the most that a node has, as it starts.
const threadsPerNode = 16

// checkThreads names the kernel's limit that so many nodes would pass. Past it, some would crash as they start.
func checkThreads(proc string, nodes int) error {
	var running, inUse int
	var load float64
	text, _ := os.ReadFile(filepath.Join(proc, "loadavg"))
	fmt.Sscanf(string(text), "%f %f %f %d/%d", &load, &load, &load, &running, &inUse)
	for _, name := range []string{"pid_max", "threads-max"} {
		var limit int
		text, _ := os.ReadFile(filepath.Join(proc, "sys/kernel", name))
		if _, err := fmt.Sscan(string(text), &limit); err == nil && inUse+threadsPerNode*nodes > limit {
			return fmt.Errorf("%d nodes need up to %d threads, %d are in use and kernel.%s is %d: raise it with sysctl, "+
				"spread the run with --hosts, or use sim", nodes, threadsPerNode*nodes, inUse, name, limit)
		}
	}
	return nil
}

func (f *fleet) checkOpenFiles() error {
	nodes, elsewhere := len(f.members), map[int]bool{} // the relay has a socket for each friend on another machine
	for _, m := range f.members {
		for _, edge := range f.edges[m.node] {
			if f.byNode[edge.Friend] == nil {
				elsewhere[edge.Friend] = true
			}
		}
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if need := uint64(filesPerNode*nodes + len(elsewhere) + filesPerWebSocket*len(f.webSockets) + spareFiles); need > limit.Cur {
		return fmt.Errorf("%d nodes need %d open files and the limit is %d: raise it with ulimit -n, "+
			"spread the run with --hosts, or use sim", nodes, need, limit.Cur)
	}
	return nil
}
