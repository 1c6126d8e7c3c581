// Package folder reads and writes what a node, or a network's authority, keeps outside its store.
//
// A node's folder holds voltmesh.toml, node.key, node.cert, api.token and data/. Every file is replaced whole, by a
// synced rename, so a power cut leaves the old file or the new one.
package folder

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// The entries of a node's folder.
const (
	SettingsFile    = "voltmesh.toml"
	KeyFile         = "node.key"
	CertificateFile = "node.cert"
	TokenFile       = "api.token"
	DataDir         = "data"
	// NeverRunFile says that no friend can hold anything of this node yet, so that its first start need not wait for
	// them all. It is made with the key, is in no backup, and is removed by the store before its first write.
	NeverRunFile = "never-run"
	// RestoredFile says that the node may have run elsewhere since data/ was written. It is made by a restore, and is
	// removed by the store once that has noted it.
	RestoredFile = "restored"
	// restoredText is in that file. The releases that kept no [Register] left it empty.
	restoredText = "\n"
	// FolderOnlyText is there instead if a service has found the folder put back, and nobody has restored the node.
	FolderOnlyText = "folder\n"
	// VouchedFile is the owner's word that a data/ of an early release, which names nobody, is this node's. It is removed
	// once data/ has that name.
	VouchedFile = "data-is-mine"
	// settingsLostFile says that the settings were made anew under a running node, which alone knows the friends. It is
	// removed once that node has written them back. If that ends first, it becomes a RestoredFile.
	settingsLostFile = "settings-lost"
)

// The addresses of a node whose settings give none.
const (
	DefaultListen = "0.0.0.0:7117"
	DefaultAPI    = "127.0.0.1:7118"
)

// minToken is the length of the shortest API token.
const minToken = 16

// A Node is all that the folder of a node that has joined a network says.
type Node struct {
	Seed       identity.Seed
	Membership identity.Membership
	Listen     string // HOST:PORT for UDP
	ListenWS   string // HOST:PORT for WebSocket, or empty
	Address    string // at which friends reach it, or empty
	API        string // HOST:PORT for HTTP
	Token      string
	WiFi       WiFi
	Friends    []Friend
	Couriers   mail.CourierSettings
	Forwards   []Forward
	CopyLimit  int64 // the bytes that all friends' copies may take, or 0 for the default
	Unasked    bool  // ask_first = false
}

// A Friend is an entry of the friend list.
type Friend struct {
	Certificate identity.Certificate
	Address     string          // see ParseFriendAddress; empty if only the friend dials
	KbitPerS    int             // the link's nominal rate, or 0 if it is not known
	CapKbitPerS int             // the most that the link may carry each way, or 0
	Notice      identity.Notice // that of its certificate, if that replaces another
	Delegation  identity.Decree // of the volunteer who has signed its certificate, if one has
}

// Card returns the node's card. With no address given or set, a node that listens on one address can be reached there. One
// that listens on all cannot know which to give, and gives none.
func (n Node) Card(address string) (identity.Card, error) {
	listen, _ := ParseFriendAddress(n.Listen)
	ws, _ := ParseFriendAddress("ws://" + n.ListenWS)
	address, err := ParseFriendAddress(cmp.Or(address, n.Address, listen+" "+ws))
	return identity.Card{Membership: n.Membership, Address: address}, err
}

// NewToken returns a random API token.
func NewToken() string { return rand.Text() }

// Write makes the complete folder of a node that has never run, for tools that set up many nodes. It checks nothing and syncs nothing.
// The network's name and the token must be set.
func Write(dir string, n Node) error {
	text := formatSettings(n.Membership.Certificate.Name, n.Listen, n.API)
	if n.CopyLimit != 0 {
		text += fmt.Sprintf("copies_mib = %d\n", n.CopyLimit>>20)
	}
	text += formatCouriers(n.Couriers)
	if n.Unasked {
		text += "ask_first = false\n"
	}
	for _, friend := range n.Friends {
		text += formatFriend(n.Membership.Network, friend)
	}
	if err := os.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	for name, text := range map[string]string{
		SettingsFile:    text,
		KeyFile:         formatKey(n.Seed),
		CertificateFile: n.Membership.String() + "\n",
		TokenFile:       n.Token + "\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), fileMode); err != nil {
			return err
		}
	}
	return MarkNeverRun(dir)
}

// Load reads and checks a node's folder.
func Load(dir string) (Node, error) {
	n, _, err := load(dir)
	return n, err
}

func load(dir string) (n Node, s *settings, err error) {
	if s, err = readSettings(dir); err != nil {
		return n, nil, err
	}
	n.ListenWS, n.Unasked = s.listenWS, !s.askFirst
	n.Forwards, n.Address = s.forwards, s.address
	n.Listen, n.API, n.WiFi, n.CopyLimit = s.listen, s.api, s.wifi, int64(s.copiesMiB)<<20
	n.Couriers = s.couriers
	if n.Seed, err = readKey(filepath.Join(dir, KeyFile)); err != nil {
		return n, nil, err
	}
	if n.Membership, err = readMembership(dir); err != nil {
		return n, nil, err
	}
	if err = checkOwn(n.Membership, s.name, n.Seed); err != nil {
		return n, nil, fmt.Errorf("%s: %w", filepath.Join(dir, CertificateFile), err)
	}
	if n.Token, err = readToken(dir); err != nil {
		return n, nil, err
	}
	n.Friends, err = s.checkFriends(n.Membership)
	return n, s, err
}

// Access returns what a client needs: the address of the node's API, and its token. It reads no key, and a mistake
// in any other setting does not matter, since a node that is running has not read it.
func Access(dir string) (address, token string, err error) {
	if s, err := readSettings(dir); err == nil {
		address = s.api
	} else if address = apiLine(filepath.Join(dir, SettingsFile)); address == "" {
		return "", "", err
	}
	token, err = readToken(dir)
	return address, token, err
}

// apiLine returns the address on the first line that is a sound api setting by itself, or "".
func apiLine(path string) (address string) {
	text, _ := ReadText(path)
	for line := range strings.Lines(plainSpaces.Replace(text)) {
		if tables, err := parseTables(path, line); err == nil && tables[0].read(setting{"api", required, quoted(parseAPI, &address)}) == nil {
			return address
		}
	}
	return ""
}

func readMembership(dir string) (identity.Membership, error) {
	path := filepath.Join(dir, CertificateFile)
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = missing(`the node in %s has not joined a network: have its request enrolled, then run "voltmesh join"`, dir)
	}
	if err != nil {
		return identity.Membership{}, err
	}
	m, err := identity.ParseMembership(text)
	if err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func checkOwn(m identity.Membership, name identity.Name, seed identity.Seed) error {
	if m.Certificate.Name != name {
		return fmt.Errorf("the certificate is for %s, and %s calls this node %s", m.Certificate.Name, SettingsFile, name)
	}
	if m.Certificate.Keys != identity.NewKeys(seed).Public() {
		return fmt.Errorf("the certificate is for another node called %s: its keys are not those in %s", name, KeyFile)
	}
	return nil
}

func readToken(dir string) (string, error) {
	path := filepath.Join(dir, TokenFile)
	text, err := ReadText(path)
	if err != nil {
		return "", err
	}
	token, err := parseSecret(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}

func parseSecret(text string) (string, error) {
	token := strings.TrimSpace(text)
	if len(token) < minToken || strings.ContainsFunc(token, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return "", fmt.Errorf("a token is one word of at least %d ASCII characters", minToken)
	}
	return token, nil
}
