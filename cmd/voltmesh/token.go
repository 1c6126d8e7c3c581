package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/host/folder"
)

// pageRights are what the page needs for all but the owner's calls.
const pageRights = access.Send | access.Read | access.Metrics

// tellTokens is like tellNode. The node takes its tokens whatever is wrong with its settings.
func tellTokens(ctx context.Context, dir string) error {
	return reloadNode(ctx, dir, "no_wifi", "bad_settings")
}

func tokenCommands() *cobra.Command {
	list := leaf("list", "Print each token's label and rights", 0, 0, func(_ *cobra.Command, dir string, _ []string) error {
		tokens, err := folder.Tokens(dir)
		for _, token := range tokens {
			err = errors.Join(err, say("%s\t%s", token.Label, token.Rights))
		}
		return err
	})
	revoke := leaf("revoke LABEL", "Shut a token out at once", 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		// The node is told in any case, since an earlier try may have ended between the two.
		return cmp.Or(folder.RevokeToken(dir, args[0]), tellTokens(cmd.Context(), dir))
	})
	return group("token", "Give programs and phones limited rights", addTokenCommand(), list, revoke)
}

func addTokenCommand() *cobra.Command {
	var can []string
	cmd := leaf("add LABEL --can RIGHTS", "Make a token, and print it", 1, 1, func(cmd *cobra.Command, dir string, args []string) error {
		rights, err := access.ParseRights(oneALine(can))
		if err != nil {
			return fmt.Errorf("--can: %w", err)
		}
		secret, err := folder.AddToken(dir, args[0], rights)
		if err == nil {
			err = say("%s", secret)
		}
		if err != nil {
			return err
		}
		note("The node keeps only a hash of this token, so it cannot be shown again.")
		if n, err := folder.Load(dir); err == nil && rights&pageRights == pageRights {
			ticket := folder.TicketKeyOf(n.Seed).Issue(secret, folder.Now())
			for _, url := range wifiURLs(dir, n.WiFi) {
				note("On the Wi-Fi, this link opens the page once: %s#token=%s", url, ticket)
			}
		}
		return tellTokens(cmd.Context(), dir)
	})
	cmd.Flags().StringArrayVar(&can, "can", nil, "what the token may do: any of "+access.All.String())
	return cmd
}
