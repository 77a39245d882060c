package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func diagnosisCommands(a *app) []*cobra.Command {
	debug := &cobra.Command{Use: "debug", Short: "Gather facts for a bug report"}
	debug.AddCommand(bundleCommand(a))
	return []*cobra.Command{eventsCommand(a), topCommand(a), debug}
}

func eventsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "events [--since T]",
		Short:   "List operators' orders, jobs, refusals of access and nodes' faults",
		Example: "  waybill events --since -1h",
		Args:    cobra.NoArgs,
	}
	since := addTimeFlag(cmd, "since", "only events after `T`")
	cmd.RunE = a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
		return a.printEvents(db.Events(ctx, since.at))
	})
	return cmd
}

func archiveEventsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "events URL [--since T]",
		Short:   "List the cluster's events that a backup holds",
		Example: "  waybill backup events s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
	}
	since := addTimeFlag(cmd, "since", "only events after `T`")
	cmd.RunE = a.archive(func(_ context.Context, archive *waybill.Archive, _ []string) error {
		return a.printEvents(archive.Events(since.at))
	})
	return cmd
}

// printEvents fails after the events if some are missing.
func (a *app) printEvents(events []waybill.ClusterEvent, missing error) error {
	if missing != nil && len(events) == 0 {
		return missing
	}
	t := a.table("TIMESTAMP", "KIND", "AUTHOR", "NODE", "MESSAGE")
	for _, e := range events {
		if err := t.row(e, showTime(e.Timestamp), e.Kind, showBytes([]byte(cmp.Or(e.Author, "-"))), e.Node, showBytes([]byte(e.Message))); err != nil {
			return err
		}
	}
	return cmp.Or(t.flush(), missing)
}

func topCommand(a *app) *cobra.Command {
	var limit uint16
	cmd := &cobra.Command{
		Use:     "top [--limit N]",
		Short:   "Show the busiest keys, callers and ranges, and the keys that transactions wait for",
		Example: "  waybill top",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			top, err := db.Top(ctx, int(limit))
			if err != nil {
				return err
			}
			return a.print(top, "%s", showTop(top))
		}),
	}
	cmd.Flags().Uint16Var(&limit, "limit", 10, "at most `N` lines in each list, up to 100")
	return cmd
}

func showTop(top waybill.Top) string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "KEY\tREADS/S\tWRITES/S\tMOSTLY BY")
	for _, k := range top.Keys {
		fmt.Fprintf(columns, "%s\t%.1f\t%.1f\t%s\n", showBytes(k.Key), k.ReadsPerS, k.WritesPerS, showBytes([]byte(k.Caller)))
	}
	fmt.Fprintln(columns, "\nWAITED FOR\tWAITING\tCONFLICTS/S")
	for _, k := range top.Contended {
		fmt.Fprintf(columns, "%s\t%.2f\t%.1f\n", showBytes(k.Key), k.Waiting, k.ConflictsPerS)
	}
	fmt.Fprintln(columns, "\nCALLER\tREQUESTS/S\tWAITING")
	for _, c := range top.Callers {
		fmt.Fprintf(columns, "%s\t%.1f\t%.2f\n", showBytes([]byte(c.Name)), c.RequestsPerS, c.Waiting)
	}
	fmt.Fprintln(columns, "\nRANGE\tREQUESTS/S\tLEASEHOLDER\tFROM\tTO")
	for _, r := range top.Ranges {
		fmt.Fprintf(columns, "%d\t%.1f\t%d\t%s\t%s\n", r.ID, r.RequestsPerS, r.Leaseholder, showBytes(r.Span.From), showBytes(r.Span.To))
	}
	if len(top.Silent) > 0 {
		fmt.Fprintln(columns, "\nNodes that did not answer:", strings.Trim(fmt.Sprint(top.Silent), "[]"))
	}
	_ = columns.Flush() // A builder takes all.
	return strings.TrimSuffix(text.String(), "\n")
}

func bundleCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "bundle FILE",
		Short: "Write one ZIP archive for a bug report",
		Long: `Write one ZIP archive with the cluster's status, events and jobs, and each node's metrics, replicas and recent log.
It holds keys, but no users' values and no secrets. What does not answer is left out and named. FILE must not exist.`,
		Example: "  waybill debug bundle report.zip",
		Args:    cobra.ExactArgs(1),
		RunE: a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return usagef("%v", err)
			}
			missing, err := db.DebugBundle(ctx, file)
			if err = cmp.Or(err, file.Close()); err != nil {
				_ = os.Remove(args[0]) // The first error matters more.
				return err
			}
			object := apijson.Object{}.With("file", args[0]).With("missing", append([]string{}, missing...))
			return a.print(object, "%s", strings.Join(append([]string{"wrote " + args[0]}, missing...), "\nwithout "))
		}),
	}
}
