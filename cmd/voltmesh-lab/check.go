package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/fleet"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/page"
	"harborline.example/voltmesh/internal/lab/phases"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func checkCommand() *cobra.Command {
	var out outputs
	var times bool
	cmd := &cobra.Command{
		Use:   "check SCENARIO HISTORY...",
		Short: "Merge what the clients recorded, and judge it",
		Args:  takes(cobra.MinimumNArgs(2)),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := out.prepare(args[0])
			if err != nil {
				return err
			}
			h, err := history.Load(args[1:]...)
			if err != nil {
				return err
			}
			if times {
				out.preface = func(r *report.Report) string { return phases.Tables(s, h, r) }
			}
			return out.judge(cmd, s, h)
		},
	}
	out.addReportFlags(cmd)
	cmd.Flags().BoolVar(&times, "times", false, "say where the time of a real run went, by phase and by machine")
	return cmd
}

// outputs are the files that a command is asked to write.
type outputs struct {
	report, html, history string
	preface               func(*report.Report) string // optional: printed before the verdict
}

// addReportFlags takes the default of --html from o.
func (o *outputs) addReportFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.html, "html", o.html, "write a page with the map, the latency and the verdict to this `file`")
	cmd.Flags().StringVar(&o.report, "report", "", "write the report to this `file`, as JSON")
}

func (o *outputs) addFlags(cmd *cobra.Command) {
	o.addReportFlags(cmd)
	cmd.Flags().StringVar(&o.history, "history", "", "write the clients' record to this `file`")
}

// prepare reads a scenario, and finds out before a long run whether its results can be written.
func (o *outputs) prepare(dir string) (*scenario.Scenario, error) {
	if err := o.checkWritable(); err != nil {
		return nil, err
	}
	return scenario.Read(dir)
}

func (o *outputs) checkWritable() error {
	return errors.Join(checkWritable(o.report), checkWritable(o.html), checkWritable(o.history))
}

// checkWritable leaves the file as it was. An empty path asks for no file.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	}
	if info, statErr := os.Stat(path); errors.Is(err, fs.ErrExist) && statErr == nil && !info.IsDir() {
		return nil
	}
	return fmt.Errorf("cannot write a file there: %w", err)
}

// judge saves a history and its report, and prints the verdict.
func (o *outputs) judge(cmd *cobra.Command, s *scenario.Scenario, h *history.History) error {
	var saving error // a file that cannot be written must not cost the verdict
	if o.history != "" {
		saving = h.Save(o.history)
	}
	r, err := check.Judge(s, h)
	if err != nil {
		return errors.Join(saving, err)
	}
	if o.report != "" {
		saving = errors.Join(saving, r.Save(o.report))
	}
	if o.html != "" {
		warnings, unsound := fleet.Doubts(h.Measures.Counts)
		err := page.Run{Scenario: s, History: h, Report: r, Warnings: warnings, Unsound: unsound}.Save(o.html)
		if saving = errors.Join(saving, err); err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Open %s in a browser for the map and the latency.\n", o.html)
		}
	}
	if o.preface != nil {
		fmt.Fprint(cmd.OutOrStdout(), o.preface(r))
	}
	fmt.Fprint(cmd.OutOrStdout(), r.Verdict())
	if sound := printDoubts(cmd, h); saving == nil && (!sound || !r.Passed()) {
		return errFailed
	}
	return saving
}

// printDoubts reports whether the run was sound, apart from the promises.
func printDoubts(cmd *cobra.Command, h *history.History) (sound bool) {
	warnings, err := fleet.Doubts(h.Measures.Counts)
	for _, warning := range warnings {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s.\n", warning)
	}
	if err != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "FAIL: %s.\n", err)
	}
	return err == nil
}
