package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func backupCommands(a *app) []*cobra.Command {
	backup := &cobra.Command{
		Use:   "backup",
		Short: "Make, check and query backups",
		Long: `Make, check and query backups. Listing, verifying and querying need no cluster.

A URL is s3://BUCKET/PATH, with ?endpoint=http[s]://HOST:PORT for servers other than Amazon's.
Repeating endpoint stripes it over several servers. Credentials come from the standard AWS sources.
With encrypt=true it is encrypted, under the key in the file that WAYBILL_BACKUP_KEY_FILE names.
A copy in a directory is listed, verified and queried as file:///PATH.`,
	}
	backup.AddCommand(backupCreateCommand(a), backupListCommand(a), backupWindowsCommand(a), backupVerifyCommand(a))
	backup.AddCommand(archiveCommands(a)...)
	backup.AddCommand(upkeepCommands(a)...)
	return []*cobra.Command{backup, restoreCommand(a), standbyCommand(a)}
}

func backupCreateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create URL",
		Short: "Add the next link to a chain, or start one",
		Long: `Back up every version since the chain's last link, or all history if there is no chain yet.
Without a span, a full backup takes all keys and an incremental keeps the chain's.
A span given to an incremental is added to the chain's. A URL belongs to one cluster.
If the cluster has lost writes that the chain holds, a new chain starts.`,
		Example: `  waybill backup create s3://backups/ledger
  waybill backup create 's3://backups/ledger?endpoint=http://127.0.0.1:9000' --full`,
		Args: cobra.ExactArgs(1),
	}
	keys := addOptionalSpanFlags(cmd)
	full := cmd.Flags().Bool("full", false, "start a new chain, which reaches back to the end of the last one")
	detach := addDetachFlag(cmd)
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
		id, err := db.StartBackup(ctx, args[0], waybill.BackupOptions{Span: keys(), Full: *full})
		if err != nil || *detach {
			return a.printDetached(id, err)
		}
		watch, done := a.jobProgress()
		link, err := db.WaitBackup(ctx, id, watch)
		done()
		if err != nil {
			return err
		}
		if !a.json {
			for _, why := range link.Without {
				a.logf("warning: the backup went on without a node that failed, %s", why)
			}
		}
		return a.print(linkObject(link).With("job", id).With("without", append([]string{}, link.Without...)), "link %d of chain %d: %d bytes, from %s to %s; introduced: %s\nhead: %s%s",
			link.Link, link.Chain, link.Bytes, showTime(link.Start), showTime(link.End), showSpans(link.Introduced),
			link.Head, either(link.Reason == "", "", "\nthis is a new chain, because "+link.Reason))
	})
	return cmd
}

func backupListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list URL",
		Short:   "List a backup's links, oldest first",
		Long:    "List a backup's links, oldest first. A damaged chain is listed up to the damage; if it is the newest, the exit code is 1.",
		Example: "  waybill backup list s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
		RunE: a.archive(func(_ context.Context, archive *waybill.Archive, _ []string) error {
			table := a.table("CHAIN", "LINK", "START", "END", "BYTES", "INTRODUCED")
			for _, l := range archive.Links() {
				if err := table.row(linkObject(l), l.Chain, either(l.First == l.Link, "", fmt.Sprint(l.First, "-"))+fmt.Sprint(l.Link), showTime(l.Start), showTime(l.End), l.Bytes, showSpans(l.Introduced)); err != nil {
					return err
				}
			}
			if err := cmp.Or(table.flush(), archive.CutShort()); err != nil {
				return err
			}
			a.explainListing(archive)
			return nil
		}),
	}
}

func backupWindowsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "windows URL",
		Short:   "List the times that can be restored",
		Long:    "List the periods, both ends included, in which a span, or else the chain's whole scope, can be restored.",
		Example: "  waybill backup windows s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
	}
	keys := addOptionalSpanFlags(cmd)
	cmd.RunE = a.archive(func(_ context.Context, archive *waybill.Archive, _ []string) error {
		windows, err := archive.Windows(keys())
		if err != nil {
			return err
		}
		table := a.table("START", "END")
		for i, w := range windows {
			if i > 0 && !a.json {
				defer a.logf("gap: nothing can be restored between %s and %s", showTime(windows[i-1].End), showTime(w.Start))
			}
			if err := table.row(apijson.Window(uint64(w.Start), uint64(w.End)), showTime(w.Start), showTime(w.End)); err != nil {
				return err
			}
		}
		defer a.explainListing(archive)
		if len(windows) == 0 && len(archive.Links()) > 0 && archive.Damage() == nil {
			defer a.logf("no chain has all of these keys: name a span that `waybill backup list` shows")
		}
		return table.flush()
	})
	return cmd
}

// explainListing says why a list of links or windows is short.
func (a *app) explainListing(archive *waybill.Archive) {
	if damage := archive.Damage(); damage != nil {
		a.logf("warning: %v", damage)
	} else if len(archive.Links()) == 0 {
		a.logf("a cluster has claimed this URL, but has finished no backup there")
	}
}

// addOptionalSpanFlags gives cmd a SPAN that is nil unless the command line names one.
func addOptionalSpanFlags(cmd *cobra.Command) func() *waybill.Span {
	f := addSpanFlags(cmd)
	return func() *waybill.Span {
		if flags := cmd.Flags(); flags.Changed("prefix") || flags.Changed("from") || flags.Changed("to") {
			return new(f.span())
		}
		return nil
	}
}

func addDetachFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("detach", false, "print the job's ID, and do not wait for it")
}

// printDetached prints the job that was started, unless starting it failed.
func (a *app) printDetached(id waybill.JobID, err error) error {
	if err != nil {
		return err
	}
	return a.print(apijson.Object{}.With("job", id), "%s", id)
}

func linkObject(l waybill.Link) apijson.Object {
	return apijson.Object{}.With("chain", l.Chain).With("link", l.Link).Time("start", uint64(l.Start)).Time("end", uint64(l.End)).
		With("bytes", l.Bytes).With("introduced", spanObjects(l.Introduced)).With("scope", spanObjects(l.Scope)).With("manifest", l.Manifest).With("base", l.Base).
		With("first", l.First).With("head", l.Head).With("reason", l.Reason)
}

func spanObjects(spans []waybill.Span) []apijson.Object {
	objects := make([]apijson.Object, len(spans))
	for i, s := range spans {
		objects[i] = apijson.Span(s.From, s.To)
	}
	return objects
}

func showSpans(spans []waybill.Span) string {
	const most = 3
	var parts []string
	for _, s := range spans[:min(len(spans), most)] {
		if len(s.From) == 0 && len(s.To) == 0 {
			return "all keys"
		}
		parts = append(parts, fmt.Sprintf("[%q, %q)", s.From, s.To))
	}
	switch {
	case len(spans) == 0:
		return "nothing"
	case len(spans) > most:
		parts = append(parts, fmt.Sprintf("and %d more", len(spans)-most))
	}
	return strings.Join(parts, " ")
}
