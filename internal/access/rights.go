// Package access says what the holders of a node's limited tokens may do.
package access

import (
	"fmt"
	"slices"
	"strings"
)

// Rights is a set of rights. None implies another.
type Rights uint8

// The rights.
const (
	Send    Rights = 1 << iota // send mail, and follow or cancel what the node sends
	Read                       // read and free the node's mail
	Metrics                    // see the status and the metrics
	Admin                      // the owner's calls, which change the node
	Friends                    // those of the owner's calls that choose friends; unlike Admin, it counts on the Wi-Fi
	Person                     // send, read and free one person's mail; only her token has it, and has no other

	All = Send | Read | Metrics | Admin | Friends
)

var rightNames = []string{"send", "read", "metrics", "admin", "friends", "person"}

// ParseRights reads a list such as "send,read". It is never empty.
func ParseRights(text string) (rights Rights, _ error) {
	for _, name := range strings.Fields(strings.ToLower(strings.ReplaceAll(text, ",", " "))) {
		i := slices.Index(rightNames, name)
		if i < 0 || 1<<i == Person {
			return 0, fmt.Errorf("%.80q is not a right: give any of %s", name, All)
		}
		rights |= 1 << i
	}
	if rights == 0 {
		return 0, fmt.Errorf("a token needs a right: give any of %s", All)
	}
	return rights, nil
}

func (r Rights) String() string {
	var names []string
	for i, name := range rightNames {
		if r&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}
