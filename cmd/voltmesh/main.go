// Voltmesh runs one node of a mesh that carries messages by name, and sets up and talks to such nodes.
package main

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/daemon"
	"harborline.example/voltmesh/internal/host/folder"
)

// A command is run with the folder that it is to work on.
type command func(cmd *cobra.Command, dir string, args []string) error

func main() {
	root := group("voltmesh", "Send messages by name over a mesh of friends",
		setupCommand(), initCommand(), joinCommand(), announceCommand(), friendCommands(), runCommand(), pageCommand(), backupCommand(), restoreCommand(),
		personal(sendCommand()), personal(sentCommand()), personal(cancelCommand()), personal(outboxCommand()), personal(inboxCommand()),
		personal(exportCommand()), personal(muteCommand()), personal(unmuteCommand()),
		withPersonal("remove", readerCommands()), bulletinCommand(), bulletinsCommand(),
		statusCommand(), traceCommand(), healthCommand(), tallyCommand(), personCommands(), tokenCommands(), wifiCommands(), networkCommands())
	root.PersistentFlags().String("dir", "",
		"the node's folder (default $VOLTMESH_DIR, ~/.voltmesh or the package's "+serviceDir+"), or for \"network\" the authority's (default ~/.voltmesh-authority)")
	root.MarkPersistentFlagDirname("dir")
	explain(root)
	root.Version = version()
	root.SilenceUsage, root.SilenceErrors = true, true
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "voltmesh:", printable(err.Error(), "\n"))
		os.Exit(1)
	}
}

// group makes a command that only holds others. Unlike cobra's default, it fails on one that it does not hold.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

const anyNumber = -1

// leaf makes a command that takes from least to most arguments.
func leaf(use, short string, least, most int, run command) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, ValidArgsFunction: completer(use), RunE: func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most != anyNumber && len(args) > most {
			return fmt.Errorf("usage: %s (put text that has spaces in quotes)", cmd.UseLine())
		}
		dir, err := folderOf(cmd)
		if err == nil && cmd.Annotations[staysCaller] == "" {
			err = becomeOwner(dir)
		}
		if err != nil {
			return err
		}
		return run(cmd, dir, args)
	}}
}

// parsePasted reads a request, certificate, notice or card from all the arguments, since wrapping may have split it, or else
// from standard input.
func parsePasted[T any](args []string, parse func(string) (T, error)) (none T, _ error) {
	text, err := readPasted(args)
	if err != nil {
		return none, err
	}
	return parse(text)
}

func readPasted(args []string) (string, error) {
	if len(args) > 1 || len(args) == 1 && args[0] != "-" {
		return strings.Join(args, " "), nil
	}
	return folder.DecodeText("the input", input("Paste it"))
}

// readInput reads one byte past the limit, so that its user can refuse what is too long.
func readInput(limit int64, prompt string) ([]byte, error) {
	return io.ReadAll(io.LimitReader(input(prompt), limit+1))
}

func input(prompt string) io.Reader {
	if info, err := os.Stdin.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		note("%s, then press Enter and Ctrl-D.", prompt)
	}
	return os.Stdin
}

func runCommand() *cobra.Command {
	return leaf("run", "Run the node until it is stopped", 0, 0, func(cmd *cobra.Command, dir string, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		reload := make(chan os.Signal, 1)
		signal.Notify(reload, syscall.SIGHUP)
		signal.Ignore(syscall.SIGPIPE) // a log that nobody reads any more is no reason to stop relaying
		daemon.TuneRuntime()
		return daemon.Run(ctx, daemon.Options{Dir: dir, Version: version(), Log: os.Stderr, Reload: reload})
	})
}
