package cli

import (
	"context"
	"errors"
	"iter"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

const resolvedHelp = `Each key's versions come oldest first. A resolved line says that all up to its time has been
printed. It has a cursor, and a long period has more between its versions: give the last one
as --cursor to go on with no gap and no repeat.`

// addFeedFlags adds those that a cluster's feed and a backup's share, and returns the options that they fill in.
func addFeedFlags(cmd *cobra.Command) *waybill.FeedOptions {
	o := &waybill.FeedOptions{}
	cmd.Flags().Func("cursor", "go on exactly after the cursor `C`, in place of --since", func(text string) error {
		// A script that has lost its cursor must not follow from the present in silence.
		if text == "" {
			return errors.New("the cursor is empty")
		}
		o.Cursor = waybill.Cursor(text)
		return nil
	})
	cmd.Flags().Func("part", "give only the keys of consumer `I/N`, such as 3/16", func(text string) error {
		part, err := rows.ParsePart(text)
		o.Part = waybill.Part(part)
		return err
	})
	cmd.Flags().BoolVar(&o.Unproven, "unproven", false,
		"start at --since though it lies before a stop of all nodes, or may be another cluster's; lost writes then go unnoticed")
	cmd.MarkFlagsMutuallyExclusive("since", "cursor")
	return o
}

func changesCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes --since T|--cursor C",
		Short: "Stream every version of a span since a time, and follow new ones",
		Long:  "Print every version committed after --since, deletions included, up to --until or the present.\n" + resolvedHelp,
		Example: `  waybill changes --prefix shipment/ --since -1h
  waybill changes --prefix shipment/ --part 3/16 --follow --json`,
		Args: cobra.NoArgs,
	}
	keys := addSpanFlags(cmd)
	since, until := addTimeFlag(cmd, "since", "start after this time").withStamp(cmd), addTimeFlag(cmd, "until", "end with this time")
	o := addFeedFlags(cmd)
	cmd.Flags().BoolVar(&o.Follow, "follow", false, "go on until interrupted; without --since or --cursor, start at the present")
	requireOne(cmd, "say where to start: give --since T, such as --since -1h, or --cursor C, or --follow for the present", "since", "cursor", "follow")
	cmd.MarkFlagsMutuallyExclusive("until", "follow")
	cmd.RunE = a.job(since.stamped(func(ctx context.Context, db *waybill.DB, _ []string) error {
		o.Since, o.Relative, o.Until = since.at, since.relative(), until.at
		err := a.printChanges(db.Feed(ctx, keys.span(), *o), o.Follow)
		if o.Follow && ctx.Err() != nil && api.HasCode(err, api.Code_UNAVAILABLE) {
			return nil // An interrupt, or --timeout, is how following ends.
		}
		return err
	}))
	return cmd
}

func archiveChangesCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes URL --since T|--cursor C",
		Short:   "Stream every version of a span between two times in a backup",
		Long:    "Print every version committed after --since, deletions included, up to --until or the backup's end.\n" + resolvedHelp,
		Example: "  waybill backup changes s3://backups/ledger --prefix shipment/1/ --since 2027-01-05T14:05:00Z",
		Args:    cobra.ExactArgs(1),
	}
	keys := addOptionalSpanFlags(cmd)
	since, until := addTimeFlag(cmd, "since", "start after this time").orLatest(), addArchiveTimeFlag(cmd, "until", "end with this time, by default latest")
	o := addFeedFlags(cmd)
	requireOne(cmd, "say where to start: give --since T, such as --since -1h, or --cursor C", "since", "cursor")
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) error {
		o.Since, o.Relative, o.Until = since.at, since.relative(), until()
		return a.printChanges(archive.Feed(ctx, keys(), *o), false)
	})
	return cmd
}

func (a *app) printChanges(events iter.Seq2[waybill.Event, error], follows bool) error {
	return listing[waybill.Event]{
		importable: !follows,
		columns:    []string{"key", "value", "deleted", "time", "timestamp", "import", "resolved", "cursor", "author"},
		object:     changeObject,
		line: func(e waybill.Event) string {
			switch {
			case e.Resolved != 0:
				return showTime(e.Resolved) + "\tresolved\t" + string(e.Cursor)
			case e.Cursor != "":
				return showCursor(e.Cursor)
			case e.Deleted:
				return showTime(e.Timestamp) + "\tdelete\t" + showBytes(e.Key) + showSource(e.Row)
			}
			return showTime(e.Timestamp) + "\tput\t" + showBytes(e.Key) + "\t" + showBytes(e.Value) + showSource(e.Row)
		},
		flushAfter: func(e waybill.Event) bool { return e.Cursor != "" },
	}.print(a, cursorsApart(events))
}

func changeObject(e waybill.Event) apijson.Object {
	switch {
	case e.Resolved != 0:
		return apijson.Resolved(uint64(e.Resolved), string(e.Cursor))
	case e.Cursor != "":
		return apijson.Cursor(string(e.Cursor))
	}
	return apijson.Change(&api.Version{Key: e.Key, Value: e.Value, Timestamp: uint64(e.Timestamp), Deleted: e.Deleted, Import: uint64(e.Import), Author: e.Author})
}

// cursorsApart makes a version's cursor a step of its own, since it gets a line of its own.
func cursorsApart(events iter.Seq2[waybill.Event, error]) iter.Seq2[waybill.Event, error] {
	return func(yield func(waybill.Event, error) bool) {
		for e, err := range events {
			if e.Resolved == 0 && e.Cursor != "" {
				if !yield(waybill.Event{Row: e.Row}, nil) {
					return
				}
				e = waybill.Event{Cursor: e.Cursor}
			}
			if !yield(e, err) {
				return
			}
		}
	}
}

// showCursor leaves the first column empty, which no key or time does.
func showCursor(cursor waybill.Cursor) string { return "\tcursor\t" + string(cursor) }

func addWithCursorFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("with-cursor", false, "end with the cursor from which the span's changes go on")
}

// showImport ends the line of a version that an import or a restore wrote.
// showSource returns the fields that say which import and which certificate wrote a version.
func showSource(v waybill.Row) string {
	return either(v.Import == 0, "", "\timport "+v.Import.String()) + either(v.Author == "", "", "\tby "+showBytes([]byte(v.Author)))
}
