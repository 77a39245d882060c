package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// archiveCommands are the subcommands of backup that query a chain.
func archiveCommands(a *app) []*cobra.Command {
	return []*cobra.Command{
		archiveGetCommand(a), archiveScanCommand(a), archiveFingerprintCommand(a), archiveHistoryCommand(a), archiveDiffCommand(a), archiveChangesCommand(a), archiveImportsCommand(a),
		archiveEventsCommand(a), archiveExportCommand(a), backupServeCommand(a),
	}
}

// archive makes the RunE of a command whose first argument is a backup's URL. run gets the others.
func (a *app) archive(run func(ctx context.Context, archive *waybill.Archive, args []string) error) runFunc {
	return a.local(func(ctx context.Context, args []string) error {
		archive, err := a.openArchive(ctx, args[0])
		if err != nil {
			return failure{err}
		}
		return run(ctx, archive, args[1:])
	})
}

func (a *app) openArchive(ctx context.Context, url string) (*waybill.Archive, error) {
	if a.certsDir == "" {
		return waybill.OpenArchive(ctx, url)
	}
	return waybill.OpenArchiveWithCerts(ctx, url, a.certsDir)
}

// addArchiveTimeFlag gives cmd a time in a backup, which is the latest unless one is named.
func addArchiveTimeFlag(cmd *cobra.Command, name, usage string) func() waybill.Timestamp {
	f := addTimeFlag(cmd, name, usage).orLatest()
	return func() waybill.Timestamp { return cmp.Or(f.at, waybill.Latest) }
}

const archiveAsOfUsage = "read as of this time, by default latest"

func archiveGetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get URL KEY",
		Short:   "Read one key from a backup",
		Long:    "Print a key's value, fetching only the blocks that may hold it. If the key is absent, exit with 3.",
		Example: "  waybill backup get s3://backups/ledger shipment/1 --as-of 2027-01-05T09:30:00Z",
		Args:    cobra.ExactArgs(2),
	}
	asOf := addArchiveTimeFlag(cmd, "as-of", archiveAsOfUsage)
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, args []string) error {
		row, err := archive.Get(ctx, asOf(), []byte(args[0]))
		if err != nil {
			return err
		}
		return a.printRow(row)
	})
	return cmd
}

func archiveScanCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "scan URL",
		Short:   "Stream the rows of a span from a backup",
		Example: "  waybill backup scan s3://backups/ledger --prefix shipment/1/ --as-of latest",
		Args:    cobra.ExactArgs(1),
	}
	keys, asOf := addOptionalSpanFlags(cmd), addArchiveTimeFlag(cmd, "as-of", archiveAsOfUsage)
	limit := cmd.Flags().Uint64("limit", 0, "stop after `N` rows (default: no limit)")
	withCursor := addWithCursorFlag(cmd)
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) (err error) {
		var cursor waybill.Cursor
		if *withCursor {
			if cursor, err = archive.Cursor(asOf(), keys()); err != nil {
				return err
			}
		}
		return a.printScan(func(yield func(waybill.Row, error) bool) {
			var count uint64
			for row, err := range archive.Scan(ctx, asOf(), keys()) {
				count++
				if !yield(row, err) || count == *limit {
					return
				}
			}
		}, cursor)
	})
	return cmd
}

func archiveFingerprintCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "fingerprint URL",
		Short:   "Checksum the keys and values of a span in a backup",
		Example: "  waybill backup fingerprint s3://backups/ledger --as-of latest",
		Args:    cobra.ExactArgs(1),
	}
	keys, asOf := addOptionalSpanFlags(cmd), addArchiveTimeFlag(cmd, "as-of", archiveAsOfUsage)
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) error {
		sum, err := archive.Fingerprint(ctx, asOf(), keys())
		if err != nil {
			return err
		}
		return a.printFingerprint(sum)
	})
	return cmd
}

func archiveHistoryCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "history URL KEY",
		Short:   "List a key's versions in a backup, deletions included, newest first",
		Example: "  waybill backup history s3://backups/ledger shipment/1",
		Args:    cobra.ExactArgs(2),
	}
	asOf := addArchiveTimeFlag(cmd, "as-of", "leave out versions after this time")
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, args []string) error {
		return a.printHistory(archive.History(ctx, asOf(), []byte(args[0])))
	})
	return cmd
}

func archiveDiffCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "diff URL --since T",
		Short:   "List the keys whose values differ between two times in a backup",
		Example: "  waybill backup diff s3://backups/ledger --prefix shipment/ --since -24h --until latest",
		Args:    cobra.ExactArgs(1),
	}
	keys := addOptionalSpanFlags(cmd)
	since, until := addArchiveTimeFlag(cmd, "since", "the earlier time"), addArchiveTimeFlag(cmd, "until", "the later time, by default latest")
	_ = cmd.MarkFlagRequired("since")
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) error {
		return listing[waybill.Change]{
			columns: []string{"key", "before", "value", "deleted", "time", "timestamp"}, object: differenceObject, line: differenceLine, importable: true,
		}.print(a, archive.Diff(ctx, since(), until(), keys()))
	})
	return cmd
}

func differenceObject(c waybill.Change) apijson.Object {
	object := apijson.Object{}.Bytes("key", c.Key)
	if c.After == nil {
		object = object.With("deleted", true)
	} else {
		object = object.Bytes("value", c.After.Value).Time("timestamp", uint64(c.After.Timestamp))
	}
	if c.Before != nil {
		object = object.Bytes("before", c.Before.Value)
	}
	return object
}

func differenceLine(c waybill.Change) string {
	line := showBytes(c.Key) + "\tdeleted"
	if c.After != nil {
		line = showBytes(c.Key) + "\tis\t" + showBytes(c.After.Value)
	}
	if c.Before != nil {
		line += "\twas\t" + showBytes(c.Before.Value)
	}
	return line
}
