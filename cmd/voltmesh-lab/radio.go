package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/lab/thin"
	"harborline.example/voltmesh/internal/node"
)

func radioCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "radio", Short: "Measure mail on slow radios and shared channels"}
	cmd.AddCommand(hamletsCommand(),
		channelCommand("channel", "Friends on one half-duplex radio channel", 8, thin.Plays[:len(thin.Plays)-1]),
		channelCommand("pair", "The bytes and frames of one text between two friends on a radio", 2, []string{"text"}),
		uplinkCommand())
	return cmd
}

// seedFlags choose the runs of a measurement.
type seedFlags struct {
	first  uint64
	count  int
	causes bool
}

func (f *seedFlags) add(cmd *cobra.Command, causes bool) {
	cmd.Flags().Uint64Var(&f.first, "from", 1, "the first `seed`")
	cmd.Flags().IntVar(&f.count, "seeds", 1, "how many seeds to run")
	cmd.Flags().BoolVar(&f.causes, "causes", causes, "list the bytes and frames by cause")
}

func (f *seedFlags) check() error {
	if f.count < 1 || f.count > 1000 {
		return errors.New("--seeds is from 1 to 1,000")
	}
	return nil
}

func channelCommand(name, short string, nodes int, plays []string) *cobra.Command {
	var medium mediumFlags
	var ring bool
	cmd := playsCommand(name, short, plays, func() (thin.Setup, error) {
		m, err := medium.radio()
		if nodes < 2 || nodes > node.MaxFriends {
			err = errors.Join(err, fmt.Errorf("--nodes is from 2 to %d", node.MaxFriends))
		}
		if err != nil {
			return thin.Setup{}, err
		}
		return thin.Channel(m, nodes, ring, medium.loss), nil
	})
	medium.addRate(cmd, 5.5, 0)
	medium.addRadio(cmd)
	cmd.Flags().IntVar(&nodes, "nodes", nodes, "on the channel")
	cmd.Flags().BoolVar(&ring, "ring", false, "give each only two friends, although all hear each other")
	return cmd
}

func uplinkCommand() *cobra.Command {
	var medium mediumFlags
	var friends int
	cmd := playsCommand("uplink", "A home whose friends share one slow uplink, of which nobody is told", thin.Plays[:len(thin.Plays)-1], func() (thin.Setup, error) {
		m, err := medium.uplink()
		if friends < 1 || friends > node.MaxFriends {
			err = errors.Join(err, fmt.Errorf("--friends is from 1 to %d", node.MaxFriends))
		}
		if err != nil {
			return thin.Setup{}, err
		}
		return thin.Uplink(m, friends, medium.loss), nil
	})
	medium.addRate(cmd, 8, 0)
	cmd.Flags().IntVar(&friends, "friends", 12, "of the home")
	return cmd
}

// A starter makes the network for one play.
type starter func(s *scenario.Scenario, seed uint64, seen *thin.Log) (thin.Network, error)

// playsCommand makes each play on a network of its own, for each seed.
func playsCommand(name, short string, plays []string, setUp func() (thin.Setup, error)) *cobra.Command {
	var seeds seedFlags
	var options thin.Options
	var real, unasked bool
	cmd := &cobra.Command{Use: name, Short: short, Args: takes(cobra.NoArgs)}
	processes := addProcessFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		setup, err := setUp()
		if err := errors.Join(err, seeds.check(), checkPlays(plays, options)); err != nil {
			return err
		}
		start, atOnce := starter(func(s *scenario.Scenario, seed uint64, seen *thin.Log) (thin.Network, error) {
			return thin.Simulate(s, sim.Options{Seed: seed, Unasked: unasked}, seen)
		}), runtime.GOMAXPROCS(0)
		mode, span, patience := "simulated", 20*time.Minute, 30*time.Minute
		if real {
			var stop func()
			start, stop = processes(unasked)
			defer stop()
			mode, span, patience, atOnce = "real processes", 2*time.Minute, 5*time.Minute, max(1, mostProcesses/len(setup.Nodes))
		}
		options.Span, options.Patience, options.AMinute = cmp.Or(options.Span, span), cmp.Or(options.Patience, patience), cmp.Or(options.AMinute, setup.Media[0].KbitPerS)
		fmt.Fprintf(cmd.OutOrStdout(), "%d nodes, %s; %s; measured for %s.\n", len(setup.Nodes), mode, &setup.Media[0], options.Span)
		results, group := make([]thin.Result, len(plays)*seeds.count), errgroup.Group{}
		group.SetLimit(atOnce)
		progress := log.New(cmd.ErrOrStderr(), "", 0)
		for i := range results {
			group.Go(func() (err error) {
				o := options
				o.Seed = seeds.first + uint64(i%seeds.count)
				results[i], err = thin.Play(plays[i/seeds.count], setup, o, func(seen *thin.Log) (thin.Network, error) { return start(setup.Scenario, o.Seed, seen) })
				if real && err == nil && len(results) > 1 { // the others may take minutes more
					progress.Printf("So far, %s with seed %d: %s", plays[i/seeds.count], o.Seed, results[i].Text)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return printResults(cmd.OutOrStdout(), plays, seeds, results)
	}
	seeds.add(cmd, len(plays) == 1)
	addUnaskedFlag(cmd, &unasked)
	flags := cmd.Flags()
	flags.BoolVar(&real, "real", false, "use real processes, on Linux, in place of the simulator")
	flags.StringSliceVar(&plays, "plays", plays, "any of "+strings.Join(thin.Plays, ", "))
	flags.DurationVar(&options.Span, "span", 0, "of each measurement (default 20m, or 2m with --real)")
	flags.DurationVar(&options.Patience, "patience", 0, "the longest wait for first texts, or for a file (default 30m, or 5m with --real)")
	flags.IntVar(&options.Bytes, "bytes", 200, "of a text under load")
	flags.Float64Var(&options.AMinute, "texts", 0, "a minute, in the play steady (default: one for each kbit/s)")
	return cmd
}

// mostProcesses run at once. They mostly wait for their radios.
const mostProcesses = 300

func checkPlays(plays []string, o thin.Options) error {
	for _, play := range plays {
		if !slices.Contains(thin.Plays, play) {
			return fmt.Errorf("the play %.40q is not one of %s", play, strings.Join(thin.Plays, ", "))
		}
	}
	const longest = 24 * time.Hour
	switch {
	case o.Bytes < thin.LeastText || o.Bytes > scenario.MaxBody:
		return fmt.Errorf("--bytes is from %d to %d", thin.LeastText, scenario.MaxBody)
	case min(o.Span, o.Patience) < 0 || max(o.Span, o.Patience) > longest:
		return fmt.Errorf("--span and --patience are up to %s", longest)
	case !(o.AMinute >= 0 && o.AMinute <= 10_000):
		return errors.New("--texts is up to 10,000 a minute")
	}
	return nil
}

func printResults(w io.Writer, plays []string, seeds seedFlags, results []thin.Result) (err error) {
	for i, r := range results {
		fmt.Fprintf(w, "%-9s seed %d: %s\n", plays[i/seeds.count], seeds.first+uint64(i%seeds.count), r.Text)
		if seeds.causes {
			fmt.Fprint(w, r.Air.Table(r.Units, r.Unit))
		}
		if r.Wrong > 0 {
			fmt.Fprintf(w, "FAIL: %d texts came twice, changed or to the wrong node, or failed.\n", r.Wrong)
			err = errFailed
		}
	}
	return err
}
