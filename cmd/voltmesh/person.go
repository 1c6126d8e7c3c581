package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// personal lets a command that is online act on one person's mail.
func personal(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("person", "", "act as this person of the node")
	return cmd
}

// withPersonal does that for one command of a group.
func withPersonal(name string, group *cobra.Command) *cobra.Command {
	cmd, _, _ := group.Find([]string{name})
	personal(cmd)
	return group
}

func personCommands() *cobra.Command {
	add := personTokenCommand("add NAME", "Give a person an inbox, and print her token", func(ctx context.Context, c *client.Client, name string) error {
		err := c.AddPerson(ctx, name)
		if refusal, is := errors.AsType[*client.Error](err); is && refusal.Code == "not_added" {
			if people, _ := c.People(ctx); slices.ContainsFunc(people, func(p client.Person) bool { return p.Name == name }) {
				return fmt.Errorf(`%w; for the same person's new token, run "voltmesh person renew %s"`, err, name)
			}
		}
		return err
	})
	renew := personTokenCommand("renew NAME", "Print a new token for a person, and shut out her old one", func(context.Context, *client.Client, string) error { return nil })
	list := leaf("list", "Print each person, and how many messages her inbox holds", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		people, err := peopleOf(ctx, c)
		for _, p := range people {
			err = errors.Join(err, say("%s\t%d", p.Name, p.Unread))
			if p.Dormant {
				note(`The mail of %[1]s waits until the node has caught up, or you run "voltmesh person renew %[1]s".`, p.Name)
			} else if p.InboxUsed >= 1 {
				note("The inbox of %s is full, so new mail for her waits at its sender until she has read some.", p.Name)
			}
		}
		return err
	}))
	remove := personCommand("remove NAME", "Shut a person out, and erase her inbox and conversations", func(ctx context.Context, c *client.Client, dir string, name identity.Name) error {
		if err := c.RemovePerson(ctx, string(name)); err != nil {
			return err
		}
		return cmp.Or(folder.RevokePersonToken(dir, name), tellTokens(ctx, dir))
	})
	return group("person", "Let people share this node, each with mail of her own", add, renew, list, remove)
}

func peopleOf(ctx context.Context, c *client.Client) ([]client.Person, error) {
	return firstCall(true, func() ([]client.Person, error) { return c.People(ctx) })
}

// personCommand waits for the node's mail to open.
func personCommand(use, short string, run func(_ context.Context, _ *client.Client, dir string, _ identity.Name) error) *cobra.Command {
	return leaf(use, short, 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		return online(func(ctx context.Context, c *client.Client, _ []string) error {
			if _, err := peopleOf(ctx, c); err != nil {
				return err
			}
			return run(ctx, c, dir, name)
		})(cmd, dir, args)
	})
}

func personTokenCommand(use, short string, first func(context.Context, *client.Client, string) error) *cobra.Command {
	var withCode bool
	cmd := personCommand(use, short, func(ctx context.Context, c *client.Client, dir string, name identity.Name) error {
		if err := first(ctx, c, string(name)); err != nil {
			return err
		}
		me, err := c.Me(ctx) // first, since the node may be whole by the next call
		if err != nil {
			return err
		}
		person, err := awakePerson(ctx, c, string(name), folder.LastHolder(dir, name)&^mail.OnLoan, me.Partial)
		if err != nil {
			return err
		}
		secret, err := folder.SetPersonToken(dir, name, person.ID, me.Partial)
		if err != nil {
			return errors.Join(err, tellTokens(ctx, dir))
		}
		return errors.Join(tellTokens(ctx, dir), say("%s", secret), showLinks(dir, secret, withCode))
	})
	cmd.Flags().BoolVar(&withCode, "qr", false, "also draw her link and her token as codes for a phone's camera")
	return cmd
}

// awakePerson renews one who is dormant, or of whom a half-open node has only the token. So it does if the name's last token
// is another's than the listed person's, as the node may have lost that the name passed on.
func awakePerson(ctx context.Context, c *client.Client, name string, lastToken mail.Tray, halfOpen bool) (client.Person, error) {
	people, err := peopleOf(ctx, c)
	i := slices.IndexFunc(people, func(p client.Person) bool { return p.Name == name })
	switch {
	case i >= 0 && !people[i].Dormant && (lastToken == 0 || people[i].ID == fmt.Sprintf("%x", lastToken)):
		return people[i], nil
	case err != nil || i < 0 && !halfOpen:
		return client.Person{}, cmp.Or(err, fmt.Errorf(`there is no person called %s: see "voltmesh person list"`, name))
	}
	if err = c.RenewPerson(ctx, name); err != nil && i < 0 {
		return client.Person{}, fmt.Errorf(`the node has no record of %s until it has caught up; "voltmesh person add" gives her a new inbox meanwhile`, name)
	} else if err != nil {
		return client.Person{}, err
	}
	return awakePerson(ctx, c, name, 0, false)
}

func showLinks(dir, secret string, withCode bool) error {
	n, _ := folder.Load(dir) // with a mistake in the settings, the address is not known
	urls := wifiURLs(dir, n.WiFi)
	if len(urls) == 0 {
		note(`Phones cannot reach this node. For a link and its code, run "voltmesh wifi on", and then "voltmesh person renew NAME --qr".`)
	}
	ticket := folder.TicketKeyOf(n.Seed).Issue(secret, folder.Now()) // one for all addresses, since a browser also remembers a link that it could not reach
	for _, url := range urls {
		if note("On the Wi-Fi, this link opens her page once: %s#token=%s", url, ticket); !withCode {
			continue
		}
		if err := drawCode(url + "#token=" + ticket); err != nil {
			return err
		}
	}
	if len(urls) == 0 || !withCode {
		return nil
	}
	note("To sign in again, she scans this second code with the button on the page. It is her token, so she should keep it to herself.")
	return drawCode(secret)
}
