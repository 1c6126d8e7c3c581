package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/daemon"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func networkCommands() *cobra.Command {
	create := leaf("create NAME", "Make a network's authority", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		network, err := folder.CreateNetwork(dir, name)
		if err == nil {
			note("Created the network %s in %s. Keep that folder offline, and keep a copy of it.", network, dir)
		}
		return err
	})
	return group("network", "Act as a network's authority", create, enrollCommand(), revokeCommand(), allowCommand(), roleCommand(), delegateCommand(), undelegateCommand(), rosterCommand())
}

// askForFriends has a running node write its friends back into settings that have been made anew.
func askForFriends(cmd *cobra.Command, dir string) {
	if folder.SettingsLost(dir) && tellNode(cmd.Context(), dir) != nil {
		note("The running node has yet to write its friends into the new settings. Send it SIGHUP before you stop it.")
	}
}

func initCommand() *cobra.Command {
	var listen, listenWS, api string
	var code codeFlags
	cmd := leaf("init NAME", "Make a node's folder, and print its request", 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		if listenWS != "" {
			if listenWS, err = folder.ParseListenWS(listenWS); err != nil {
				return fmt.Errorf("listen-ws: %w", err)
			}
		}
		request, err := folder.Init(dir, name, listen, api)
		if err == nil && listenWS != "" {
			err = folder.AddListenWS(dir, listenWS)
		}
		if err != nil {
			return err
		}
		askForFriends(cmd, dir)
		if node, err := folder.Load(dir); err == nil {
			note("The node %s in %s has already joined %s, so the authority does not need this request.", name, dir, node.Membership.Network)
			if listenWS != "" {
				note("It listens for WebSocket at %s from its next start. Then give its friends a new card: see \"voltmesh friend card --help\".", listenWS)
			}
			return code.say(request, "")
		}
		note("The node %s is in %s. Give this request to the authority, for \"voltmesh network enroll\".", name, dir)
		note("Its mail is lost with its key, so run \"voltmesh backup %s.backup\" now, and again once it has friends.", name)
		return code.say(request, "")
	})
	cmd.Flags().StringVar(&listen, "listen", "", "the UDP address for friends (default "+folder.DefaultListen+")")
	cmd.Flags().StringVar(&listenWS, "listen-ws", "", "a TCP address for friends whose uplinks block UDP, who then link by WebSocket")
	cmd.Flags().StringVar(&api, "api", "", "the address of the HTTP API (default "+folder.DefaultAPI+")")
	return onlyOnDisk(code.addTo(cmd))
}

func setupCommand() *cobra.Command {
	var given folder.Setup
	var withCode bool
	cmd := leaf("setup", "Have a new node set up from its page, in place of init and join, and print the link", 0, 0, func(_ *cobra.Command, dir string, _ []string) error {
		setup, err := folder.PrepareSetup(dir, given)
		if err != nil {
			return err
		}
		note(`Once the node runs, as a service or by "voltmesh run", open this link to set it up. Whoever has the link can claim the node. %s`, ownCertificateNote)
		for _, link := range daemon.SetupLinks(setup) {
			if err = errors.Join(err, say("%s", link)); withCode {
				err = errors.Join(err, drawCode(link))
			}
		}
		return err
	})
	cmd.Flags().StringVar(&given.Address, "address", "", "the address of the page (default "+folder.DefaultWiFi+")")
	cmd.Flags().StringVar(&given.Listen, "listen", "", "the UDP address for friends (default "+folder.DefaultListen+")")
	cmd.Flags().StringVar(&given.API, "api", "", "the address of the HTTP API (default "+folder.DefaultAPI+")")
	cmd.Flags().BoolVar(&withCode, "qr", false, "also draw the link as a code for a phone's camera")
	return onlyOnDisk(cmd)
}

func joinCommand() *cobra.Command {
	return leaf("join CERTIFICATE", "Take the certificate that the authority gave", 0, anyNumber, func(_ *cobra.Command, dir string, args []string) error {
		m, err := parsePasted(args, func(text string) (identity.Membership, error) {
			m, _, err := folder.CertificateIn(dir, text) // only now, since init may be at the head of the same pipeline
			return m, err
		})
		if err == nil {
			err = folder.TakeKeyBack(dir, m.Certificate)
		}
		if err != nil {
			return err
		}
		if err := folder.Join(dir, m); err != nil {
			return err
		}
		note("%s has joined %s. Next, swap cards with a friend: see \"voltmesh friend\".", m.Certificate.Name, m.Network)
		return nil
	})
}
