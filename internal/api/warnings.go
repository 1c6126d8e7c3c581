package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// nearlyFull is the share of the inbox from which its owner is warned.
const nearlyFull = 0.8

// warningCodes are all that Warnings can give.
var warningCodes = []string{"cloned", "catching_up", "name_conflict", "disk_failing", "disk_full", "in_memory", "inbox_full", "inbox_nearly_full", "reader_stuck", "no_link", "cut_off", "one_copy", "friend_silent", "friend_outdated", "not_listening", "forward_failing", "folder_failing", "person_lost"}

// Warnings says what the node's owner should know or do, the gravest first. The status, the page, the metrics and
// the log all take them from here.
func (s Status) Warnings() []client.Warning {
	warnings, m := []client.Warning{}, s.Node.Mail
	warn := func(code, text string) { warnings = append(warnings, client.Warning{Code: code, Text: text}) }
	if m.Closed != nil && m.Closed.HalfOpen {
		warn("catching_up", s.explainHalfOpen())
	} else if m.Closed != nil {
		warn(explainClosed(m.Closed))
	}
	if len(s.Node.Conflicts)+len(s.Node.Refusers) > 0 {
		warn("name_conflict", explainConflicts(s.Node))
	}
	switch {
	case s.Store.Error != "":
		warn("disk_failing", fmt.Sprintf("the disk cannot be written (%s), so new mail is refused and waiting mail is not sent: free some space, or mend or replace the disk", s.Store.Error))
	case m.DiskFull:
		warn("disk_full", "the disk is full, so new mail is refused and senders wait: "+
			"read and acknowledge mail, or free some space"+s.holders())
	}
	if len(s.Unsound) > 0 {
		warn("folder_failing", "these have failed, so free some space, or mend the file or its disk: "+strings.Join(s.Unsound, ", "))
	}
	if s.Store.InMemory {
		warn("in_memory", "data/ is in memory, so a power cut loses the mail that no friend has: stop the node, and move data/ to a disk")
	}
	switch {
	case m.InboxUsed >= 1:
		warn("inbox_full", "the inbox is full, so no new messages arrive: read and acknowledge them"+s.holders())
	case m.InboxUsed >= nearlyFull:
		warn("inbox_nearly_full", "the inbox is nearly full: read and acknowledge messages, or new ones will stop arriving")
	}
	if text := s.stuckReaders(); text != "" {
		warn("reader_stuck", text)
	}
	linked := slices.ContainsFunc(s.Node.Friends, func(f node.FriendStatus) bool { return f.Up })
	if !linked && m.Withheld {
		warn("catching_up", "the node has restarted, and shows its newest mail only once a friend has confirmed it: connect any friend")
	}
	if !linked {
		warn("no_link", "no friend is connected, so no mail comes or goes")
	} else if r := s.Node.Reach; r.CutOff() {
		since := fmt.Sprint(s.cutOffFor().Round(time.Second), " ago")
		if r.OrEarlier {
			since += " or earlier"
		}
		warn("cut_off", fmt.Sprintf("this node has been cut off from most of the network since %s, and reaches about %d of %d nodes; "+
			"mail among those flows, and other mail waits", since, r.Nodes, r.Usual))
	}
	// With a friend up, the newest batch lacks its copies only for a moment.
	if (m.Closed == nil || m.Closed.HalfOpen) && !linked && len(m.Keepers) == 0 && m.Pending+m.Unread > 0 {
		warn("one_copy", "the newest mail is only on this disk")
	} else if len(m.FullFriends) > 0 {
		warn("one_copy", "some mail is only on this disk, since these friends have no room for it or cannot write: "+strings.Join(convert(m.FullFriends, nameJSON), ", ")+
			"; new mail can wait for them, so make room on one, mend its disk, or add a friend")
	}
	if len(m.MuteFriends) > 0 {
		warn("friend_silent", "these friends are connected, but say nothing of this node's copies: "+strings.Join(convert(m.MuteFriends, nameJSON), ", ")+
			"; failed mail to this node stays unconfirmed until you mend their disks or remove them; if all mail waits, restart them")
	}
	if outdated := slices.DeleteFunc(slices.Clone(s.Node.Friends), func(f node.FriendStatus) bool { return !f.Outdated }); len(outdated) > 0 {
		warn("friend_outdated", "these friends run an earlier release, which neither learns of the network's roles and volunteers nor passes their notices on: "+
			strings.Join(convert(outdated, func(f node.FriendStatus) string { return string(f.Name) }), ", ")+"; have them upgraded")
	}
	if len(s.LostPeople) > 0 {
		warn("person_lost", "mail has come back for people whom this node no longer lists, and waits as "+strings.Join(s.LostPeople, ", ")+
			`: see whose it is with "voltmesh inbox --person NAME" and give her a link with "voltmesh person renew NAME"; once she has read it, run "voltmesh person remove NAME"`)
	}
	if len(s.Unserved) > 0 {
		warn("not_listening", "the node does not listen as these settings say: "+strings.Join(s.Unserved, ", "))
	}
	if len(s.Unforwarded) > 0 {
		warn("forward_failing", "these forwards fail, so their mail is kept and tried again: "+strings.Join(s.Unforwarded, ", "))
	}
	return warnings
}

// cutOffFor is 0 only if the node is not.
func (s Status) cutOffFor() time.Duration {
	if !s.Node.Reach.CutOff() {
		return 0
	}
	return max(time.Second, s.Uptime-s.Node.Reach.CutAt)
}

// explainConflicts speaks of the node's own name if that is among them, since its owner must then act.
func explainConflicts(s node.Status) string {
	if len(s.Contested) > 0 {
		return "each of these names is both a node's and a role's, so mail to it waits: " + someNames(s.Contested) +
			`; ask the network's authority to end the role with "voltmesh network role NAME --none", or to revoke the node`
	}
	if slices.Contains(s.Conflicts, s.Name) {
		return fmt.Sprintf("another node has the name %s too, so mail may reach either or neither: each of the two makes new keys with "+
			`"voltmesh init" in an empty folder, one gets this name with "voltmesh network enroll --replace", and the other enrols under another`, s.Name)
	}
	if len(s.Refusers) > 0 {
		return fmt.Sprintf("these nodes have exchanged mail with another node called %s, so mail to and from them may wait for good: %s; "+
			`read your mail, make new keys with "voltmesh init" in an empty folder, and have them enrolled with "voltmesh network enroll --replace"`, s.Name, someNames(s.Refusers))
	}
	return "two nodes hold each of these names: " + someNames(s.Conflicts) + "; mail goes only to the one that this node has been in touch with, which may be the wrong one, " +
		`or else waits: ask the network's authority to settle that with "voltmesh network enroll --replace"`
}

func someNames(all []identity.Name) string {
	const mostNamed = 10
	names := strings.Join(convert(all[:min(len(all), mostNamed)], nameJSON), ", ")
	if more := len(all) - mostNamed; more > 0 {
		names += fmt.Sprintf(" and %d more", more)
	}
	return names
}

// explainClosed says why a node gives no answer about mail, whom it waits for, and what its owner can do.
func explainClosed(c *mail.Closed) (code, text string) {
	switch {
	case c.Cloned:
		return "cloned", c.Error() + "; stop one of the two for good, and restart the other"
	case !c.Behind || len(c.WaitingFor) == 0:
		return "catching_up", c.Error()
	}
	return "catching_up", c.Error() + giveUpAdvice
}
