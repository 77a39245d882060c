package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/jobs/export"
	"github.com/tallowmere/waybill/internal/jobs/export/columns"
)

const exportHelp = `DEST is an empty directory or s3:// URL. It gets Parquet files and last _manifest.json, without which
the export is not whole. The columns are key, value, timestamp, deleted, author and the --fields.
With --since or --cursor it holds every version after that, deletions included.`

// exportFlags are those that a cluster's export and a backup's share.
type exportFlags struct {
	options            waybill.ExportOptions
	feed               *waybill.FeedOptions
	asOf, since, until *timeFlag
}

func addExportFlags(cmd *cobra.Command) *exportFlags {
	f := &exportFlags{
		asOf: addTimeFlag(cmd, "as-of", "the state at this time"), since: addTimeFlag(cmd, "since", "the changes after this time"),
		until: addTimeFlag(cmd, "until", "the changes' end"),
	}
	f.feed = addFeedFlags(cmd)
	cmd.Flags().Func("fields", "add columns from JSON values, as `FIELD:TYPE,...`, with dots for nesting and NAME=FIELD:TYPE for another name; "+
		"the types are string, int, float, decimal(P,S), bool, date, timestamp, timestamp_ns and json", func(more string) error {
		f.options.Fields += either(f.options.Fields == "", "", ",") + more
		_, err := columns.New(f.options.Fields, false)
		return err
	})
	cmd.Flags().BoolVar(&f.options.Text, "text", false, "make key and value strings, and fail for bytes that are not UTF-8 (default: bytes)")
	for _, ofChanges := range []string{"since", "cursor", "until"} {
		cmd.MarkFlagsMutuallyExclusive("as-of", ofChanges)
	}
	checkSpan := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if f.until.given && !f.since.given && f.feed.Cursor == "" {
			return usagef("--until goes with --since or --cursor; a state's time is --as-of")
		}
		return checkSpan(cmd, args)
	}
	return f
}

func (f *exportFlags) read() waybill.ExportOptions {
	o := f.options
	o.Since, o.Relative, o.Until = f.since.at, f.since.relative(), max(f.asOf.at, f.until.at)
	o.Cursor, o.Unproven, o.Part = f.feed.Cursor, f.feed.Unproven, f.feed.Part
	return o
}

func exportCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export DEST",
		Short: "Write a span's state, or its changes, as Parquet files",
		Long:  "Write a span as Parquet files: to a URL by a job of all nodes, or to a directory by this command.\n" + exportHelp,
		Example: `  waybill export ./shipments --prefix shipment/ --text --fields kilos:int,route.to:string
  waybill export s3://lake/ledger/day-2 --cursor "$CURSOR"`,
		Args: cobra.ExactArgs(1),
	}
	keys := addSpanFlags(cmd)
	flags, detach := addExportFlags(cmd), addDetachFlag(cmd)
	_ = cmd.Flags().MarkHidden("part") // It is refused, with the reason.
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
		o := flags.read()
		if *detach {
			if !export.IsURL(args[0]) {
				return usagef("this command writes a directory itself, so --detach needs an s3:// URL")
			}
			return a.printDetached(db.StartExport(ctx, args[0], keys.span(), o))
		}
		return a.runExport(o, func(o waybill.ExportOptions) (waybill.Exported, error) {
			return db.Export(ctx, args[0], keys.span(), o)
		})
	})
	return cmd
}

func archiveExportCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export URL DEST",
		Short: "Write a span's state, or its changes, from a backup as Parquet files",
		Long:  "Write a span of a backup as Parquet files, by default its latest state.\n" + exportHelp,
		Example: `  waybill backup export s3://backups/ledger ./ledger --as-of 2027-01-05T09:30:00Z
  waybill backup export s3://backups/ledger s3://lake/ledger/day-1 --part 3/16`,
		Args: cobra.ExactArgs(2),
	}
	keys := addOptionalSpanFlags(cmd)
	flags := addExportFlags(cmd)
	flags.asOf.orLatest()
	flags.until.orLatest()
	cmd.Flags().Lookup("part").Usage = "write only part `I/N`, such as 3/16; all parts need the same DEST and flags, and the last to finish writes the manifest"
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, args []string) error {
		o := flags.read()
		if o.Part.Of > 1 && (flags.asOf.relative() || flags.since.relative() || flags.until.relative()) {
			return usagef("a duration would be another time in each part; give a timestamp or an RFC 3339 time")
		}
		return a.runExport(o, func(o waybill.ExportOptions) (waybill.Exported, error) {
			return archive.Export(ctx, args[0], keys(), o)
		})
	})
	return cmd
}

func (a *app) runExport(o waybill.ExportOptions, run func(waybill.ExportOptions) (waybill.Exported, error)) error {
	watch, done := a.jobProgress()
	o.Watch = watch
	r, err := run(o)
	done()
	if err != nil {
		return jobFailure(err)
	}
	object := apijson.Object{}.With("rows", r.Rows).With("files", r.Files).With("bytes", r.Bytes).With("fingerprint", r.Fingerprint).With("until", r.Until)
	if r.PartsLeft > 0 {
		return a.print(object.With("parts_left", r.PartsLeft), "this part has %d rows in %d files; the export is whole once %d more parts have finished", r.Rows, r.Files, r.PartsLeft)
	}
	return a.print(object.With("cursor", r.Cursor), "exported %d rows in %d files, up to %s\nfingerprint: %s\ncursor: %s", r.Rows, r.Files, showTime(r.Until), r.Fingerprint, r.Cursor)
}
