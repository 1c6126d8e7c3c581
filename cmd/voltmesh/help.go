package main

import (
	"strings"

	"github.com/spf13/cobra"
)

// explain puts each command's details below its summary in --help.
func explain(cmd *cobra.Command) {
	if text, ok := details[cmd.CommandPath()]; ok {
		cmd.Long = cmd.Short + ".\n\n" + strings.TrimSpace(text)
	}
	for _, inner := range cmd.Commands() {
		explain(inner)
	}
}

// details are the rules that are too fine for the manual.
var details = map[string]string{
	"voltmesh": `
Results go to standard output, and remarks to standard error. A failure exits 1.
A request, certificate, notice or card can also come from standard input, within 64 KiB of other text.`,

	"voltmesh send": `
If the node does not answer, it may have taken the message. Repeat the command with the same --key.
--wait carries on through a restart of the node.

The file for --to-list has up to 50,000 names in 1 MiB, one a line, or is a table with a column called
"node", or else "name". Empty rows, lines that begin with # and a title above the header are skipped.
A table is refused if another column may hold the nodes, as "Node ID" may beside "Name".

An alert's deadline and age count from its start, and each name gets it before any later mail of yours.
An urgent alert rings at every name, but passes other mail only on its way to the first 128.

If the command for an alert is interrupted, run it again. That also finishes an alert that was lost with
a disk. It exits 1 if the alert is over by then. It also sends nothing if the node has an alert with that
list and text, and cannot tell that its run finished, as after a restore. Give a --key in that case.

With one --key and text, two lists share the message to a name that is on both. That message has the later
deadline, and cannot be made urgent. The same names in any order are the same alert, and are refused if
they now ask for urgency or a longer deadline.`,

	"voltmesh cancel": `
It exits 1 if it came too late. If the destination is out of reach, nobody knows that yet.

With an alert's id, it stops the alert for all names, and exits 1 if it came too late to stop any.
A name that had not been sent the alert is unconfirmed until all your friends know of the cancel, and
then expired. On a node that has lost a disk, that name must be in reach too.`,

	"voltmesh inbox": `
Control characters are escaped, so use --json for the exact body. --follow outlasts a restart of the node.

--exec runs its command in sh for each message, in order. The input is the body, or with --json the whole
object. These variables are set: VOLTMESH_ID, VOLTMESH_FROM, VOLTMESH_FROM_PERSON, VOLTMESH_PERSON,
VOLTMESH_ROLE, VOLTMESH_TYPE, VOLTMESH_REPLY_TO, VOLTMESH_ASK, VOLTMESH_URGENT, VOLTMESH_RECOVERED,
VOLTMESH_MUTED, VOLTMESH_AGE_S and VOLTMESH_AGE_IS, which is empty, at_least or estimated.
If the command fails, inbox exits 1 and the mail stays. With --set-aside, a message for which it exits
1 to 125 is saved as JSON and acknowledged instead.

--ack refuses a network socket, a closed output and, outside Linux, a pipe. To discard mail, open
/dev/null for writing only, as >/dev/null does.

Only one inbox with --ack or --exec can run for each reader. A second exits 1.`,

	"voltmesh backup": `
The passphrase has at least 12 characters, and "age -d" opens the file too. It holds the key, the
certificate, api.token, the settings, and the authority's notices about friends and 512 other names.
An existing file is replaced only if it is a backup of this node under the same passphrase.`,

	"voltmesh restore": `
It overwrites nothing: it refuses a folder with a file that differs from the backup's, or with another
node's data/. This node's own data/ is kept. One from an earlier release may name no node, so put that
in place after the restore.

The node fetches its mail from all its friends, and first listens for 12 s for any that the backup lacks.
If the backup has no friend, the node stays closed until one dials it or is added.`,

	"voltmesh run": `
It logs to standard error. SIGTERM or Ctrl-C stops it within a few seconds, with exit status 0.
SIGHUP makes it read its settings again. If an address that it should listen on is not up yet, it says
so, and uses the address as soon as it is.`,

	"voltmesh friend invite": `
The two nodes learn each other's addresses only once both owners have agreed. Couriers carry an invitation
to a node that is off. At most 64 wait at one node. Removing a friend withdraws its invitation.`,

	"voltmesh token revoke": `
No backup holds tokens, so a restore undoes no revocation. Nor does an old copy of the whole folder,
once the node has caught up from its friends.`,

	"voltmesh network enroll": `
The same request always gives the same certificate, which does not expire. A file has up to 32 MiB.`,
}
