package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// requireOne refuses, with advice on what to type, a command line that has none of the flags.
func requireOne(cmd *cobra.Command, advice string, flags ...string) {
	cmd.Args = cobra.MatchAll(cmd.Args, func(cmd *cobra.Command, _ []string) error {
		if !slices.ContainsFunc(flags, cmd.Flags().Changed) {
			return errors.New(advice)
		}
		return nil
	})
}

// spanFlags is a command's SPAN: --prefix, or --from and --to.
type spanFlags struct{ prefix, from, to string }

// addSpanFlags gives cmd a SPAN. A contradictory one is refused before the command runs.
func addSpanFlags(cmd *cobra.Command) *spanFlags {
	f := &spanFlags{}
	f.addStart(cmd)
	cmd.Flags().StringVar(&f.to, "to", "", "only keys before `K`")
	cmd.PreRunE = func(*cobra.Command, []string) error { return f.check() }
	return f
}

func (f *spanFlags) addStart(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.prefix, "prefix", "", "only keys that start with `P`")
	cmd.Flags().StringVar(&f.from, "from", "", "only keys from `K` on")
}

func (f *spanFlags) check() error {
	if f.prefix != "" && f.from+f.to != "" {
		return usagef("give --prefix, or --from and --to, not both")
	}
	if f.to != "" && f.from > f.to {
		return usagef("--from %q lies after --to %q", f.from, f.to)
	}
	return nil
}

// span returns the chosen keys; by default, all.
func (f *spanFlags) span() waybill.Span {
	if f.prefix != "" {
		return waybill.Prefix(f.prefix)
	}
	return waybill.Between(f.from, f.to)
}

// timeFlag is a time T: a decimal timestamp, RFC 3339, or a negative duration.
type timeFlag struct {
	// at is zero if the flag was not given, or was "latest".
	at          waybill.Timestamp
	text        string
	given       bool
	allowLatest bool
	cutoff      bool
	// stamp is the one that came with at.
	stamp string
}

// addTimeFlag gives cmd a flag that takes a time.
func addTimeFlag(cmd *cobra.Command, name, usage string) *timeFlag {
	f := &timeFlag{}
	cmd.Flags().Var(f, name, usage+": a timestamp, an RFC 3339 time, or a duration such as -5m")
	return f
}

// orLatest lets the flag also take the word "latest".
func (f *timeFlag) orLatest() *timeFlag {
	f.allowLatest = true
	return f
}

// withStamp gives cmd the flag --stamp, for this time.
func (f *timeFlag) withStamp(cmd *cobra.Command) *timeFlag {
	cmd.Flags().StringVar(&f.stamp, "stamp", "", "the stamp `S` that 'now --json' gave with the time; fail in any other cluster, or if all nodes have been down since")
	return f
}

// stamped has the command go on from the time's stamp, if it has one.
func (f *timeFlag) stamped(run clusterFunc) clusterFunc {
	return func(ctx context.Context, db *waybill.DB, args []string) error {
		if err := db.Adopt(f.at, waybill.Stamp(f.stamp)); err != nil {
			return err
		}
		return run(ctx, db, args)
	}
}

// asCutoff is for a time that is safe if it is too early, as when all before it is deleted. A duration then leaves out the jumps of the
// cluster's clocks. It must have passed by this machine's clock too, since the cluster sees no jump while no node runs.
func (f *timeFlag) asCutoff() *timeFlag {
	f.cutoff = true
	return f
}

func (f *timeFlag) Set(text string) error {
	if f.given, f.text, f.at = true, strings.TrimSpace(text), 0; f.allowLatest && text == "latest" {
		return nil
	}
	at, err := apijson.ParseTime(text, time.Now())
	f.at = waybill.Timestamp(at)
	return err
}

// byClusterClock has a duration count back from the cluster's time. It is for commands that delete or overwrite, since this machine's clock may be wrong.
func (f *timeFlag) byClusterClock(run clusterFunc) clusterFunc {
	return func(ctx context.Context, db *waybill.DB, args []string) error {
		if err := f.askCluster(ctx, db); err != nil {
			return err
		}
		return run(ctx, db, args)
	}
}

func (f *timeFlag) askCluster(ctx context.Context, db *waybill.DB) error {
	if !f.relative() {
		return nil
	}
	d, err := apijson.ParseDuration(f.text)
	if err != nil {
		return err
	}
	if f.cutoff {
		then, err := db.Ago(ctx, -d)
		f.at = min(f.at, then)
		return err
	}
	now, err := db.Now(ctx)
	f.at = waybill.At(now.Time().Add(d))
	return err
}

func (f *timeFlag) relative() bool { return apijson.IsRelative(f.text) }

func (f *timeFlag) Type() string { return "T" }

func (f *timeFlag) String() string {
	if f.at == 0 {
		return ""
	}
	return f.at.String()
}

type positiveDuration time.Duration

func (d *positiveDuration) Set(text string) error {
	parsed, err := apijson.ParseDuration(text)
	if err != nil || parsed <= 0 {
		return errors.New("want a positive duration such as 500ms, 10s, 2m or 7d")
	}
	*d = positiveDuration(parsed)
	return nil
}

func (d *positiveDuration) Type() string { return "DURATION" }

func (d *positiveDuration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

// retention is a duration after which data is deleted.
type retention struct{ *positiveDuration }

func (r retention) Set(text string) error {
	if count, err := strconv.ParseUint(strings.TrimSuffix(text, "m"), 10, 16); err == nil && strings.HasSuffix(text, "m") {
		return fmt.Errorf("m could be minutes or months; write %dm0s or %dd", count, 31*count)
	}
	return r.positiveDuration.Set(text)
}
