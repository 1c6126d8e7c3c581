package node

import (
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
)

// People are those who have mail of their own here.
func (n *Node) People() mailbox.People { return n.mail.People() }

// Tray is one part of the inbox. The node's own calls are those of [mail.OwnTray].
func (n *Node) Tray(tray mail.Tray) mailbox.Tray { return n.mail.Tray(tray) }

// Questions returns the remembered alerts that ask one, oldest first.
func (n *Node) Questions() []mail.Alert { return n.mail.Questions() }
