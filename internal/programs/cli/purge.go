package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func purgeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge",
		Short: "Delete the rows of a span, or its old ones, as one transaction",
		Long: `Delete the rows of a span that were last written before a time, by default now. All go at one timestamp, or none does.
The span can be read and written meanwhile, and a row that is written before the purge commits stays.`,
		Example: `  waybill purge --prefix event/2026-10/
  waybill purge --prefix session/ --before -30d --dry-run`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(purgeScheduleCommand(a))
	var opts waybill.PurgeOptions
	keys, before := addNamedSpanFlags(cmd), addTimeFlag(cmd, "before", "delete only rows last written before this time").asCutoff()
	cmd.Flags().BoolVar(&opts.Hold, "hold", false, "find the rows but leave the purge undecided, for a day at most")
	cmd.Flags().BoolVar(&opts.DryRun, "dry-run", false, "count the rows, and change nothing")
	cmd.Flags().BoolVar(&opts.Detach, "detach", false, "print the job's ID and return")
	cmd.RunE = a.job(before.byClusterClock(func(ctx context.Context, db *waybill.DB, _ []string) error {
		watch, done := a.jobProgress()
		opts.Before, opts.Watch = before.at, watch
		result, err := db.Purge(ctx, keys.span(), opts)
		done()
		if err != nil {
			return jobFailure(err)
		}
		return a.printPurge(result, opts)
	}))
	return cmd
}

// named reports whether the command line gives a span.
func (f *spanFlags) named() bool { return *f != spanFlags{} }

// addNamedSpanFlags is addSpanFlags for a command that must not take all keys by default.
func addNamedSpanFlags(cmd *cobra.Command) *spanFlags {
	keys := addSpanFlags(cmd)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !keys.named() {
			return usagef("name the span by --prefix, or --from and --to")
		}
		return keys.check()
	}
	return keys
}

func (a *app) printPurge(r waybill.ImportResult, opts waybill.PurgeOptions) error {
	object := apijson.Object{}.With("job", r.Job)
	if opts.Detach {
		return a.print(object, "%s", r.Job)
	}
	object = object.With("deleted", r.Deleted)
	switch {
	case r.Timestamp != 0:
		return a.print(object.With("timestamp", r.Timestamp), "purge %s deleted %d rows at %s", r.Job, r.Deleted, showTime(r.Timestamp))
	case opts.DryRun:
		return a.print(object, "dry run: would delete %d rows", r.Deleted)
	default:
		return a.print(object, "purge %[1]s has found %[2]d rows, which stay until you run one of:\n"+
			"  waybill import commit %[1]s\n  waybill import abort %[1]s", r.Job, r.Deleted)
	}
}
