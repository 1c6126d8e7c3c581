package api

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/VictoriaMetrics/metrics"

	"harborline.example/voltmesh/client"
)

// An exposition writes Prometheus text. The samples of one metric must be written together.
type exposition struct {
	w    io.Writer
	last string // the metric of the latest sample
}

// sample writes one value of a series, which is a metric with its labels. A metric that ends in _total is a counter.
func (e *exposition) sample(series string, value any, help string) {
	if metric, _, _ := strings.Cut(series, "{"); metric != e.last {
		kind := "gauge"
		if e.last = metric; strings.HasSuffix(metric, "_total") {
			kind = "counter"
		}
		fmt.Fprintf(e.w, "# HELP %s %s\n# TYPE %s %s\n", metric, help, metric, kind)
	}
	switch value {
	case true:
		value = 1
	case false:
		value = 0
	}
	fmt.Fprintln(e.w, series, value)
}

func (e *exposition) put(series string, value any, help string) {
	e.sample("voltmesh_"+series, value, help)
}

// metrics writes the status as Prometheus text. Nothing is kept between scrapes.
func (s *server) metrics(w http.ResponseWriter, _ *http.Request) {
	status, err := s.backend.Status()
	if err != nil {
		refuse(w, err)
		return
	}
	begin(w, http.StatusOK, "text/plain; version=0.0.4; charset=utf-8")
	e := &exposition{w: w}
	e.node(status)
	e.mesh(status)
	e.mail(status)
	e.friends(status)
	e.process()
}

func (e *exposition) node(status Status) {
	e.put("uptime_seconds", status.Uptime.Seconds(), "Time since the node started.")
	e.put(fmt.Sprintf("build_info{version=%q}", status.Version), 1, "The program's version, as a label.")
	warnings := status.Warnings()
	for _, code := range warningCodes {
		warned := slices.ContainsFunc(warnings, func(w client.Warning) bool { return w.Code == code })
		e.put(fmt.Sprintf("warning{code=%q}", code), warned, "1 while the status has that warning.")
	}
	e.put("store_commits_total", status.Store.Commits, "Commits to the disk.")
	e.put("store_failed_commits_total", status.Store.FailedCommits, "Commits that failed.")
	e.put("store_commit_seconds_total", status.Store.CommitsS, "Time that commits took.")
	e.put("store_failing", status.Store.Error != "", "1 if the latest commit failed.")
	e.put("store_damaged", status.Store.Damage != "", "1 if damage was found at this start.")
}

func (e *exposition) mesh(status Status) {
	n := status.Node
	e.put("settled", n.Settled, "1 if the node has nothing left to do to be reachable.")
	e.put("landmark", n.Landmark, "1 if this node is a landmark.")
	e.put("landmarks", n.Landmarks, "Landmarks that the node knows.")
	e.put("anchors", len(n.Anchors), "Landmarks through which the node is found.")
	e.put("fields", n.Fields, "Routing fields that the node holds.")
	e.put("routing_bytes", n.RoutingBytes, "Memory for routing.")
	e.put("directory_bytes", n.DirectoryBytes, "Memory for name records and their caches.")
	e.put("queued_packets", n.QueuedPackets, "Packets that wait for a link.")
	e.put("forwarded_total", n.Forwarded, "Pieces of messages that were given a next hop.")
	e.put("top_share_total", n.TopShareSum, "Over the forwarded pieces, the sum of the strongest link's share of the current.")
	e.put("adverts_sent_total", n.AdvertsSent, "Routing adverts that were sent to friends.")
	e.put("detours_total", n.Detours, "Packets that were taken back from a silent link.")
	e.put("stranded_total", n.Stranded, "Packets that were given up because no route was left.")
	e.put("hop_limit_drops_total", n.HopLimitDrops, "Packets that were dropped at the hop limit.")
	e.put("overload_drops_total", n.OverloadDrops, "Pieces of messages that were discarded for lack of room.")
	e.put("bad_packets_total", n.BadPackets, "Packets that were malformed, forged, replayed or from strangers.")
	e.put("failed_sends_total", status.FailedSends, "Packets that the system refused to send.")
}

func (e *exposition) mail(status Status) {
	m := status.Node.Mail
	e.put("mail_caught_up", m.CaughtUp, "1 once the node knows its mail, and answers about it.")
	e.put("mail_half_open", m.Closed != nil && m.Closed.HalfOpen, "1 while new mail flows, and the node still waits for a friend.")
	e.put("mail_held_up_senders", len(m.HeldUp), "Senders whose new mail waits until the node has caught up.")
	if m.Closed != nil {
		for _, silent := range m.Closed.WaitingFor {
			e.put(fmt.Sprintf("mail_awaited_silent_seconds{friend=%q}", silent.Name), silent.For.Seconds(), "How long a friend that the node waits for has been silent.")
		}
	}
	e.put("mail_inbox_used", m.InboxUsed, "The share of the inbox's room that is taken. At 1, senders wait.")
	e.put("mail_keepers", len(m.Keepers), "Friends that hold the newest batch of this node's mail.")
	e.put("mail_covered", m.Covered, "1 if every batch has its copies at friends.")
	e.put("mail_pending", m.Pending, "Accepted messages that are neither delivered nor failed.")
	e.put("mail_unconfirmed", m.Unconfirmed, "Failed messages that may have arrived.")
	e.put("mail_oldest_pending_seconds", m.Oldest.Seconds(), "The age of the oldest pending message.")
	e.put("mail_failed_total", m.Failed, "Messages that ran out of time or were cancelled.")
	e.put("mail_unread", m.Unread, "Messages in the inbox that are not acknowledged.")
	e.put("mail_carrying", m.Carrying, "Pouches and receipts that are held as a courier.")
	e.put("mail_kept_bytes", m.KeptBytes, "Copies that are held for friends.")
	e.put("mail_accepted_total", m.Accepted, "Offers that were accepted.")
	e.put("mail_refused_total", m.Refused, "Offers that were refused.")
	e.put("mail_received_total", m.Received, "Messages that entered the inbox.")
	e.put("mail_pieces_total", m.Pieces, "Pieces of bodies that were sent at least once.")
	e.put("mail_piece_copies_total", m.PieceCopies, "Times that pieces of bodies were sent.")
	e.put("mail_bad_datagrams_total", m.BadDatagrams, "Datagrams of mail that could not be used.")
}

func (e *exposition) friends(status Status) {
	f := status.Node.Friends
	each := func(metric string, value func(i int) any, help string) {
		for i := range f {
			e.put(fmt.Sprintf("friend_%s{friend=%q}", metric, f[i].Name), value(i), help)
		}
	}
	each("up", func(i int) any { return f[i].Up }, "1 while the link is up.")
	each("delay_seconds", func(i int) any { return f[i].Delay.Seconds() }, "The link's delay, one way.")
	each("loss", func(i int) any { return f[i].Loss }, "The share of packets that the link loses, one way.")
	each("length_nepers", func(i int) any { return f[i].Length }, "The link's length, as routing counts it.")
	each("queued_packets", func(i int) any { return f[i].Queued }, "Packets that wait for the link.")
	each("deaths_total", func(i int) any { return f[i].Deaths }, "Times that the link left the circuit.")
}

// process describes the library's samples. Its own descriptions are empty, and call some counters gauges.
func (e *exposition) process() {
	var samples strings.Builder
	metrics.WriteProcMetrics(&samples)
	for line := range strings.Lines(samples.String()) {
		series, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		e.sample(series, value, "As the kernel counts it for the node's process.")
	}
}
