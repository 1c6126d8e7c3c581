package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
)

// answerTimeout ends a call to a node that is frozen. It is longer than a trace.
const answerTimeout = 15 * time.Second

func statusCommand() *cobra.Command {
	var asJSON bool
	cmd := leaf("status", "Show the node's friends, routes and queues", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if asJSON {
			return sayJSON(status)
		}
		defer noteInvitations(ctx, c)
		return sayStatus(status)
	}))
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all of it as JSON")
	return cmd
}

// mostHeldUp is how many senders are shown without --json.
const mostHeldUp = 20

var holdUps = map[string]string{
	"unread":    "nothing in reach shows that its earlier mail was read",
	"under_way": "one of its messages may have arrived just before the disk was lost",
	"no_claim":  "it cannot say what it sent before, since it has lost history too or runs an earlier release",
}

func halfOpen(s client.Status) bool { return s.Mail.Closed != nil && s.Mail.Closed.HalfOpen }

func sayStatus(s client.Status) error {
	rows := []string{
		fmt.Sprintf("node\t%s of %s, up %s", s.Name, s.Network, time.Duration(s.UptimeS)*time.Second),
		"version\t" + s.Version,
		fmt.Sprintf("routes\t%s; fields %d, landmarks %d%s, anchors %d, packets queued %d", either(s.Settled, "settled", "settling"),
			s.Fields, s.Landmarks, either(s.Landmark, " (this node is one)", ""), len(s.Anchors), s.QueuedPackets),
	}
	if s.Mail.CaughtUp || halfOpen(s) {
		rows = append(rows, fmt.Sprintf("mail\t%d unread, %d pending, %d unconfirmed%s", s.Mail.Unread, s.Mail.Pending, s.Mail.Unconfirmed,
			either(halfOpen(s), ", since the disk was lost", "")),
			"keepers\t"+cmp.Or(strings.Join(s.Mail.Keepers, ", "), "none"))
	}
	if s.Mail.Pending > 0 {
		rows = append(rows, fmt.Sprintf("waiting\tthe oldest for %s: see \"voltmesh outbox\"", ratedAge(s.Mail.OldestS, s.Mail.OldestIs)))
	}
	if s.Mail.Failed > 0 {
		rows = append(rows, fmt.Sprintf("failed\t%d ran out of time or were cancelled since the start, the latest to %s", s.Mail.Failed, cmp.Or(s.Mail.FailedTo, "a person's addressee")))
	}
	for _, h := range s.Mail.HeldUp[:min(len(s.Mail.HeldUp), mostHeldUp)] {
		rows = append(rows, fmt.Sprintf("held up\t%s, for %s: %s", h.From, age(h.WaitedS), holdUps[h.Cause]))
	}
	for _, w := range s.Warnings {
		rows = append(rows, "warning\t"+printable(w.Text, " "))
	}
	for _, b := range s.Backups {
		rows = append(rows, fmt.Sprintf("backup\t%s, for %s at %s", b.At.Local().Format(time.DateTime), b.By, b.From))
	}
	if s.Store.Damage != "" {
		rows = append(rows, "disk\twas found damaged at this start: "+printable(s.Store.Damage, " "))
	}
	for _, f := range s.Friends {
		if why := cmp.Or(f.Trouble, f.Down); why != "" {
			rows = append(rows, fmt.Sprintf("link\tto %s: %s", f.Name, why))
		}
	}
	rows = append(rows, "", either(len(s.Friends) > 0, "FRIEND\tLINK\tADDRESS\tDELAY\tLOSS\tQUEUED", `No friends yet: see "voltmesh friend".`))
	for _, f := range s.Friends {
		measured := either(f.Up, fmt.Sprintf("%.1f ms\t%.0f%%", f.DelayMs, 100*f.Loss), "-\t-")
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d", f.Name, either(f.Up, "up", "down"), cmp.Or(f.Address, "-"), measured, f.Queued))
	}
	return sayTable(rows)
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

func traceCommand() *cobra.Command {
	return leaf("trace NAME", "Show the way that a message to a name takes now", 1, 1, online(func(ctx context.Context, c *client.Client, args []string) error {
		to, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		route, err := c.Trace(ctx, string(to))
		if err != nil {
			return err
		}
		var rows []string
		for i, name := range route.Path {
			rows = append(rows, fmt.Sprintf("%d\t%s", i+1, name))
		}
		if len(route.Path) < route.Hops {
			rows = append(rows, "\t(the rest did not fit the probe)")
		}
		return sayTable(append(rows, fmt.Sprintf("%d %s to %s, %.1f ms there and back", route.Hops, either(route.Hops == 1, "hop", "hops"), to, route.RoundTripMs)))
	}))
}
