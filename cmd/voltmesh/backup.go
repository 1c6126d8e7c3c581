package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborline.example/voltmesh/internal/host/folder"
)

const passphraseVariable = "VOLTMESH_PASSPHRASE"

func backupCommand() *cobra.Command {
	return withPassphrase(leaf("backup FILE", "Save the node's identity and friends under a passphrase; FILE may be -", 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		backup, err := folder.NewBackup(dir)
		if err != nil {
			return err
		}
		passphrase, err := readPassphrase(cmd, "Choose a passphrase: ", "Type it again: ")
		if err != nil {
			return err
		}
		if args[0] == "-" {
			text, err := backup.Seal(passphrase)
			if err != nil {
				return err
			}
			return say("%s", strings.TrimSpace(text))
		}
		if err := backup.Save(args[0], passphrase); err != nil {
			return err
		}
		note("Saved %s in %s. Keep it away from this machine, and the passphrase apart from it.", summary(backup), args[0])
		return nil
	}))
}

func restoreCommand() *cobra.Command {
	return onlyOnDisk(withPassphrase(leaf("restore FILE", "Make a node's folder from its backup, in place of init", 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		if _, err := os.Stat(args[0]); err != nil {
			return err
		}
		passphrase, err := readPassphrase(cmd, "Passphrase: ")
		if err != nil {
			return err
		}
		backup, err := folder.ReadBackup(args[0], passphrase)
		if err != nil {
			return err
		}
		if err := becomeOwner(dir); err != nil {
			return err
		}
		if err := backup.Restore(dir); err != nil {
			return err
		}
		askForFriends(cmd, dir)
		note("Restored %s in %s. Before you run it:", summary(backup), dir)
		if !backup.Joined() {
			note("- Get its certificate again: \"voltmesh init %s\" prints the same request as before.", backup.Name)
		}
		note("- Add any friend that it gained after the backup and that no other can reach. The rest come back by themselves.")
		note("- Check the addresses in %s, and make again what was changed there since, such as a forward.", folder.SettingsFile)
		note("- Make sure that the old machine never runs again.")
		return nil
	})))
}

func summary(b folder.Backup) string {
	return fmt.Sprintf("%s and its %d %s", b.Name, b.Friends, either(b.Friends == 1, "friend", "friends"))
}

// withPassphrase is for a command whose files are the caller's, even where the folder is the service's.
func withPassphrase(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("passphrase-file", "", "take the passphrase from this file, in place of $"+passphraseVariable+" or the terminal")
	cmd.Annotations = map[string]string{staysCaller: "yes"}
	cmd.ValidArgsFunction = nil
	return cmd
}

func readPassphrase(cmd *cobra.Command, prompts ...string) (text string, err error) {
	if file := cmd.Flag("passphrase-file"); file.Changed {
		text, err = folder.ReadText(file.Value.String())
	} else if text = os.Getenv(passphraseVariable); text == "" {
		text, err = askSecret(prompts)
	}
	if text = folder.Passphrase(text); err == nil && text == "" {
		err = errors.New("the passphrase is empty")
	}
	return text, err
}

// askSecret wants the same answer to each prompt.
func askSecret(prompts []string) (secret string, _ error) {
	terminal := int(os.Stdin.Fd())
	state, err := term.GetState(terminal)
	if err != nil {
		return "", fmt.Errorf("there is no terminal to ask for the passphrase: use --passphrase-file or $%s", passphraseVariable)
	}
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt)
	defer signal.Stop(interrupted)
	go func() { // or Ctrl-C would leave the terminal without echo
		<-interrupted
		term.Restore(terminal, state)
		os.Exit(1)
	}()
	for i, prompt := range prompts {
		fmt.Fprint(os.Stderr, prompt)
		answer, err := term.ReadPassword(terminal)
		if note(""); err != nil {
			return "", err
		}
		if i > 0 && string(answer) != secret {
			return "", errors.New("the two passphrases differ")
		}
		secret = string(answer)
	}
	return secret, nil
}
