package api

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/VictoriaMetrics/metrics"

	"harborline.example/voltmesh/client"
)

// metrics writes the status as Prometheus text. Nothing is kept between scrapes.
func (s *server) metrics(w http.ResponseWriter, _ *http.Request) {
	status, err := s.backend.Status()
	if err != nil {
		refuse(w, err)
		return
	}
	begin(w, http.StatusOK, "text/plain; version=0.0.4; charset=utf-8")
	gauge := func(name string, value float64) { metrics.WriteGaugeFloat64(w, "voltmesh_"+name, value) }
	size := func(name string, value int) { gauge(name, float64(value)) }
	counter := func(name string, value uint64) { metrics.WriteCounterUint64(w, "voltmesh_"+name, value) }
	flag := func(name string, set bool) {
		if set {
			gauge(name, 1)
		} else {
			gauge(name, 0)
		}
	}
	n, m := status.Node, status.Node.Mail

	gauge("uptime_seconds", status.Uptime.Seconds())
	gauge(fmt.Sprintf("build_info{version=%q}", status.Version), 1)
	warnings := status.Warnings()
	for _, code := range warningCodes {
		flag(fmt.Sprintf("warning{code=%q}", code), slices.ContainsFunc(warnings, func(w client.Warning) bool { return w.Code == code }))
	}
	flag("settled", n.Settled)
	flag("landmark", n.Landmark)
	size("landmarks", n.Landmarks)
	size("anchors", len(n.Anchors))
	size("fields", n.Fields)
	size("routing_bytes", n.RoutingBytes)
	size("directory_bytes", n.DirectoryBytes)
	size("queued_packets", n.QueuedPackets)
	counter("forwarded_total", n.Forwarded)
	metrics.WriteCounterFloat64(w, "voltmesh_top_share_total", n.TopShareSum)
	counter("adverts_sent_total", n.AdvertsSent)
	counter("detours_total", n.Detours)
	counter("stranded_total", n.Stranded)
	counter("hop_limit_drops_total", n.HopLimitDrops)
	counter("overload_drops_total", n.OverloadDrops)
	counter("bad_packets_total", n.BadPackets)
	counter("failed_sends_total", status.FailedSends)

	flag("mail_caught_up", m.CaughtUp)
	if m.Closed != nil {
		for _, silent := range m.Closed.WaitingFor {
			gauge(fmt.Sprintf("mail_awaited_silent_seconds{friend=%q}", silent.Name), silent.For.Seconds())
		}
	}
	gauge("mail_inbox_used", m.InboxUsed)
	size("mail_keepers", len(m.Keepers))
	flag("mail_covered", m.Covered)
	size("mail_pending", m.Pending)
	size("mail_unconfirmed", m.Unconfirmed)
	gauge("mail_oldest_pending_seconds", m.Oldest.Seconds())
	counter("mail_failed_total", m.Failed)
	size("mail_unread", m.Unread)
	size("mail_kept_bytes", m.KeptBytes)
	counter("mail_accepted_total", m.Accepted)
	counter("mail_refused_total", m.Refused)
	counter("mail_received_total", m.Received)
	counter("mail_pieces_total", m.Pieces)
	counter("mail_piece_copies_total", m.PieceCopies)
	counter("mail_bad_datagrams_total", m.BadDatagrams)

	counter("store_commits_total", status.Store.Commits)
	counter("store_failed_commits_total", status.Store.FailedCommits)
	flag("store_failing", status.Store.Error != "")
	flag("store_damaged", status.Store.Damage != "")

	// Prometheus wants the samples of one metric together.
	for _, each := range []func(i int, label string){
		func(i int, label string) { flag("friend_up"+label, n.Friends[i].Up) },
		func(i int, label string) { gauge("friend_delay_seconds"+label, n.Friends[i].Delay.Seconds()) },
		func(i int, label string) { gauge("friend_loss"+label, n.Friends[i].Loss) },
		func(i int, label string) { gauge("friend_length_nepers"+label, n.Friends[i].Length) },
		func(i int, label string) { size("friend_queued_packets"+label, n.Friends[i].Queued) },
		func(i int, label string) { counter("friend_deaths_total"+label, n.Friends[i].Deaths) },
	} {
		for i, friend := range n.Friends {
			each(i, fmt.Sprintf("{friend=%q}", friend.Name))
		}
	}
	metrics.WriteProcMetrics(w)
}
