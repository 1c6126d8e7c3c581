package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

func allowCommand() *cobra.Command {
	var bulletins, health, none bool
	cmd := leaf("allow NAME", "Give a name the right to send bulletins or to ask how nodes are, and print the notice", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		} else if (bulletins || health) == none {
			return errors.New("give either --bulletins or --none, or --health for the right to ask how nodes are")
		}
		var rights, notices []string
		if bulletins || none {
			permit, err := folder.Allow(dir, name, bulletins)
			if err != nil {
				return err
			}
			rights, notices = append(rights, rightOf(permit)), append(notices, permit.String())
		}
		if health || none {
			decree, err := folder.AllowHealth(dir, name, health)
			if err != nil {
				return err
			}
			rights, notices = append(rights, meaningOf(decree, nil)), append(notices, decree.String())
		}
		if notice, replaced, err := folder.LatestNotice(dir, name); err != nil {
			return err
		} else if replaced && !none {
			notices = append(notices, notice.String())
		}
		note(`%s, once you give this notice to "voltmesh announce" at any node.`, strings.Join(rights, ", and "))
		return say("%s", strings.Join(notices, "-"))
	})
	cmd.Flags().BoolVar(&bulletins, "bulletins", false, "it may warn the whole network")
	cmd.Flags().BoolVar(&health, "health", false, `it may ask every node how it is, with "voltmesh health"`)
	cmd.Flags().BoolVar(&none, "none", false, "it may do neither, and its bulletins end")
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func rightOf(p identity.Permit) string {
	return fmt.Sprint(p.Name, either(p.Allows(), " may send bulletins", " may send no bulletins"))
}

// commandWords follow other commands, and so are no text.
var commandWords = strings.Fields("list ls show status help add send remove revoke cancel replace withdraw -")

func bulletinCommand() *cobra.Command {
	var options client.BulletinOptions
	var lifetime, withdrawn string
	var cmd *cobra.Command
	send := func(ctx context.Context, c *client.Client, args []string) (err error) {
		if options.For, err = api.ParseDuration(lifetime); cmd.Flag("for").Changed && (err != nil || options.For < bulletin.LeastLifetime || options.For > bulletin.MostLifetime) {
			return fmt.Errorf("--for %.80q is not a duration from 1s to 7d, such as 30m or 12h", lifetime)
		}
		if len(args) == 1 && slices.Contains(commandWords, strings.ToLower(strings.TrimSpace(args[0]))) {
			return fmt.Errorf(`%q looks like a command, and would ring at every node; nothing was sent. See "voltmesh bulletins" and "voltmesh bulletin --help"`, args[0])
		}
		body := []byte(strings.Join(args, ""))
		if len(args) == 0 {
			if body, err = readInput(bulletin.MaxBody, "Type the bulletin"); err != nil {
				return err
			}
		}
		id, err := c.SendBulletin(ctx, body, options)
		if unanswered(err) && !unheard(err) {
			return fmt.Errorf(`the bulletin may or may not have been sent (%w): see "voltmesh bulletins"`, err)
		} else if err != nil {
			return err
		}
		return say("%s", id)
	}
	cmd = leaf("bulletin [TEXT]", "Warn the whole network with the text, or standard input, and print the bulletin's id", 0, 1, online(func(ctx context.Context, c *client.Client, args []string) (err error) {
		for _, name := range []string{"replace", "withdraw", "key"} {
			if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty; nothing was sent", name)
			}
		}
		switch {
		case withdrawn == "":
			err = send(ctx, c, args)
		case len(args) > 0:
			err = errors.New("--withdraw takes no text: to say something else in a bulletin's place, use --replace")
		default:
			err = c.WithdrawBulletin(ctx, withdrawn)
		}
		if err != nil {
			return err
		}
		if status, err := c.Status(ctx); err == nil && !slices.ContainsFunc(status.Friends, func(f client.FriendStatus) bool { return f.Up }) {
			note("No friend is in reach, so nobody has this yet. It goes out when a link comes up.")
		}
		return nil
	}))
	cmd.Flags().StringVar(&lifetime, "for", "", "how long it stays in force, from 1s to 7d (default 6h, or that of the one that it replaces)")
	cmd.Flags().StringVar(&options.Replaces, "replace", "", "end the bulletin with this `ID`, and show the text in its place")
	cmd.Flags().StringVar(&withdrawn, "withdraw", "", "end the bulletin with this `ID`, and send no other")
	cmd.Flags().StringVar(&options.IdempotencyKey, "key", "", "a repeat with the same key sends nothing, and prints the same id")
	cmd.MarkFlagsMutuallyExclusive("replace", "withdraw", "key")
	return cmd
}

func bulletinsCommand() *cobra.Command {
	var follow, asJSON bool
	cmd := leaf("bulletins", "Print the bulletins that are in force", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		follower := bulletinFollower{asJSON: asJSON}
		for cursor, wait := "", time.Duration(0); ; wait = longPoll {
			page, err := patiently(wait > 0, func() (client.BulletinPage, error) { return allAfterChange(ctx, c, cursor, wait) })
			if err == nil {
				err = follower.show(page)
			}
			if err == nil && cursor == "" && len(page.InForce) == 0 && !asJSON {
				note("No bulletin is in force.")
			}
			if cursor = page.Cursor; err != nil || !follow {
				return err
			}
		}
	}))
	cmd.Flags().BoolVar(&follow, "follow", false, "keep running, and print each that comes or ends")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object a line")
	return cmd
}

// allAfterChange returns all that are in force. A cursor would leave out one that the node had lost, and has back.
func allAfterChange(ctx context.Context, c *client.Client, cursor string, wait time.Duration) (client.BulletinPage, error) {
	page, err := c.Bulletins(ctx, cursor, wait)
	if err != nil || len(page.Bulletins) == len(page.InForce) {
		return page, err
	}
	return c.Bulletins(ctx, "", 0)
}

// A bulletinFollower prints how each page differs from the one before.
type bulletinFollower struct {
	asJSON  bool
	inForce []string
}

func (f *bulletinFollower) show(page client.BulletinPage) (err error) {
	for _, b := range page.Bulletins {
		if !slices.Contains(f.inForce, b.ID) {
			err = errors.Join(err, sayBulletin(b, f.asJSON))
		}
	}
	for _, id := range f.inForce {
		switch {
		case err != nil || slices.Contains(page.InForce, id):
		case f.asJSON:
			err = sayJSON(map[string]any{"id": id, "ended": true, "left_s": 0})
		default:
			err = say("%s is no longer in force", id)
		}
	}
	f.inForce = page.InForce
	return err
}

func sayBulletin(b client.Bulletin, asJSON bool) error {
	if asJSON {
		return sayJSON(b)
	}
	const indent = "    "
	columns, _, _ := term.GetSize(int(os.Stdout.Fd()))
	text := printable(strings.TrimRight(string(b.Body), "\r\n"), "\n"+indent)
	return say("%s", wrap(fmt.Sprintf("%s (%s old, %s left) %s: %s", b.ID, ratedAge(b.AgeS, b.AgeIs), timeLeft(b.LeftS), b.From, text), columns, indent))
}
