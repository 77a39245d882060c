package cli

import (
	"context"
	"iter"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

const resolvedHelp = `Each key's versions come oldest first. A resolved line says that all up to its time has been
printed: give that time as --since to go on with no gap and no repeat.`

func changesCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes --since T",
		Short: "Stream every version of a span since a time, and follow new ones",
		Long:  "Print every version committed after --since, deletions included, up to --until or the present.\n" + resolvedHelp,
		Example: `  waybill changes --prefix shipment/ --since -1h
  waybill changes --prefix shipment/ --follow --json`,
		Args: cobra.NoArgs,
	}
	keys := addSpanFlags(cmd)
	since, until := addTimeFlag(cmd, "since", "start after this time"), addTimeFlag(cmd, "until", "end with this time")
	follow := cmd.Flags().Bool("follow", false, "go on until interrupted; without --since, start at the present")
	cmd.MarkFlagsOneRequired("since", "follow")
	cmd.MarkFlagsMutuallyExclusive("until", "follow")
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, _ []string) error {
		if !*follow {
			return a.printChanges(db.Changes(ctx, keys.span(), since.at, until.at))
		}
		err := a.printChanges(db.Follow(ctx, keys.span(), since.at))
		if ctx.Err() != nil && api.HasCode(err, api.Code_UNAVAILABLE) {
			return nil // An interrupt, or --timeout, is how following ends.
		}
		return err
	})
	return cmd
}

func archiveChangesCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes URL --since T",
		Short:   "Stream every version of a span between two times in a backup",
		Long:    "Print every version committed after --since, deletions included, up to --until or the backup's end.\n" + resolvedHelp,
		Example: "  waybill backup changes s3://backups/ledger --prefix shipment/1/ --since 2027-01-05T14:05:00Z",
		Args:    cobra.ExactArgs(1),
	}
	keys := addOptionalSpanFlags(cmd)
	since, until := addArchiveTimeFlag(cmd, "since", "start after this time"), addArchiveTimeFlag(cmd, "until", "end with this time, by default latest")
	_ = cmd.MarkFlagRequired("since")
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) error {
		return a.printChanges(archive.Changes(ctx, since(), until(), keys()))
	})
	return cmd
}

func (a *app) printChanges(events iter.Seq2[waybill.Event, error]) error {
	return listing[waybill.Event]{
		columns: []string{"key", "value", "deleted", "time", "timestamp", "import", "resolved"},
		object: func(e waybill.Event) apijson.Object {
			if e.Resolved != 0 {
				return apijson.Resolved(uint64(e.Resolved))
			}
			return apijson.Change(&api.Version{Key: e.Key, Value: e.Value, Timestamp: uint64(e.Timestamp), Deleted: e.Deleted, Import: uint64(e.Import)})
		},
		line: func(e waybill.Event) string {
			switch {
			case e.Resolved != 0:
				return showTime(e.Resolved) + "\tresolved"
			case e.Deleted:
				return showTime(e.Timestamp) + "\tdelete\t" + showBytes(e.Key)
			}
			return showTime(e.Timestamp) + "\tput\t" + showBytes(e.Key) + "\t" + showBytes(e.Value) + showImport(e.Import)
		},
		flushAfter: func(e waybill.Event) bool { return e.Resolved != 0 },
	}.print(a, events)
}

// showImport ends the line of a version that an import or a restore wrote.
func showImport(job waybill.JobID) string { return either(job == 0, "", "\timport "+job.String()) }
