package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// mediumFlags describe a half-duplex radio channel, as a row of media.csv does.
type mediumFlags struct {
	cmd                            *cobra.Command
	kbitPerS, loss                 float64
	udp, ideal                     bool
	keyUp, slot                    time.Duration
	persist, burst, frame, airtime int
	queue                          int
}

// addRate is all that a medium which is no radio needs.
func (f *mediumFlags) addRate(cmd *cobra.Command, kbitPerS, loss float64) {
	f.cmd = cmd
	cmd.Flags().Float64Var(&f.kbitPerS, "kbit", kbitPerS, "the slow rate, in kbit/s")
	cmd.Flags().Float64Var(&f.loss, "loss", loss, "the `share` of its frames that each hearer misses")
	cmd.Flags().IntVar(&f.queue, "queue", scenario.NewMedium("", scenario.Router, 1).Queue, "the frames that each modem on a medium holds")
}

func (f *mediumFlags) addRadio(cmd *cobra.Command) {
	usual, flags := scenario.NewMedium("", scenario.KISS, 1), cmd.Flags()
	flags.BoolVar(&f.udp, "udp", false, "half duplex: UDP across radio bridges, in place of serial radios")
	flags.BoolVar(&f.ideal, "ideal", false, "half duplex: radios take turns, with no key-up and no collisions")
	flags.DurationVar(&f.keyUp, "keyup", 0, "half duplex: what each transmission takes besides its bytes (default: the time of 30 bytes)")
	flags.DurationVar(&f.slot, "slot", 0, "half duplex: the time to sense a carrier, or 0 for no collisions (default: that of 15 bytes)")
	flags.IntVar(&f.persist, "persist", usual.Persist, "half duplex: a radio keys up in a free slot with a chance of this plus one in 256")
	flags.IntVar(&f.burst, "burst", usual.Burst, "half duplex: the most frames after one key-up")
	flags.IntVar(&f.frame, "frame", usual.Frame, "half duplex: a serial radio's longest frame")
	flags.IntVar(&f.airtime, "airtime", 100, "half duplex: the percentage of any hour in which a serial radio may send")
	cmd.MarkFlagsMutuallyExclusive("ideal", "keyup")
	cmd.MarkFlagsMutuallyExclusive("ideal", "slot")
	cmd.MarkFlagsMutuallyExclusive("udp", "frame")
	cmd.MarkFlagsMutuallyExclusive("udp", "airtime")
}

// radioFlagsChanged reports whether any flag was given that only a medium has.
func (f *mediumFlags) radioFlagsChanged() (changed bool) {
	for _, name := range []string{"udp", "ideal", "keyup", "slot", "persist", "burst", "frame", "airtime", "queue"} {
		changed = changed || f.cmd.Flags().Changed(name)
	}
	return changed
}

func (f *mediumFlags) radio() (scenario.Medium, error) {
	m := scenario.NewMedium("channel", scenario.Bridge, f.kbitPerS)
	if !f.udp {
		m = scenario.NewMedium("channel", scenario.KISS, f.kbitPerS)
		m.Frame, m.Airtime = f.frame, f.airtime
	}
	m.Persist, m.Burst = f.persist, f.burst
	if f.ideal || f.cmd.Flags().Changed("keyup") {
		m.KeyUp = f.keyUp
	}
	if f.ideal || f.cmd.Flags().Changed("slot") {
		m.Slot = f.slot
	}
	return f.finish(m)
}

func (f *mediumFlags) uplink() (scenario.Medium, error) {
	return f.finish(scenario.NewMedium("uplink", scenario.Router, f.kbitPerS))
}

func (f *mediumFlags) finish(m scenario.Medium) (scenario.Medium, error) {
	m.Queue = f.queue
	if !(f.loss >= 0 && f.loss <= 1) {
		return m, errors.New("--loss is a share, from 0 to 1")
	}
	return m, m.Check()
}
