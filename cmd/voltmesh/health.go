package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func healthCommand() *cobra.Command {
	var file, htmlFile, patience string
	var asJSON bool
	var names []identity.Name
	var towns map[string]string
	var page *os.File
	cmd := leaf("health", "Ask every name of a list how it is", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		most, err := api.ParseDuration(patience)
		if err != nil {
			return fmt.Errorf("--for %.80q is not a duration, such as 30s or 1h", patience)
		}
		sweep, err := awaitSweep(ctx, c, oneALine(names), most)
		if err != nil {
			return err
		}
		o := newOverview(sweep, towns)
		if asJSON {
			err = sayJSON(o)
		} else {
			err = sayTable(o.rows())
		}
		if page != nil {
			emptied := page.Truncate(0)
			_, written := page.WriteString(o.page(time.Now()))
			if info, _ := page.Stat(); info != nil && !info.Mode().IsRegular() { // as /dev/stdout
				emptied = nil
			}
			err = errors.Join(err, emptied, written, page.Close())
		}
		if o.Silent+o.Warning > 0 {
			err = errors.Join(err, fmt.Errorf("%d silent, and %d with warnings", o.Silent, o.Warning))
		}
		if o.Waiting > 0 {
			err = errors.Join(err, fmt.Errorf("%d have had no time to answer, and may be off or behind slow radios: give a longer --for", o.Waiting))
		}
		return err
	}))
	cmd.PreRunE = func(*cobra.Command, []string) (err error) { // the files are the caller's, so they are opened before becomeOwner
		if names, towns, err = readTowns(file); err == nil && htmlFile != "" {
			page, err = os.OpenFile(htmlFile, os.O_WRONLY|os.O_CREATE, 0o600) // the last page stays until there is a new one
		}
		return err
	}
	cmd.Flags().StringVar(&file, "names", "", "the `FILE` of names: one a line, or a table with the columns \"node\" and \"town\"")
	cmd.Flags().StringVar(&htmlFile, "html", "", "also write a page with a picture to this `FILE`")
	cmd.Flags().StringVar(&patience, "for", api.UsualSweep.String(), "how long to wait for names behind slow radios")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all of it as JSON")
	return cmd
}

func readTowns(file string) ([]identity.Name, map[string]string, error) {
	if file == "" {
		return nil, nil, errors.New(`give --names, a file such as "voltmesh network list" prints`)
	}
	text, err := folder.ReadText(file)
	if err != nil {
		return nil, nil, err
	}
	names, err := lists.ParseList(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file, err)
	}
	towns := lists.Towns(text, names)
	for _, name := range names {
		if !utf8.ValidString(towns[string(name)]) { // nothing says which code page it is
			return nil, nil, fmt.Errorf(`%s: the town of %s is not in UTF-8: save the table as "CSV UTF-8"`, file, name)
		}
	}
	return names, towns, nil
}

// awaitSweep shows the progress. If it is interrupted, it returns what is known by then.
func awaitSweep(ctx context.Context, c *client.Client, list string, most time.Duration) (client.Sweep, error) {
	const poll, progressGap = 100 * time.Millisecond, 2 * time.Second
	waiting, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, most+answerTimeout)
	defer cancel()
	sweep, err := c.BeginSweep(ctx, list, most)
	for shownAt, shown := time.Now(), ""; err == nil && !sweep.Over && waiting.Err() == nil; sweep, err = c.Sweep(ctx, sweep.ID, false) {
		if line := tallyOf(sweep.Answered, sweep.Silent, sweep.Waiting); line != shown && time.Since(shownAt) >= progressGap {
			note("%3.0f s: %s", sweep.TookS, line)
			shownAt, shown = time.Now(), line
		}
		time.Sleep(poll)
	}
	if stop(); err != nil {
		return sweep, err
	}
	return c.Sweep(ctx, sweep.ID, true)
}

func tallyOf(answered, silent, waiting int) string {
	return fmt.Sprintf("%d answered, %d silent, %d waiting", answered, silent, waiting)
}
