package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/fleet"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/thin"
)

func fleetCommands() []*cobra.Command {
	return []*cobra.Command{demoCommand(), runCommand(), outageCommand(), upCommand(), faultCommand()}
}

func addFleetFlags(cmd *cobra.Command, o *fleet.Options, dirUsage string) {
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", dirUsage)
	flags.BoolVar(&o.Keep, "keep", false, "leave the nodes' folders and logs behind")
	flags.StringVar(&o.Binary, "voltmesh", "", "the node's `program` (default: the one beside the lab, or a new build)")
	flags.Uint64Var(&o.Seed, "seed", 1, "decides the keys and the links' losses")
	flags.DurationVar(&o.SettleTimeout, "settle-timeout", 90*time.Second, "how long to wait for the network to settle")
	addUnaskedFlag(cmd, &o.Unasked)
	cmd.PreRun = func(cmd *cobra.Command, _ []string) { o.Progress = cmd.ErrOrStderr() }
}

// addProcessFlags returns what starts the networks of the radio commands on real processes, until it is stopped.
func addProcessFlags(cmd *cobra.Command) func(unasked bool) (start starter, stop func()) {
	options := fleet.Options{Progress: io.Discard}
	cmd.Flags().StringVar(&options.Binary, "voltmesh", "", "with --real, the node's `program` (default: the one beside the lab, or a new build)")
	cmd.Flags().StringVar(&options.Dir, "dir", "", "with --real, "+workDirUsage)
	cmd.Flags().BoolVar(&options.Keep, "keep", false, "with --real, leave the nodes' folders and logs behind")
	return func(unasked bool) (starter, func()) {
		ctx, stop := untilSignal(cmd)
		if options.Unasked = unasked; options.Keep {
			options.Progress = cmd.ErrOrStderr()
		}
		return func(s *scenario.Scenario, seed uint64, log *thin.Log) (thin.Network, error) {
			o := options
			o.Seed = seed
			return fleet.StartThin(ctx, s, o, log)
		}, stop
	}
}

const workDirUsage = "make the nodes' folders under this `folder` (default: a temporary one on a real disk)"

// untilSignal gives a fleet the chance to clean up. A second signal ends the lab at once.
func untilSignal(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

func runFleet(cmd *cobra.Command, s *scenario.Scenario, o fleet.Options, spread *fleet.Spread) (*history.History, error) {
	ctx, stop := untilSignal(cmd)
	defer stop()
	fmt.Fprintf(cmd.ErrOrStderr(), "Running %s.\n", describe(s))
	return fleet.Run(ctx, s, o, spread)
}

func demoCommand() *cobra.Command {
	out := outputs{html: "voltmesh-demo.html"}
	var options fleet.Options
	var coast gen.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a small coast of real processes through a storm, and judge it",
		Args:  takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) error {
			coast.Seed = options.Seed
			s, err := gen.Coast(coast)
			if err := errors.Join(err, out.checkWritable()); err != nil {
				return err
			}
			h, err := runFleet(cmd, s, options, nil)
			if err != nil {
				return err
			}
			return out.judge(cmd, s, h)
		},
	}
	out.addReportFlags(cmd)
	addCoastFlags(cmd, &coast, gen.Options{Nodes: 60, Weather: "storm", Load: 4, Seconds: 40})
	addFleetFlags(cmd, &options, workDirUsage)
	return cmd
}

