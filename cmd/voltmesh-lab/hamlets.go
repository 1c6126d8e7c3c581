package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/sim"
)

// behindRadios are the defaults of a coast with places behind slow radios. Its other mail is light, which keeps a run quick.
var behindRadios = gen.Options{Nodes: 500, Weather: "calm", Load: 0.2, Seconds: 240}

// radiosFlags put a part of a coast behind slow radios.
type radiosFlags struct {
	gen.Radios
	medium     mediumFlags
	halfDuplex bool
}

func (f *radiosFlags) add(cmd *cobra.Command, shape string) {
	f.medium.addRate(cmd, 5, 0.03)
	f.medium.addRadio(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Shape, "radios", shape, "the `shape` in which a fifth of the homes keep only slow radios from 20 s on: hamlets, town or series")
	flags.Float64Var(&f.Texts, "texts", 30, "a minute each way, for each place behind radios")
	flags.BoolVar(&f.halfDuplex, "half-duplex", false, "make each of those radios a half-duplex medium")
}

func (f *radiosFlags) radios() (gen.Radios, error) {
	r, flags := f.Radios, f.medium.cmd.Flags()
	r.KbitPerS, r.Loss = f.medium.kbitPerS, f.medium.loss
	switch {
	case r.Shape == "" && (f.halfDuplex || flags.Changed("kbit") || flags.Changed("loss") || flags.Changed("texts")):
		return r, errors.New("--half-duplex, --kbit, --loss and --texts go with --radios")
	case f.halfDuplex:
		m, err := f.medium.radio()
		r.Medium = &m
		return r, err
	case f.medium.radioFlagsChanged():
		return r, errors.New("a flag for half-duplex radios needs --half-duplex")
	}
	return r, nil
}

func hamletsCommand() *cobra.Command {
	var coast gen.Options
	var radios radiosFlags
	var seeds seedFlags
	var options sim.Options
	cmd := &cobra.Command{
		Use:   "hamlets",
		Short: "A coast whose hamlets lose their fibres, and keep slow radios; it is gen --radios and sim in one",
		Args:  takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			coast.Radios, err = radios.radios()
			if err := errors.Join(err, seeds.check()); err != nil {
				return err
			}
			prepareHeap(coast.Nodes)
			for i := range uint64(seeds.count) {
				coast.Seed, options.Seed, options.Progress = seeds.first+i, seeds.first+i, simProgress(cmd.ErrOrStderr())
				r, failure := playHamlets(coast, options)
				if failure != nil {
					return failure
				}
				if printHamlets(cmd.OutOrStdout(), coast.Seed, r, seeds.causes); !r.Passed() {
					err = errFailed
				}
			}
			return err
		},
	}
	addCoastFlags(cmd, &coast, behindRadios)
	radios.add(cmd, gen.Hamlets)
	seeds.add(cmd, false)
	addUnaskedFlag(cmd, &options.Unasked)
	addGroupsFlag(cmd, &options.Groups)
	return cmd
}

func playHamlets(coast gen.Options, options sim.Options) (*report.Report, error) {
	if coast.Radios.Shape == "" {
		return nil, errors.New("--radios needs a shape")
	}
	s, err := gen.Coast(coast)
	if err != nil {
		return nil, err
	}
	h, err := sim.Run(s, options)
	if err != nil {
		return nil, err
	}
	return check.Judge(s, h)
}

func printHamlets(w io.Writer, seed uint64, r *report.Report, causes bool) {
	t := r.Thin
	fmt.Fprintf(w, "Seed %d, %d radios: %d texts had to cross, of which %d were refused.\n", seed, len(t.Channels), t.Crossing.Offered, t.Crossing.Refused)
	fmt.Fprint(w, r.ThinSummary())
	if causes {
		fmt.Fprint(w, t.All.FirstMinute.Table(float64(len(t.Channels)), "radio, in the first minute"))
		fmt.Fprint(w, t.All.Later.Table(float64(max(1, t.Crossings)), "crossing, later"))
	}
	fmt.Fprintln(w, r.Conclusion())
}
