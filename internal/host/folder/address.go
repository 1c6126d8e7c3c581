package folder

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/identity"
)

// mostAddresses is how many one friend may have.
const mostAddresses = 8

// IsWebSocket reports whether one of a friend's addresses is a URL, and not HOST:PORT for UDP.
func IsWebSocket(address string) bool { return strings.Contains(address, "://") }

// ParseFriendAddress checks the addresses at which a friend can be dialled, which spaces separate. There may be none.
func ParseFriendAddress(text string) (string, error) {
	var all []string
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || r == ',' }) {
		parse := parseFriendHost
		if IsWebSocket(word) {
			parse = parseWebSocket
		} else if serial.IsAddress(word) {
			parse = parseRadio
		}
		address, err := parse(word)
		if err != nil {
			return "", err
		}
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
		if len(all) > mostAddresses || len(strings.Join(all, " ")) > identity.MaxAddress {
			return "", fmt.Errorf("a friend can have at most %d addresses, of %d characters in all", mostAddresses, identity.MaxAddress)
		}
	}
	return strings.Join(all, " "), nil
}

func parseFriendHost(text string) (string, error) {
	address, err := parseAddress(text, 1)
	if literal, _ := netip.ParseAddrPort(address); literal.Addr().IsUnspecified() || strings.HasPrefix(address, ":") {
		return "", fmt.Errorf("%q names no machine: give the address at which the friend's node can be reached", address)
	}
	return address, err
}

func parseWebSocket(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "ws" && u.Scheme != "wss" || u.User != nil || strings.ContainsAny(text, "?#") {
		return "", fmt.Errorf("%.80q is not ws://HOST:PORT or wss://HOST:PORT, with or without a path", text)
	}
	_, err = parseFriendHost(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80")))
	return u.String(), err
}

func parseRadio(text string) (string, error) {
	_, err := serial.Parse(text)
	return text, err
}

// ParseListenWS checks an address at which a node takes WebSocket.
func ParseListenWS(text string) (string, error) { return parseAddress(text, 1) }

// AddListenWS gives a node such an address, unless it has another.
func AddListenWS(dir, address string) error {
	return editing(dir, func() error {
		s, err := readSettings(dir)
		switch {
		case err != nil || s.listenWS == address:
			return err
		case s.listenWS != "":
			return fmt.Errorf("%s already exists with other addresses: change them in %s", s.name, s.path)
		}
		line := fmt.Sprintf("listen_ws = %q # WebSocket, for friends whose uplinks block UDP\n", address)
		return s.replace(s.with("listen_ws", line))
	})
}

// SetAddress saves the addresses that the node's cards and invitations give. With none, it removes the setting.
func SetAddress(dir, address string) error {
	address, err := ParseFriendAddress(address)
	if err != nil {
		return err
	}
	return editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil || s.address == address {
			return err
		}
		var line string
		if address != "" {
			line = fmt.Sprintf("address = %q # where friends reach this node, for its cards and invitations\n", address)
		}
		return s.replace(s.with("address", line))
	})
}

// with is the text with a line in place of a setting of its top, or else at the end of that.
func (s *settings) with(key, line string) string {
	lines := strings.SplitAfter(strings.TrimSuffix(s.text, "\n")+"\n", "\n")
	for _, e := range s.top.entries {
		if strings.EqualFold(e.key, key) {
			lines[e.line-1], line = line, ""
		}
	}
	return strings.Join(slices.Insert(lines, s.top.lastLine, line), "")
}
