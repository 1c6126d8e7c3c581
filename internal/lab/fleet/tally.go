//go:build linux

package fleet

import (
	"context"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/history"
)

// A tally follows one boot's counters from time 0, or from the boot if that came later.
type tally struct {
	first, last  client.Status
	firstCPU     time.Duration
	ran          time.Duration // until runningSince
	runningSince time.Time     // zero while the process is paused or over
}

func (t *tally) setRunning(running bool) {
	now := time.Now()
	if !t.runningSince.IsZero() {
		t.ran += now.Sub(t.runningSince)
	}
	if t.runningSince = (time.Time{}); running {
		t.runningSince = now
	}
}

// askStatus asks a running node for its status, and keeps the answer for the tally.
func (m *member) askStatus(ctx context.Context) (status client.Status, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	b := m.running()
	if b == nil || !closes(ctx, b.ready) {
		return status, false
	}
	status, err := b.client.Status(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && status.UptimeS >= b.tally.last.UptimeS {
		b.tally.last = status
	}
	return status, err == nil
}

// startTally leaves out what came before time 0. The node's last status is the one that showed it settled.
func (m *member) startTally() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b := m.live; b != nil {
		b.tally = tally{first: b.tally.last, last: b.tally.last, firstCPU: b.process.CPU(), runningSince: time.Now()}
	}
}

// process is what the kernel has counted for the node since time 0.
func (m *member) process() history.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := history.Process{Node: m.node}
	for _, b := range m.boots {
		b.tally.setRunning(b == m.live && !m.paused)
		p.CPU += b.process.CPU() - b.tally.firstCPU
		p.Lived += b.tally.ran
	}
	if m.live != nil {
		p.PrivateBytes = uint64(m.live.process.PrivateBytes())
	}
	return p
}

// commits counts the node's writes since time 0 and their time, as far as account has heard of them.
func (m *member) commits() (count uint64, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range m.boots {
		count += b.tally.last.Store.Commits - b.tally.first.Store.Commits
		took += time.Duration((b.tally.last.Store.CommitsS - b.tally.first.Store.CommitsS) * float64(time.Second))
	}
	return count, took
}

// account is what the node has said of itself since time 0, and how often it gave up the link to each friend.
func (m *member) account(ctx context.Context) (n history.Node, deaths map[string]int) {
	n, deaths = history.Node{Node: m.node}, map[string]int{}
	if s, ok := m.askStatus(ctx); ok {
		n.Final, n.Landmark, n.Fields = true, s.Landmark, s.Fields
		n.RoutingBytes, n.DirectoryBytes = s.RoutingBytes, s.DirectoryBytes
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range m.boots {
		first, last := b.tally.first, b.tally.last
		n.OverloadDrops += last.OverloadDrops // a violation counts whenever it happened
		n.HopLimitDrops += last.HopLimitDrops - first.HopLimitDrops
		n.Stranded += last.Stranded - first.Stranded
		n.Detours += last.Detours - first.Detours
		n.BadPackets += last.BadPackets - first.BadPackets
		n.AdvertsSent += last.AdvertsSent - first.AdvertsSent
		n.Pieces += last.Mail.Pieces - first.Mail.Pieces
		n.PieceCopies += last.Mail.PieceCopies - first.Mail.PieceCopies
		n.Forwarded += last.Forwarded - first.Forwarded
		n.TopShareSum += last.TopShareSum - first.TopShareSum
		for _, friend := range last.Friends {
			deaths[friend.Name] += int(friend.Deaths)
		}
		for _, friend := range first.Friends {
			deaths[friend.Name] -= int(friend.Deaths)
		}
	}
	return n, deaths
}
