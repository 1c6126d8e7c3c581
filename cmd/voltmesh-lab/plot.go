package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/plot"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func plotCommand() *cobra.Command {
	var out, title string
	kind := func(use, short string, least int, draw func(args []string) (plot.Chart, error)) *cobra.Command {
		cmd := &cobra.Command{
			Use: use, Short: short, Args: takes(cobra.MinimumNArgs(least)),
			RunE: func(_ *cobra.Command, args []string) error {
				chart, err := draw(args)
				if err != nil {
					return err
				}
				if title != "" {
					chart.Title = title
				}
				var svg bytes.Buffer
				if err := chart.Write(&svg); err != nil {
					return err
				}
				return os.WriteFile(out, svg.Bytes(), 0o666)
			},
		}
		cmd.Flags().StringVar(&out, "out", "", "write the SVG to this `file`")
		cmd.Flags().StringVar(&title, "title", "", "the `text` above the plot")
		require(cmd, "out")
		return cmd
	}
	// A command that has only subcommands would answer an unknown one with its help and success.
	cmd := &cobra.Command{Use: "plot", Short: "Draw reports and histories as SVG", Args: takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(
		kind("latency [NAME=]REPORT...", "The median and p99 of each ten seconds", 1, fromReports(plot.Latency)),
		kind("links SCENARIO [NAME=]HISTORY...", "The use of the links, the busiest first", 2, plotLinks),
		kind("state [NAME=]REPORT...", "A node's state against the network's size, with a line for each name", 1, fromReports(plot.State)))
	return cmd
}

func fromReports(draw func([]plot.Named[report.Report]) plot.Chart) func([]string) (plot.Chart, error) {
	return func(args []string) (plot.Chart, error) {
		reports, err := loadNamed(args, loadReport)
		return draw(reports), err
	}
}

func plotLinks(args []string) (plot.Chart, error) {
	s, err := scenario.Read(args[0])
	if err != nil {
		return plot.Chart{}, err
	}
	histories, err := loadNamed(args[1:], func(path string) (*history.History, error) { return history.Load(path) })
	if err != nil {
		return plot.Chart{}, err
	}
	return plot.Links(s, histories)
}

// loadNamed reads arguments of the form NAME=FILE. A FILE alone gives its own name.
func loadNamed[T any](args []string, load func(path string) (*T, error)) (all []plot.Named[T], err error) {
	for _, arg := range args {
		name, path, named := strings.Cut(arg, "=")
		if !named {
			name, path = strings.TrimSuffix(filepath.Base(arg), filepath.Ext(arg)), arg
		}
		run, err := load(path)
		if err != nil {
			return nil, err
		}
		all = append(all, plot.Named[T]{Name: name, Run: run})
	}
	return all, nil
}

func loadReport(path string) (*report.Report, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r report.Report
	if err := json.Unmarshal(b, &r); err != nil {
		return nil, fmt.Errorf("%s is not a report: %w", path, err)
	}
	if r.Version != report.Version {
		return nil, fmt.Errorf("%s is not a report of version %d", path, report.Version)
	}
	return &r, nil
}
