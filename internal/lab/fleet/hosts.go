//go:build linux

package fleet

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	firstTrunkPort = 7200
	maxMachines    = 8192 // keeps every default port below 16384
)

// A host is one line of a hosts file.
type host struct {
	line int
	name string
	port uint16
}

// ReadHosts reads a file with one HOST or HOST:PORT a line, and looks the names up.
// A machine's port is by default 7200 plus its index.
func ReadHosts(ctx context.Context, path string) (machines []netip.AddrPort, err error) {
	hosts, err := readHosts(path)
	if err != nil {
		return nil, err
	}
	lineOf := map[netip.AddrPort]int{}
	for _, h := range hosts {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", h.name)
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, h.line, err)
		}
		machine := netip.AddrPortFrom(addresses[0].Unmap(), h.port)
		if earlier, twice := lineOf[machine]; twice {
			return nil, fmt.Errorf("%s: line %d: %s is also on line %d", path, h.line, machine, earlier)
		}
		lineOf[machine], machines = h.line, append(machines, machine)
	}
	return machines, nil
}

// CountHosts counts the machines of a hosts file. It looks no name up, so it works away from their network.
func CountHosts(path string) (int, error) {
	hosts, err := readHosts(path)
	return len(hosts), err
}

func readHosts(path string) ([]host, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hosts, err := parseHosts(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return hosts, nil
}

func parseHosts(r io.Reader) (hosts []host, err error) {
	lines := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	for line := 1; lines.Scan(); line++ {
		text, _, _ := strings.Cut(lines.Text(), "#")
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if len(hosts) == maxMachines {
			return nil, fmt.Errorf("line %d: a run has at most %d machines", line, maxMachines)
		}
		name, portText, hasPort := strings.Cut(text, ":")
		port := uint64(firstTrunkPort + len(hosts))
		if hasPort {
			port, err = strconv.ParseUint(portText, 10, 16)
		}
		if err != nil || port == 0 || name == "" || strings.ContainsAny(name, " \t,;") {
			return nil, fmt.Errorf("line %d: %.80q is not HOST or HOST:PORT, with a name or an IPv4 address", line, text)
		}
		hosts = append(hosts, host{line, name, uint16(port)})
	}
	if lines.Err() == nil && len(hosts) == 0 {
		return nil, fmt.Errorf("it lists no machine")
	}
	return hosts, lines.Err()
}
