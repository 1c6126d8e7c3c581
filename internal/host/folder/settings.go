package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const (
	settingsVersion = 1
	maxKbitPerS     = 1_000_000_000
)

// settings is voltmesh.toml. It keeps the text, so that an edit leaves the owner's comments alone.
type settings struct {
	path, text  string
	name        identity.Name
	listen, api string
	listenWS    string
	address     string
	copiesMiB   int
	askFirst    bool
	wifi        WiFi
	couriers    mail.CourierSettings
	top         table
	friends     []friendEntry
	forwards    []Forward
}

// A friendEntry is one [[friend]] table. Its certificate is checked only when the friend is needed.
type friendEntry struct {
	name        identity.Name
	certificate string
	address     string
	kbitPerS    int
	capKbitPerS int
	table       table
}

func noNode(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, SetupFile)); err == nil {
		return missing(`the node in %s waits to be set up from its page: "voltmesh setup" prints the link, or else run "voltmesh init NAME"`, dir)
	}
	return missing(`there is no node in %s: run "voltmesh init NAME" or "voltmesh setup", or name the node's folder with --dir`, dir)
}

func readSettings(dir string) (*settings, error) {
	path := filepath.Join(dir, SettingsFile)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noNode(dir)
	}
	if err != nil {
		return nil, err
	}
	return parseSettings(path, text)
}

// plainSpaces undoes what editors and web pages do to white space.
var plainSpaces = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

func parseSettings(path, text string) (*settings, error) {
	s := &settings{path: path, text: plainSpaces.Replace(text), listen: DefaultListen, api: DefaultAPI, askFirst: true}
	tables, err := parseTables(path, s.text)
	if err != nil {
		return nil, err
	}
	s.top = tables[0]
	err = s.top.read(
		setting{"version", required, number(checkVersion, new(int))},
		setting{"name", required, quoted(identity.ParseName, &s.name)},
		setting{"listen", optional, quoted(parseListen, &s.listen)},
		setting{"listen_ws", optional, quoted(ParseListenWS, &s.listenWS)},
		setting{"address", optional, quoted(ParseFriendAddress, &s.address)},
		setting{"api", optional, quoted(parseAPI, &s.api)},
		setting{"copies_mib", optional, number(checkCopies, &s.copiesMiB)},
		setting{"couriers", optional, boolean(&s.couriers.Always)},
		setting{"named_couriers", optional, namedCouriers(&s.couriers.Named)},
		setting{"carry_for", optional, quoted(parseClients, &s.couriers.CarryFor)},
		setting{"ask_first", optional, boolean(&s.askFirst)},
		setting{"wifi", optional, quoted(parseAPI, &s.wifi.Address)},
		setting{"wifi_off", optional, quoted(parseAPI, &s.wifi.Off)},
		setting{"wifi_certificate", optional, quoted(asItIs, &s.wifi.Certificate)},
		setting{"wifi_key", optional, quoted(asItIs, &s.wifi.Key)},
	)
	if err != nil {
		return nil, err
	}
	for _, t := range tables[1:] {
		if t.name == "forward" {
			if err := s.readForward(t); err != nil {
				return nil, err
			}
			continue
		}
		if t.name != "friend" {
			return nil, t.errorAt(t.firstLine, "unknown section %.80q: the sections are [[friend]] and [[forward]]", t.name)
		}
		if len(s.friends) == node.MaxFriends {
			return nil, t.errorAt(t.firstLine, "a node can have at most %d friends", node.MaxFriends)
		}
		f := friendEntry{table: t}
		err := t.read(
			setting{"name", required, quoted(identity.ParseName, &f.name)},
			setting{"address", optional, quoted(ParseFriendAddress, &f.address)},
			setting{"kbit_s", optional, number(checkRate, &f.kbitPerS)},
			setting{"cap_kbit_s", optional, number(checkCap, &f.capKbitPerS)},
			setting{"certificate", required, quoted(asItIs, &f.certificate)},
		)
		if err != nil {
			return nil, err
		}
		if first := s.friend(f.name); first != nil {
			return nil, t.errorAt(t.firstLine, "%s is already a friend, on line %d", f.name, first.table.firstLine)
		}
		s.friends = append(s.friends, f)
	}
	return s, nil
}

