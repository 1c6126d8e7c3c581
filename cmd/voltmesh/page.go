package main

import (
	"net"
	"net/netip"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

func pageCommand() *cobra.Command {
	return leaf("page", "Print a link that opens the node's web page", 0, 0, func(_ *cobra.Command, dir string, _ []string) error {
		address, token, err := folder.Access(dir)
		if err != nil {
			return err
		}
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		hosts, err := inet.HostsOf(host)
		if err != nil {
			return err
		}
		ticket, err := folder.IssueTicket(dir, token)
		if err != nil {
			return err
		}
		for _, host := range hosts {
			// A browser sends no fragment, so the ticket stays out of request lines and whatever logs them.
			if err := say("http://%s/#token=%s", net.JoinHostPort(host, port), ticket); err != nil {
				return err
			}
		}
		note("Open it in a browser. It works once, and signs that browser in as the node's owner, so share it only with those who may read and send its mail.")
		if ip, err := netip.ParseAddr(host); err == nil && ip.IsLoopback() {
			note(`It works only on this machine. From another device, the safe way is a tunnel: ssh -L %s:%s HOST`, port, address)
			note(`For phones, run "voltmesh wifi on".`)
		}
		if !folder.Running(dir) {
			note(`The node is not running: start it with "voltmesh run".`)
		}
		return nil
	})
}
