package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

const staleBackup = `A backup holds the friends too, so make a new one with "voltmesh backup FILE".`

func friendCommands() *cobra.Command {
	return group("friend", "Choose the nodes that this one links to, by card or by invitation", append(invitationCommands(), cardCommand(), addCommand(),
		leaf("list", "List the friends in the settings", 0, 0, listFriends),
		leaf("remove NAME", "Remove a friend", 1, 1, removeFriend),
		giveUpCommand())...)
}

func cardCommand() *cobra.Command {
	var addresses []string
	var code codeFlags
	cmd := leaf("card", "Print this node's card", 0, 0, func(_ *cobra.Command, dir string, _ []string) error {
		n, err := folder.Load(dir)
		if err != nil {
			return err
		}
		card, err := n.Card(strings.Join(addresses, " "))
		if err != nil {
			return err
		}
		if card.Address == "" {
			note("This card has no address, so this node must do the dialling. To be dialled too, use --address HOST:PORT.")
		}
		return code.say(card, "")
	})
	cmd.Flags().StringArrayVar(&addresses, "address", nil, "a HOST:PORT, ws://HOST:PORT or wss://HOST:PORT at which the friend can reach this node; may be repeated (default: the setting address, or else listen and listen_ws, if they name one host)")
	return code.addTo(cmd)
}

func addCommand() *cobra.Command {
	var addresses []string
	var nominal, limit int
	cmd := leaf("add CARD", "Add a friend, or update one; the friend must add this node too", 0, anyNumber, func(cmd *cobra.Command, dir string, args []string) error {
		card, err := parsePasted(args, identity.ParseCard)
		if err != nil {
			return err
		}
		card.Address = cmp.Or(strings.Join(addresses, " "), card.Address)
		var rates folder.Rates
		if cmd.Flags().Changed("kbit-s") {
			rates.Nominal = &nominal
		}
		if cmd.Flags().Changed("cap-kbit-s") {
			rates.Cap = &limit
		}
		friend, err := folder.AddFriend(dir, card, rates)
		if err != nil {
			return err
		}
		note("%s is a friend, at %s.", friend.Certificate.Name, cmp.Or(friend.Address, "no address, so it must do the dialling"))
		note(staleBackup)
		return tellNode(cmd.Context(), dir)
	})
	cmd.Flags().StringArrayVar(&addresses, "address", nil, "the friend's address, in place of those on the card; may be repeated")
	cmd.Flags().IntVar(&nominal, "kbit-s", 0, "the link's nominal rate in kbit/s, if it is known")
	cmd.Flags().IntVar(&limit, "cap-kbit-s", 0, "the most that the link may carry each way in kbit/s, as on a borrowed uplink; 0 removes the cap")
	return cmd
}

func listFriends(_ *cobra.Command, dir string, _ []string) error {
	n, err := folder.Load(dir)
	if err != nil {
		return err
	}
	rate := func(kbitPerS int) string { return either(kbitPerS == 0, "-", fmt.Sprint(kbitPerS)) }
	rows := []string{"FRIEND\tADDRESS\tKBIT/S\tCAP"}
	for _, f := range n.Friends {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s", f.Certificate.Name, cmp.Or(f.Address, "-"), rate(f.KbitPerS), rate(f.CapKbitPerS)))
	}
	notices, _ := n.Notices(dir)
	for _, f := range n.Friends {
		if name := f.Certificate.Name; notices.Revoked(name) {
			note("%s is revoked, and has no link until the authority gives that name to new keys.", name)
		} else if notices.ShutsOut(f.Certificate) {
			note("%s has no link: the volunteer who enrolled it has been withdrawn, and had not listed it.", name)
		}
	}
	return sayTable(rows)
}

func removeFriend(cmd *cobra.Command, dir string, args []string) error {
	name, err := identity.ParseName(args[0])
	if err != nil {
		return err
	}
	if err := folder.RemoveFriend(dir, name); err != nil {
		return err
	}
	note("%s is no longer a friend.", name)
	note(staleBackup)
	return tellNode(cmd.Context(), dir)
}

// giveUpCost takes the friend's name.
const giveUpCost = `Giving up %[1]s has this cost:
  - Mail that only %[1]s holds is lost for good, unless it comes back.
  - Messages that were under way, to or from this node, may end as unknown, and acknowledged ones may come back.
  - A token, forward or person whose removal only %[1]s knows of works again.
  - %[1]s stays a friend, and is refilled if it returns. While it is away, messages that failed to reach this node stay
    unconfirmed for their senders, and the next catch-up waits for it again.
If it is gone for good, also run "voltmesh friend remove %[1]s".`

func giveUpCommand() *cobra.Command {
	var yes bool
	cmd := leaf("give-up NAME", "Stop waiting for a friend's copies; what it alone holds is lost, and it stays a friend", 1, 1,
		online(func(ctx context.Context, c *client.Client, args []string) error {
			name, err := identity.ParseName(args[0])
			if err != nil {
				return err
			}
			note(giveUpCost, name)
			if !yes && term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
				var answer string
				fmt.Fprintf(os.Stderr, "Give up %s? [y/N] ", name)
				if fmt.Scanln(&answer); !strings.EqualFold(answer, "y") && !strings.EqualFold(answer, "yes") {
					return errors.New("nothing was changed")
				}
			}
			if err := c.GiveUp(ctx, string(name)); err != nil {
				return err
			}
			note("%s is given up. The node has caught up once its other friends have answered.", name)
			return nil
		}))
	cmd.Long = fmt.Sprintf(giveUpCost, "NAME")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask first; only a terminal is ever asked")
	return cmd
}

// tellNode has the folder's node, if it is running, take a change that has nothing to do with the Wi-Fi.
func tellNode(ctx context.Context, dir string) error { return reloadNode(ctx, dir, "no_wifi") }

// reloadNode waits for a node that is just starting. A refusal with a harmless code is about something else than the change.
func reloadNode(ctx context.Context, dir string, harmless ...string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for folder.Running(dir) {
		c, err := openClient(dir)
		if err == nil {
			err = c.Reload(ctx)
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && slices.Contains(harmless, refusal.Code) {
			note("The change is in force, but %s.", printable(refusal.Message, ""))
			err = nil
		}
		if err == nil {
			break
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("the change is saved, but the running node has not taken it (%w): send it SIGHUP, or restart it", err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}