func (s *settings) friend(name identity.Name) *friendEntry {
	for i := range s.friends {
		if s.friends[i].name == name {
			return &s.friends[i]
		}
	}
	return nil
}

func (s *settings) checkFriends(self identity.Membership) (friends []Friend, err error) {
	for _, f := range s.friends {
		m, err := identity.ParseMembership(f.certificate)
		if err == nil {
			err = self.CanBefriend(m)
		}
		if err == nil && m.Certificate.Name != f.name {
			err = fmt.Errorf("the certificate is that of %s", m.Certificate.Name)
		}
		if err != nil {
			return nil, f.table.errorAt(f.table.firstLine, "friend %s: %v", f.name, err)
		}
		friends = append(friends, Friend{m.Certificate, f.address, f.kbitPerS, f.capKbitPerS, m.Notice, m.Delegation})
	}
	return friends, nil
}

// Names, addresses and certificates are printable ASCII, which Go and TOML quote alike.

func formatSettings(name identity.Name, listen, api string) string {
	return fmt.Sprintf(`# The settings of one Voltmesh node. Restart it after you edit this file.
version = %d
name = %q
listen = %q # UDP, for friends
api = %q # HTTP, for programs that hold api.token
`, settingsVersion, name, listen, api)
}

func formatFriend(network identity.Network, f Friend) string {
	text := fmt.Sprintf("\n[[friend]]\nname = %q\n", f.Certificate.Name)
	if f.Address != "" {
		text += fmt.Sprintf("address = %q\n", f.Address)
	}
	if f.KbitPerS != 0 {
		text += fmt.Sprintf("kbit_s = %d\n", f.KbitPerS)
	}
	if f.CapKbitPerS != 0 {
		text += fmt.Sprintf("cap_kbit_s = %d\n", f.CapKbitPerS)
	}
	return text + fmt.Sprintf("certificate = %q\n", identity.Membership{Network: network, Certificate: f.Certificate, Notice: f.Notice, Delegation: f.Delegation})
}

func asItIs(text string) (string, error) { return text, nil }

func checkVersion(version int) error {
	if version != settingsVersion {
		return fmt.Errorf("this program reads version %d, not %d", settingsVersion, version)
	}
	return nil
}

func checkCopies(mib int) error {
	if mib < 1 {
		return fmt.Errorf("friends' copies need at least 1 MiB, not %d: without them, friends can take no mail", mib)
	}
	return nil
}

func checkRate(kbitPerS int) error {
	if kbitPerS < 0 || kbitPerS > maxKbitPerS {
		return fmt.Errorf("a rate is 1 to %d kbit/s, or 0 if it is not known, not %d", maxKbitPerS, kbitPerS)
	}
	return nil
}

func checkCap(kbitPerS int) error {
	if kbitPerS != 0 && (kbitPerS < node.LeastCap || kbitPerS > maxKbitPerS) {
		return fmt.Errorf("a cap is %d to %d kbit/s, or 0 for none, not %d", node.LeastCap, maxKbitPerS, kbitPerS)
	}
	return nil
}

// parseListen allows port 0, for a node that only dials.
func parseListen(text string) (string, error) { return parseAddress(text, 0) }

func parseAPI(text string) (string, error) { return parseAddress(text, 1) }

func parseAddress(text string, minPort uint64) (string, error) {
	text = strings.TrimSpace(text)
	host, digits, err := net.SplitHostPort(text)
	if err != nil || !validHost(host) {
		return "", fmt.Errorf("%.80q is not HOST:PORT, such as 192.0.2.7:7117, [2001:db8::7]:7117 or clinic.example:7117", text)
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || port < minPort {
		return "", fmt.Errorf("%.80q has no port from %d to 65535", text, minPort)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

func validHost(host string) bool {
	name := host
	if ip, err := netip.ParseAddr(host); err == nil {
		name = ip.Zone()
	} else if host != "" && strings.Trim(host, "0123456789.") == "" {
		return false // a mistyped IPv4 address
	}
	return len(host) <= 253 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_") == ""
}
