package sim

import (
	"strings"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

// work counts what would cost a real process its time, by cause.
type work struct {
	packets [report.Kinds]uint64 // by what most of their bytes were for
	wakeUps [turnComes]uint64    // by the event that woke the node
	commits uint64
	syncs   uint64 // that the real store would make

	idleAlarms uint64 // those after which nothing was sent or written
	idleSoFar  bool   // the present wake-up is counted among them
}

func (w *work) wake(cause eventKind) {
	w.wakeUps[cause]++
	if w.idleSoFar = cause == alarmRings; w.idleSoFar {
		w.idleAlarms++
	}
}

func (w *work) act() {
	if w.idleSoFar {
		w.idleAlarms, w.idleSoFar = w.idleAlarms-1, false
	}
}

func (w *work) send(spent report.Bytes) {
	if w.act(); spent.Total() > 0 {
		w.packets[spent.Largest()]++
	}
}

func (w *work) commit() {
	w.act()
	w.commits++
}

func (w *work) addTo(counts map[string]float64) {
	for i, kind := range report.ByteKinds {
		counts["packets_"+strings.ReplaceAll(kind, "-", "_")] += float64(w.packets[i])
	}
	counts["wake_ups_packet"] += float64(w.wakeUps[packetArrives])
	counts["wake_ups_alarm"] += float64(w.wakeUps[alarmRings])
	counts["wake_ups_alarm_idle"] += float64(w.idleAlarms)
	counts["wake_ups_sync"] += float64(w.wakeUps[syncEnds])
	counts[history.CountCommits] += float64(w.commits)
	counts[history.CountSyncs] += float64(w.syncs)
}
