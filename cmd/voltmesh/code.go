package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/identity"
)

// codeFlags say whether a request, certificate or card is drawn too.
type codeFlags struct {
	wanted bool
	page   string
}

func (f *codeFlags) addTo(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&f.wanted, "qr", false, "also draw it as a code for a phone's camera")
	cmd.Flags().Func("page", "draw a code that opens it on the node's page at this `URL`", func(page string) error {
		_, err := identity.Link(page, "")
		f.wanted, f.page = true, page
		return err
	})
	return cmd
}

// say prints a line. Unless the flags name a page, its code leads to the likely one, which may be none.
func (f *codeFlags) say(line fmt.Stringer, likelyPage string) error {
	if err := say("%s", line); err != nil || !f.wanted {
		return err
	}
	link, err := identity.Link(cmp.Or(f.page, likelyPage), line.String())
	if err != nil {
		return err
	}
	return drawCode(link)
}

// drawCode puts two rows in a line, and prints the light parts.
func drawCode(text string) error {
	rows, err := api.QR(text)
	if err != nil {
		return err
	}
	columns, _, notTerminal := term.GetSize(int(os.Stderr.Fd()))
	for y := 0; y < len(rows); y += 2 {
		line, below := "", rows[min(y+1, len(rows)-1)]
		for x := range rows[y] {
			line += [...]string{"█", "▄", "▀", " "}[rows[y][x]&1|below[x]&1<<1]
		}
		if notTerminal == nil {
			line = "\x1b[97;40m" + line + "\x1b[0m" // white on black, whatever the terminal's colours are
		}
		note("%s", line)
	}
	if notTerminal == nil && 0 < columns && columns < len(rows) {
		note("The code needs a window of %d columns, so widen this one and run the command again.", len(rows))
	}
	return nil
}
