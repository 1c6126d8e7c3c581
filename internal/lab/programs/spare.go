package programs

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/spare"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/node"
)

var friendNames = []identity.Name{"harbor", "school"}

func friendFact(name identity.Name) string { return "the entry of " + string(name) }
func backupFact(number int) string         { return fmt.Sprint("backup ", number) }

// setFriend waits until the node is whole, as the daemon does.
func (p *program) setFriend(n *node.Node, now time.Duration) {
	if _, err := spare.Friends(n, now); err == nil {
		name, entry := draw.OneOf(p.dice, friendNames...), draw.OneOf(p.dice, absent, "at one address", "at another")
		spare.SetFriend(n, now, name, entry, p.change(friendFact(name), entry))
	}
}

func (p *program) noteBackup(n *node.Node, now time.Duration) {
	if p.backups < spare.MostBackups {
		spare.NoteBackup(n, now, spare.Backup{Friends: p.backups}, p.change(backupFact(p.backups), there))
		p.backups++
	}
}

func (p *program) listSpare(n *node.Node, now time.Duration) {
	if entries, err := spare.Friends(n, now); err == nil {
		for _, name := range friendNames {
			p.see(friendFact(name), entries[name])
		}
	}
	notes, err := spare.Backups(n, now)
	for number := 0; err == nil && number < p.backups; number++ {
		if slices.ContainsFunc(notes, func(b spare.Backup) bool { return b.Friends == number }) {
			p.see(backupFact(number), there)
		} else {
			p.see(backupFact(number), absent)
		}
	}
}
