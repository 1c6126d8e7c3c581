package client

// Status describes a node. Counters start from zero each time the node starts.
type Status struct {
	Name     string         `json:"name"`
	Network  string         `json:"network"`
	Version  string         `json:"version"`
	UptimeS  float64        `json:"uptime_s"`
	Warnings []Warning      `json:"warnings"` // the gravest first
	Friends  []FriendStatus `json:"friends"`
	Mail     MailStatus     `json:"mail"`
	Store    StoreStatus    `json:"store"`
	Readers  []ReaderStatus `json:"readers"`
	Backups  []BackupNote   `json:"backups,omitempty"` // the latest 32, oldest first

	Reach   int     `json:"reach"`     // about how many nodes are joined to this one, or 0 if it cannot tell
	CutOffS float64 `json:"cut_off_s"` // for how long that has been at most half of the network, or 0
	// CutOffEarlier says that it may have been so for longer, as when the node has restarted since.
	CutOffEarlier bool `json:"cut_off_earlier,omitzero"`

	// Settled says that the node has nothing left to do to be reachable. A connected network has settled when
	// all of its nodes have, with the same LandmarkDigest. That is 0 behind very thin links, and then says nothing.
	Settled        bool     `json:"settled"`
	Filling        bool     `json:"filling"` // a landmark is still copying the directory
	Landmark       bool     `json:"landmark"`
	Landmarks      int      `json:"landmarks"`
	LandmarkDigest uint64   `json:"landmark_digest,string"`
	Anchors        []string `json:"anchors"`
	Fields         int      `json:"fields"`
	RoutingBytes   int      `json:"routing_bytes"`
	DirectoryBytes int      `json:"directory_bytes"`
	QueuedPackets  int      `json:"queued_packets"`

	Forwarded     uint64  `json:"forwarded"`     // pieces of messages that were given a next hop
	TopShareSum   float64 `json:"top_share_sum"` // over those, the share of the current on the strongest link
	AdvertsSent   uint64  `json:"adverts_sent"`
	Detours       uint64  `json:"detours"`  // packets taken back from a silent link
	Stranded      uint64  `json:"stranded"` // packets given up because no route was left
	HopLimitDrops uint64  `json:"hop_limit_drops"`
	OverloadDrops uint64  `json:"overload_drops"` // pieces of messages discarded for lack of room
	BadPackets    uint64  `json:"bad_packets"`    // malformed, forged, replayed or from strangers
	FailedSends   uint64  `json:"failed_sends"`   // packets that the system refused to send
}

// FriendStatus describes the link to one friend.
type FriendStatus struct {
	Name     string  `json:"name"`
	Address  string  `json:"address"` // empty until it is known
	Up       bool    `json:"up"`
	DelayMs  float64 `json:"delay_ms"` // one way
	Loss     float64 `json:"loss"`     // one way
	Length   float64 `json:"length"`   // in nepers
	Queued   int     `json:"queued"`
	Deaths   uint64  `json:"deaths"`            // times that the link left the circuit
	Trouble  string  `json:"trouble"`           // what is known to be wrong with the link, or empty
	Down     string  `json:"down"`              // what is known of why it is down, or empty if it is up
	DownS    float64 `json:"down_s"`            // since it was last up; 0 if it is up, or has not been since the start
	OtherKey bool    `json:"other_key"`         // it is down, and calls with keys that do not match
	Outdated bool    `json:"outdated,omitzero"` // it runs an earlier release, which passes on no notices of roles and volunteers
}

// MailStatus describes the mailbox. Its counts of messages are 0 while it is closed, and of new mail while it is half open.
type MailStatus struct {
	CaughtUp     bool     `json:"caught_up"`
	Closed       *Closed  `json:"closed,omitempty"`  // nil once it has caught up
	HeldUp       []HeldUp `json:"held_up,omitempty"` // while it is half open, the longest first
	DiskFull     bool     `json:"disk_full"`
	Keepers      []string `json:"keepers"`      // the friends that hold the newest batch
	FullFriends  []string `json:"full_friends"` // that have no room for mail that has no copy, or cannot write
	MuteFriends  []string `json:"mute_friends"` // that are linked, and have long said nothing of their copies
	Covered      bool     `json:"covered"`      // every batch has its copies at friends
	Pending      int      `json:"pending"`      // accepted, and neither delivered nor failed
	Unconfirmed  int      `json:"unconfirmed"`
	OldestS      float64  `json:"oldest_s"` // the age of the oldest pending message
	OldestIs     Accuracy `json:"oldest_is,omitempty"`
	Failed       uint64   `json:"failed"`     // messages that ran out of time or were cancelled; some may yet prove delivered
	FailedTo     string   `json:"failed_to"`  // the destination of the latest of those, or empty if a person wrote it
	Unread       int      `json:"unread"`     // in the inbox and not acknowledged
	InboxUsed    float64  `json:"inbox_used"` // the share of its room that those take; at 1, senders wait
	KeptBytes    int      `json:"kept_bytes"` // held for friends
	Carrying     int      `json:"carrying"`   // pouches and receipts that it holds as a courier
	Accepted     uint64   `json:"accepted"`
	Refused      uint64   `json:"refused"`
	Received     uint64   `json:"received"`
	Pieces       uint64   `json:"pieces"`       // pieces of bodies that were sent at least once
	PieceCopies  uint64   `json:"piece_copies"` // times that those were sent
	BadDatagrams uint64   `json:"bad_datagrams"`
}

// Closed says why a node gives no answer about its mail.
type Closed struct {
	Cause      string   `json:"cause"`
	Behind     bool     `json:"behind"`             // its disk is empty, damaged or old, so it needs every friend that is not given up
	HalfOpen   bool     `json:"half_open,omitzero"` // it is behind, but new mail flows
	Cloned     bool     `json:"cloned"`             // another copy runs with the same key
	WaitingFor []Silent `json:"waiting_for"`
}

// HeldUp is a sender whose mail waits until a half-open node has caught up.
type HeldUp struct {
	From    string  `json:"from"`
	WaitedS float64 `json:"waited_s"`
	Cause   string  `json:"cause"` // "unread", "under_way" or "no_claim"
}

// Silent is a friend that a node waits for.
type Silent struct {
	Name    string  `json:"name"`
	SilentS float64 `json:"silent_s"`
}

// A Warning is something that the node's owner should know or do.
type Warning struct {
	Code string `json:"code"` // a fixed word for programs, such as "catching_up" or "inbox_full"
	Text string `json:"text"`
}

// StoreStatus describes the node's disk.
type StoreStatus struct {
	Commits       uint64  `json:"commits"`
	FailedCommits uint64  `json:"failed_commits"`
	CommitsS      float64 `json:"commits_s"` // the time that they all took
	Error         string  `json:"error"`     // why the latest commit failed, or empty if it did not
	Damage        string  `json:"damage"`    // what was found damaged at this start, or empty
	InMemory      bool    `json:"in_memory"` // a power cut erases it
}
