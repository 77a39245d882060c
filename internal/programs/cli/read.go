package cli

import (
	"context"
	"iter"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func readCommands(a *app) []*cobra.Command {
	return []*cobra.Command{
		getCommand(a), scanCommand(a), countCommand(a), historyCommand(a), waitCommand(a), changesCommand(a), fingerprintCommand(a), nowCommand(a), indexCommand(a),
	}
}

func getCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Read one key",
		Long:  "Print a key's value. If the key is absent, exit with 3.",
		Example: `  waybill get shipment/1
  waybill get shipment/1 --as-of -5m --json`,
		Args: cobra.ExactArgs(1),
	}
	asOf := addTimeFlag(cmd, "as-of", "read as of this time").withStamp(cmd)
	cmd.RunE = a.request(asOf.stamped(func(ctx context.Context, db *waybill.DB, args []string) error {
		row, err := db.AsOf(asOf.at).GetRow(ctx, []byte(args[0]))
		if err != nil {
			return err
		}
		return a.printRow(row)
	}))
	return cmd
}

func scanCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan",
		Short: "Stream the rows of a span from one snapshot",
		Long: `Print the rows of a span in key order, all from one snapshot.
Without --timeout, a scan may take any time as long as each page comes within 30s.`,
		Example: `  waybill scan --prefix shipment/
  waybill scan --prefix shipment/1/ --reverse --limit 5
  waybill scan --prefix shipment/ --csv --fields status,depot
  waybill scan --index by-depot --equals Oslo --at-least 2027-01-05
  waybill scan --from a --to m --as-of 2027-01-05T09:30:00Z --json`,
		Args: cobra.NoArgs,
	}
	keys, asOf := addSpanFlags(cmd), addTimeFlag(cmd, "as-of", "read as of this time").withStamp(cmd)
	limit := cmd.Flags().Uint32("limit", 0, "stop after `N` rows (default: no limit)")
	reverse := cmd.Flags().Bool("reverse", false, "start at the span's end")
	withCursor, view, lookup := addWithCursorFlag(cmd), addViewFlags(cmd), addLookupFlags(cmd)
	cmd.RunE = a.job(asOf.stamped(func(ctx context.Context, db *waybill.DB, _ []string) (err error) {
		opts := []waybill.ScanOption{waybill.Limit(int(*limit))}
		if *reverse {
			opts = append(opts, waybill.Reverse())
		}
		if view.keysOnly {
			opts = append(opts, waybill.KeysOnly())
		}
		snapshot, cursor := db.AsOf(asOf.at), waybill.Cursor("")
		if lookup.given("index") {
			return a.printView(snapshot.Lookup(ctx, lookup.query(), opts...), view, "")
		}
		if *withCursor {
			if snapshot, cursor, err = snapshot.WithCursor(ctx, keys.span()); err != nil {
				return err
			}
		}
		return a.printView(snapshot.Scan(ctx, keys.span(), opts...), view, cursor)
	}))
	return cmd
}

func countCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "count",
		Short:   "Count the rows of a span in one snapshot, on the nodes",
		Example: "  waybill count --prefix shipment/",
		Args:    cobra.NoArgs,
	}
	keys, asOf := addSpanFlags(cmd), addTimeFlag(cmd, "as-of", "read as of this time").withStamp(cmd)
	cmd.RunE = a.job(asOf.stamped(func(ctx context.Context, db *waybill.DB, _ []string) error {
		rows, err := db.AsOf(asOf.at).Count(ctx, keys.span())
		if err != nil {
			return err
		}
		return a.print(apijson.Object{}.With("rows", rows), "%d", rows)
	}))
	return cmd
}

func historyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "history KEY",
		Short:   "List a key's versions, deletions included, newest first",
		Example: "  waybill history shipment/1",
		Args:    cobra.ExactArgs(1),
	}
	asOf := addTimeFlag(cmd, "as-of", "leave out versions after this time").withStamp(cmd)
	cmd.RunE = a.job(asOf.stamped(func(ctx context.Context, db *waybill.DB, args []string) error {
		return a.printHistory(db.AsOf(asOf.at).History(ctx, []byte(args[0])))
	}))
	return cmd
}

func fingerprintCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fingerprint",
		Short: "Checksum the keys and values of a span",
		Long: `Checksum the keys and values of a span in one snapshot. Timestamps and range boundaries
do not count, so equal data has equal fingerprints in any cluster or backup.`,
		Example: "  waybill fingerprint --prefix shipment/ --as-of -1h",
		Args:    cobra.NoArgs,
	}
	keys, asOf := addSpanFlags(cmd), addTimeFlag(cmd, "as-of", "read as of this time").withStamp(cmd)
	cmd.RunE = a.job(asOf.stamped(func(ctx context.Context, db *waybill.DB, _ []string) error {
		sum, err := db.AsOf(asOf.at).Fingerprint(ctx, keys.span())
		if err != nil {
			return err
		}
		return a.printFingerprint(sum)
	}))
	return cmd
}

func nowCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "now",
		Short:   "Print a timestamp at or above every acknowledged commit",
		Example: `  t=$(waybill now) && waybill scan --as-of "$t"`,
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			now, err := db.Now(ctx)
			if err != nil {
				return err
			}
			return a.print(apijson.Object{}.Time("timestamp", uint64(now)).Stamp(string(db.StampOf(now))), "%s", now)
		}),
	}
}

func (a *app) printTimestamp(t waybill.Timestamp) error {
	return a.print(apijson.Object{}.Time("timestamp", uint64(t)), "%s", t)
}

func (a *app) printFingerprint(sum waybill.Fingerprint) error {
	return a.print(sum, "%s  %d rows", sum.Sum, sum.Rows)
}

// printRow prints the answer to a get. A pipe or a file gets the value's own bytes.
func (a *app) printRow(row waybill.Row) error {
	value := string(row.Value)
	if isTerminal(a.stdout.Writer) {
		value = showBytes(row.Value)
	}
	return a.print(apijson.Row(row.Key, row.Value).Time("timestamp", uint64(row.Timestamp)), "%s", value)
}

// printHistory prints a key's versions.
func (a *app) printHistory(versions iter.Seq2[waybill.Row, error]) error {
	return listing[waybill.Row]{
		columns: []string{"time", "timestamp", "value", "deleted", "import", "author"},
		object: func(row waybill.Row) apijson.Object {
			return apijson.Version(uint64(row.Timestamp), row.Value, row.Deleted).Import(uint64(row.Import)).Author(row.Author)
		},
		line: func(row waybill.Row) string {
			if row.Deleted {
				return showTime(row.Timestamp) + "\tdelete" + showSource(row)
			}
			return showTime(row.Timestamp) + "\tput\t" + showBytes(row.Value) + showSource(row)
		},
	}.print(a, versions)
}

// showBytes returns a key or a value as it is if that is plain text, and otherwise quoted.
func showBytes(b []byte) string {
	text := string(b)
	unprintable := func(r rune) bool { return !strconv.IsPrint(r) }
	if !utf8.Valid(b) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, unprintable) {
		return strconv.Quote(text)
	}
	return text
}
