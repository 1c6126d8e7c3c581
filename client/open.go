package client

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"unicode"
)

// defaultAddress is where a node serves its API if its settings do not say.
const defaultAddress = "127.0.0.1:7118"

// apiSetting matches the line of voltmesh.toml that sets api, and the value if that is in quotes.
var apiSetting = regexp.MustCompile(`(?i)(?:^|[\r\n])[ \t]*["']?api["']?[ \t]*=[ \t]*(?:["']+[ \t]*([^\s"']*)[ \t]*["'])?`)

// Open returns a client for the node whose folder is dir. It reads api.token, and the api line of voltmesh.toml.
func Open(dir string) (*Client, error) {
	path := filepath.Join(dir, "voltmesh.toml")
	settings, err := readASCII(path)
	if err != nil {
		return nil, err
	}
	address := defaultAddress
	if setting := apiSetting.FindStringSubmatch(settings); setting != nil {
		address = setting[1]
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("%s: api must be HOST:PORT in straight quotes, such as %q", path, defaultAddress)
	}
	token, err := readASCII(filepath.Join(dir, "api.token"))
	if err != nil {
		return nil, err
	}
	return New(address, token), nil
}

// readASCII drops all that an address or a token cannot have, and with it whatever encoding an editor has chosen.
func readASCII(path string) (string, error) {
	text, err := os.ReadFile(path)
	return string(slices.DeleteFunc(text, func(c byte) bool { return c == 0 || c > unicode.MaxASCII })), err
}
