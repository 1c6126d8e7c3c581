package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

const ownCertificateNote = "The node makes its own certificate, so each browser warns of it, and may do so again each week."

func wifiCommands() *cobra.Command {
	off := leaf("off", "Stop serving them", 0, 0, func(cmd *cobra.Command, dir string, _ []string) error {
		if err := folder.TurnOffWiFi(dir); err != nil {
			return err
		}
		return reloadNode(cmd.Context(), dir)
	})
	return group("wifi", "Serve the page and the API to the house's Wi-Fi, for limited tokens", wifiOnCommand(), off)
}

func wifiOnCommand() *cobra.Command {
	var given folder.WiFi
	cmd := leaf("on", "Start serving them, and print where", 0, 0, func(cmd *cobra.Command, dir string, _ []string) (err error) {
		for _, path := range []*string{&given.Certificate, &given.Key} {
			if *path != "" && err == nil {
				*path, err = filepath.Abs(*path)
			}
		}
		if err != nil {
			return err
		}
		wifi, err := turnOnWiFi(cmd.Context(), dir, given)
		if err != nil {
			return err
		}
		if wifi.Certificate == "" {
			note("%s Programs that use http:// show their tokens and mail to the Wi-Fi.", ownCertificateNote)
		}
		if host, _, _ := net.SplitHostPort(wifi.Address); host == "" || net.ParseIP(host).IsUnspecified() {
			note("It answers only the house's network. For another, give this machine's address there with --address.")
		}
		note(`For a link that opens the page on a phone, run "voltmesh token add LABEL --can %s".`, pageRights)
		return say("%s", strings.Join(wifiURLs(dir, wifi), "\n"))
	})
	cmd.Flags().StringVar(&given.Address, "address", "", "HOST:PORT to listen on (default "+folder.DefaultWiFi+")")
	cmd.Flags().StringVar(&given.Certificate, "certificate", "", "a PEM file with a certificate for TLS")
	cmd.Flags().StringVar(&given.Key, "key", "", "a PEM file with that certificate's key")
	cmd.MarkFlagsRequiredTogether("certificate", "key")
	return cmd
}

// turnOnWiFi keeps no settings that the running node cannot serve, or its next start would lose the listener that works.
func turnOnWiFi(ctx context.Context, dir string, given folder.WiFi) (folder.WiFi, error) {
	before, err := folder.ReadWiFi(dir)
	if err != nil {
		return before, err
	}
	wifi, err := folder.TurnOnWiFi(dir, given)
	if err == nil {
		err = reloadNode(ctx, dir)
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "no_wifi" && folder.UndoWiFi(dir, wifi, before) == nil {
		return before, errors.Join(fmt.Errorf("nothing was changed: %w", refusal), tellNode(ctx, dir))
	}
	return wifi, err
}

// wifiURLs returns where phones find the page, or nothing if that is off or cannot be known.
func wifiURLs(dir string, wifi folder.WiFi) (urls []string) {
	host, port, off := net.SplitHostPort(wifi.Address)
	certificate, err := wifi.ReadCertificate(dir)
	if off != nil || err != nil {
		return nil
	}
	hosts := inet.HostsForPhones(host)
	if certificate != nil {
		unfit := func(host string) bool {
			return strings.HasPrefix(host, "*") || certificate.Leaf.VerifyHostname(host) != nil
		}
		if fit := slices.DeleteFunc(slices.Concat(certificate.Leaf.DNSNames, hosts), unfit); len(fit) > 0 {
			hosts = slices.Compact(fit)
		}
	}
	for _, host := range hosts {
		urls = append(urls, "https://"+net.JoinHostPort(host, port)+"/")
	}
	return urls
}
