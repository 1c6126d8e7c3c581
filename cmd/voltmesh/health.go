package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/host/folder"
)

func healthCommand() *cobra.Command {
	var file, htmlFile, patience string
	var asJSON bool
	cmd := leaf("health", "Ask every name of a list how it is", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		most, err := api.ParseDuration(patience)
		if err != nil {
			return fmt.Errorf("--for %.80q is not a duration, such as 30s or 1h", patience)
		} else if file == "" {
			return errors.New(`give --names, a file such as "voltmesh network list" prints`)
		}
		text, err := folder.ReadText(file)
		if err != nil {
			return err
		}
		names, err := lists.ParseList(text)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		sweep, err := awaitSweep(ctx, c, oneALine(names), most)
		if err != nil {
			return err
		}
		o := newOverview(sweep, lists.Towns(text, names))
		if asJSON {
			err = sayJSON(o)
		} else {
			err = sayTable(o.rows())
		}
		if htmlFile != "" {
			err = errors.Join(err, os.WriteFile(htmlFile, []byte(o.page(time.Now())), 0o600))
		}
		if o.Waiting > 0 {
			note("Names behind slow radios take longer. To hear from all, give a longer --for.")
		}
		if err == nil && o.Silent+o.Warning > 0 {
			err = fmt.Errorf("%d silent, and %d with warnings", o.Silent, o.Warning)
		}
		return err
	}))
	cmd.Flags().StringVar(&file, "names", "", "the `FILE` of names: one a line, or a table with the columns \"node\" and \"town\"")
	cmd.Flags().StringVar(&htmlFile, "html", "", "also write a page with a picture to this `FILE`")
	cmd.Flags().StringVar(&patience, "for", api.UsualSweep.String(), "how long to wait for names behind slow radios")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all of it as JSON")
	return cmd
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
