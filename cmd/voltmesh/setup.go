package main

import (
	"fmt"

	"github.com/spf13/cobra"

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
	var replace bool
	enroll := leaf("enroll REQUEST", "Give a node its name, and print its certificate", 0, anyNumber, func(_ *cobra.Command, dir string, args []string) error {
		request, err := parsePasted(args, identity.ParseRequest)
		if err != nil {
			return err
		}
		enroll := folder.Enroll
		if replace {
			enroll = folder.Replace
		}
		m, err := enroll(dir, request)
		if err != nil {
			return err
		}
		note("Enrolled %s in %s. On that node, give this certificate to \"voltmesh join\".", request.Name(), m.Network)
		if replace {
			note(`The old keys are out once the new node reaches a friend, or any node is given this certificate with "voltmesh announce".`)
		}
		return say("%s", m)
	})
	enroll.Flags().BoolVar(&replace, "replace", false, "take the name from the keys that have it, as after a theft or a lost key")
	list := leaf("list", "Print the names that are given and not revoked, one a line", 0, 0, func(_ *cobra.Command, dir string, _ []string) error {
		names, err := folder.Roster(dir)
		for _, name := range names {
			if err := say("%s", name); err != nil {
				return err
			}
		}
		return err
	})
	return group("network", "Act as a network's authority", create, enroll, revokeCommand(), allowCommand(), list)
}

// askForFriends has a running node write its friends back into settings that have been made anew.
func askForFriends(cmd *cobra.Command, dir string) {
	if folder.SettingsLost(dir) && tellNode(cmd.Context(), dir) != nil {
		note("The running node has yet to write its friends into the new settings. Send it SIGHUP before you stop it.")
	}
}

func initCommand() *cobra.Command {
	var listen, listenWS, api string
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
		note("The node %s is in %s. Give this request to the authority, for \"voltmesh network enroll\".", name, dir)
		note("Its mail is lost with its key, so run \"voltmesh backup %s.backup\" now, and again once it has friends.", name)
		return say("%s", request)
	})
	cmd.Flags().StringVar(&listen, "listen", "", "the UDP address for friends (default "+folder.DefaultListen+")")
	cmd.Flags().StringVar(&listenWS, "listen-ws", "", "a TCP address for friends whose uplinks block UDP, who then link by WebSocket")
	cmd.Flags().StringVar(&api, "api", "", "the address of the HTTP API (default "+folder.DefaultAPI+")")
	return onlyOnDisk(cmd)
}

func joinCommand() *cobra.Command {
	return leaf("join CERTIFICATE", "Take the certificate that the authority gave", 0, anyNumber, func(_ *cobra.Command, dir string, args []string) error {
		m, err := parsePasted(args, identity.ParseMembership)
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