func runCommand() *cobra.Command {
	var out outputs
	var options fleet.Options
	var spread fleet.Spread
	var hosts, start, cpuProfile, notes string
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario with one real process a node, and judge it",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if hosts == "" && cmd.Flags().Changed("overtime") {
				return errors.New("--overtime goes with --hosts: a run on one machine ends when nothing is pending")
			}
			if spread.Journal != "" && (hosts == "" || options.Dir == "") {
				return errors.New("--journal needs --hosts, and a --dir that outlasts the machine's outage")
			}
			if !(options.WebSocket >= 0 && options.WebSocket <= 1) {
				return errors.New("--websocket is a share of the links, from 0 to 1")
			}
			s, err := out.prepare(args[0])
			if err != nil {
				return err
			}
			finishProfile, err := startProfiles(cpuProfile, "")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, finishProfile()) }()
			if notes != "" {
				// A lab that rejoins a run adds to its notes.
				file, err := os.OpenFile(notes, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
				if err != nil {
					return err
				}
				defer file.Close()
				options.Notes = file
			}
			if hosts != "" {
				if spread.Start, err = parseStart(start); err != nil {
					return err
				}
				if spread.Machines, err = fleet.ReadHosts(cmd.Context(), hosts); err != nil {
					return err
				}
				return runShare(cmd, s, options, &spread, out)
			}
			h, err := runFleet(cmd, s, options, nil)
			if err != nil {
				return err
			}
			return out.judge(cmd, s, h)
		},
	}
	out.addFlags(cmd)
	addFleetFlags(cmd, &options, workDirUsage)
	flags := cmd.Flags()
	addClientsFlag(cmd, &options.Clients)
	flags.Float64Var(&options.WebSocket, "websocket", 0, "put this `share` of the links, from 0 to 1, on WebSocket; --seed draws them")
	flags.StringVar(&hosts, "hosts", "", "run one machine's share; this `file` has one HOST or HOST:PORT for each machine")
	flags.IntVar(&spread.Index, "index", 0, "which machine of --hosts this is, counted from 0")
	flags.StringVar(&start, "start", "", "with --hosts, the `time` when traffic starts: Unix seconds, or like 2030-06-01T12:00:00Z")
	flags.DurationVar(&spread.Overtime, "overtime", scenario.Overtime, "with --hosts, how long to go on after the last row")
	flags.StringVar(&spread.Journal, "journal", "", "with --hosts and --dir, record in this `file` as the run goes, so that the same command can rejoin it")
	flags.StringVar(&notes, "notes", "", "every 5 s, add to this `file` what the nodes in trouble say of themselves")
	flags.StringVar(&cpuProfile, "cpuprofile", "", "write a profile of the lab's own processor time to this `file`")
	cmd.MarkFlagsRequiredTogether("hosts", "index", "start")
	cmd.MarkFlagsMutuallyExclusive("hosts", "websocket")
	return cmd
}

// runShare judges nothing, because one machine's clients see only one end of many messages.
func runShare(cmd *cobra.Command, s *scenario.Scenario, o fleet.Options, spread *fleet.Spread, out outputs) error {
	if out.history == "" {
		return errors.New("--hosts needs --history: check judges the histories of all machines together")
	}
	if out.report != "" || out.html != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: one machine's share has no report. Give --report and --html to check.")
	}
	h, err := runFleet(cmd, s, o, spread)
	if errors.Is(err, fleet.ErrAway) {
		fmt.Fprintf(cmd.OutOrStdout(), "FAIL: %s.\n", err)
		return errFailed
	}
	if err == nil {
		err = h.Save(out.history)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Machine %d has saved its history in %s. Give all %d histories to check.\n",
		spread.Index, out.history, len(spread.Machines))
	if !printDoubts(cmd, h) {
		return errFailed
	}
	return nil
}

func parseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor a time like 2030-06-01T12:00:00Z", text)
	}
	return start, nil
}

func upCommand() *cobra.Command {
	var options fleet.Options
	cmd := &cobra.Command{
		Use:   "up SCENARIO --dir DIR",
		Short: "Start a scenario's nodes and links, and leave them running until stopped",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			ctx, stop := untilSignal(cmd)
			defer stop()
			return fleet.Up(ctx, s, options)
		},
	}
	addFleetFlags(cmd, &options, "the `folder` for nodes.csv and the nodes' folders")
	require(cmd, "dir")
	return cmd
}

func faultCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault --dir DIR ACTION A [B]",
		Short: "Do one fault on a network that is up",
		Long: `Do one fault on a network that is up.

  cut A B, restore A B   packets between two friends vanish, or pass again
  kill A, start A        end a node with SIGKILL, or start it on the same folder
  pause A, resume A      SIGSTOP, SIGCONT
  snapshot A             copy a running node's data
  rollback A, wipe A     put a killed node's last snapshot back, or erase its data
  rollback-image A       put the snapshot back so that the node has no local sign of it
  give-up A B            run "voltmesh friend give-up B" at A`,
		Args: takes(cobra.RangeArgs(2, 3)),
		RunE: func(cmd *cobra.Command, args []string) error {
			return fleet.Fault(cmd.Context(), dir, args[0], args[1], append(args, "")[2])
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` that was given to up")
	require(cmd, "dir")
	return cmd
}
