package folder

import (
	"hash/crc32"
	"path/filepath"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/identity"
)

// TicketKeyOf returns the key of the links to a node's page.
func TicketKeyOf(seed identity.Seed) access.TicketKey {
	return access.TicketKey(seed.Derive("voltmesh tickets"))
}

// IssueTicket returns what a link holds in place of a token. The node need not run.
func IssueTicket(dir, token string) (string, error) {
	seed, err := readKey(filepath.Join(dir, KeyFile))
	if err != nil {
		return "", err
	}
	return TicketKeyOf(seed).Issue(token, Now()), nil
}

// Now is the same for all processes of the machine.
func Now() access.Moment {
	return access.Moment{Boot: crc32.ChecksumIEEE([]byte(SystemBoot())), Uptime: systemUptime()}
}
