package cli

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/input"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

func importCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "import", Short: "Load files of rows as one transaction"}
	group.AddCommand(importRunCommand(a), &cobra.Command{
		Use: "commit JOB", Short: "Commit a held import or purge", Args: oneJob,
		Example: "  waybill import commit 7546055405369590866",
		RunE: a.job(withJob(func(ctx context.Context, db *waybill.DB, id waybill.JobID) error {
			if _, err := db.CommitImport(ctx, id); err != nil {
				return err
			}
			result, err := db.WaitImport(ctx, id, nil)
			if err != nil {
				return api.Errorf(api.Code_OUTCOME_UNKNOWN, "import %s has committed, but its counts could not be read: %v", id, err)
			}
			return a.printImport(result, waybill.ImportOptions{})
		})),
	}, &cobra.Command{
		Use: "abort JOB", Short: "Abort a running or held import, and wait until its rows are cleared", Args: oneJob,
		Example: "  waybill import abort 7546055405369590866",
		RunE: a.job(withJob(func(ctx context.Context, db *waybill.DB, id waybill.JobID) error {
			if err := db.AbortImport(ctx, id); err != nil {
				return err
			}
			return a.print(apijson.Object{}, "import %s aborted, and its rows cleared", id)
		})),
	})
	return []*cobra.Command{group, purgeCommand(a), exportCommand(a), sinkCommand(a)}
}

func importRunCommand(a *app) *cobra.Command {
	var opts waybill.ImportOptions
	var replaceSpan bool
	var producer string
	var rows uint64
	var keys spanFlags
	var unchangedSince *timeFlag
	cmd := &cobra.Command{
		Use:   "run FILE...",
		Short: "Import CSV, JSON Lines or Parquet files, local or at s3:// URLs",
		Long: `Import Parquet files, or CSV or JSON Lines, plain or in gzip, bzip2 or zstd, local or at s3:// URLs.
The name - is standard input.
A pipe ends alike whether its producer has finished or died, so it needs --rows, --hold or --trust-pipe.
--from-command runs the producer itself, and commits only if that succeeds.

Records have the fields key and value (or key_base64 and value_base64), in any order of keys.
All rows appear at one timestamp, or none does. Reads, writes and other imports go on meanwhile,
and --on-existing goes by the rows that are live when the import commits.
A record whose field deleted is true, or that meets --delete-if, deletes its key.`,
		Example: `  waybill import run rows.csv more.jsonl.gz
  waybill import run events.csv --key 'shipment/{id}/{seq}' --on-existing skip
  waybill import run night.csv --key 'shipment/{id}' --on-existing replace --delete-if op=CANCEL --unchanged-since -1h
  waybill import run rates.csv --replace-span --prefix rate/
  waybill import run s3://drop/night.csv.gz --hold
  waybill import run --from-command 'ssh depot export-rows' --key 'by-depot/{depot:url}/{seq:08d}'`,
		Args: func(cmd *cobra.Command, files []string) error {
			if producer == "" {
				return cobra.MinimumNArgs(1)(cmd, files)
			}
			if len(files) > 0 {
				return usagef("give either files or --from-command, with its whole command in quotes")
			}
			return nil
		},
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("rows") {
				opts.Rows = &rows
			}
			if opts.Delimiter == `\t` || opts.Delimiter == "tab" {
				opts.Delimiter = "\t"
			}
			if replaceSpan != keys.named() {
				return usagef("--replace-span and a span go together: name the span by --prefix, or --from and --to")
			}
			if replaceSpan && cmd.Flags().Changed("on-existing") && opts.OnExisting != waybill.ReplaceExisting {
				return usagef("--replace-span overwrites the rows that exist, so leave out --on-existing")
			}
			if replaceSpan {
				opts.ReplaceSpan = new(keys.span())
			}
			_, err := source.NewFormat(&api.ImportFormat{
				Syntax: opts.Format, KeyTemplate: opts.KeyTemplate, Delimiter: opts.Delimiter, Encoding: opts.Encoding, Quoting: opts.Quoting,
				DeleteIf: opts.DeleteIf, HeaderLine: opts.HeaderLine,
			})
			return cmp.Or(err, keys.check())
		},
		RunE: a.job(func(ctx context.Context, db *waybill.DB, files []string) error {
			if err := unchangedSince.askCluster(ctx, db); err != nil {
				return err
			}
			if opts.UnchangedSince = unchangedSince.at; opts.UnchangedSince != 0 {
				opts.ReadIn = either(unchangedSince.relative(), db.Cluster(), a.cluster)
			}
			if i := slices.Index(files, "-"); i >= 0 {
				files[i] = input.Stdin
			}
			watch, done := a.jobProgress()
			opts.Watch = watch
			var result waybill.ImportResult
			var err error
			if producer != "" {
				result, err = db.ImportCommand(ctx, a.strictShell(ctx, producer), opts)
			} else {
				result, err = db.ImportFiles(ctx, files, opts)
			}
			done()
			if err != nil {
				return jobFailure(err)
			}
			return a.printImport(result, opts)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&opts.KeyTemplate, "key", "", "make keys from a `TEMPLATE` such as 'shipment/{id}', with each record as a JSON object for its value; {id:url} escapes a field, {id:raw} lets it hold the separator, and {seq:08d} pads it")
	flags.StringVar(&producer, "from-command", "", "import the output of the shell command `CMD`, provided that it succeeds")
	flags.Uint64Var(&rows, "rows", 0, "fail unless the input has exactly `N` rows, deletions and duplicates included")
	flags.BoolVar(&opts.TrustPipe, "trust-pipe", false, "commit what a pipe gives, even if its producer has died")
	flags.Var(choice[waybill.OnExisting]{&opts.OnExisting, []string{
		waybill.FailExisting: "fail", waybill.SkipExisting: "skip", waybill.ReplaceExisting: "replace",
	}}, "on-existing", "what to do about a key that has a live row")
	flags.Var(choice[waybill.OnDuplicate]{&opts.OnDuplicate, []string{
		waybill.FailDuplicate: "fail", waybill.KeepFirst: "first", waybill.KeepLast: "last",
	}}, "on-duplicate", "what to do about a key that the files hold more than once")
	flags.StringVar(&opts.DeleteIf, "delete-if", "", "a record that meets `COLUMN=VALUE` deletes its key")
	unchangedSince = addTimeFlag(cmd, "unchanged-since", "fail if one of the keys is written after this time").asCutoff()
	flags.BoolVar(&opts.Unproven, "unproven", false, "take --unchanged-since though it lies before a stop of all nodes, or may be another cluster's")
	flags.BoolVar(&replaceSpan, "replace-span", false, "delete all other rows of the span that --prefix, or --from and --to, name")
	flags.StringVar(&keys.prefix, "prefix", "", "replace the keys that start with `P`")
	flags.StringVar(&keys.from, "from", "", "replace the keys from `K` on")
	flags.StringVar(&keys.to, "to", "", "replace the keys before `K`")
	flags.BoolVar(&opts.Hold, "hold", false, "ingest the rows but leave the import undecided, for a day at most")
	flags.BoolVar(&opts.DryRun, "dry-run", false, "check the files and count their rows, and change nothing")
	flags.BoolVar(&opts.Detach, "detach", false, "print the job's ID and return once the cluster has all the input")
	flags.StringVar(&opts.Format, "format", "", "`csv|jsonl|parquet` (default by each file's name, or else its start)")
	flags.StringVar(&opts.Delimiter, "delimiter", "", "the `CHARACTER` between CSV fields (default the header's: comma, semicolon, tab or bar)")
	flags.StringVar(&opts.Quoting, "quoting", "", "`on|off`: whether quotes enclose CSV fields or are plain text (default on, refusing what looks like stray quotes)")
	flags.Uint32Var(&opts.HeaderLine, "header-line", 0, "the header of CSV files is their line `N` (default the only line that can be)")
	flags.BoolVar(&opts.KeepMarks, "keep-marks", false, "store CSV cells such as '007 as they are (default: refuse them, as marks of --csv)")
	flags.StringVar(&opts.Encoding, "encoding", "", "the files' encoding, by a `NAME` such as windows-1252 (default UTF-8, or UTF-16 by its byte-order mark)")
	return cmd
}

// strictShell returns a command that fails if any step of a script does. It has no standard input, which could be a pipe
// of unknown end. A shell that lacks pipefail fails at once, so only a script that may have a pipeline asks for it.
func (a *app) strictShell(ctx context.Context, script string) *exec.Cmd {
	shell, args := "bash", []string{"-e", "-c", script}
	if _, err := exec.LookPath(shell); err != nil {
		shell = "sh"
	}
	if strings.Contains(script, "|") {
		args = append([]string{"-o", "pipefail"}, args...)
	}
	cmd := exec.CommandContext(ctx, shell, args...)
	cmd.Stderr = a.stderr
	return cmd
}

func (a *app) printImport(r waybill.ImportResult, opts waybill.ImportOptions) error {
	object := apijson.Object{}.With("job", r.Job)
	if opts.Detach {
		return a.print(object, "%s", r.Job)
	}
	object = object.With("rows", r.Rows).With("skipped", r.Skipped).With("duplicates", r.Duplicates).With("deleted", r.Deleted)
	rows := describeCounts(r)
	switch {
	case r.Timestamp != 0:
		return a.print(object.With("timestamp", r.Timestamp), "import %s committed %s at %s", r.Job, rows, showTime(r.Timestamp))
	case opts.DryRun:
		return a.print(object, "dry run: would import %s", rows)
	default:
		return a.print(object, "import %[1]s holds %[2]s, hidden until you run one of:\n"+
			"  waybill import commit %[1]s\n  waybill import abort %[1]s", r.Job, rows)
	}
}

// describeCounts words a result so that it fits a purge too.
func describeCounts(r waybill.ImportResult) string {
	text := fmt.Sprintf("%d rows", r.Rows)
	if r.Deleted > 0 {
		text = either(r.Rows > 0, text+" and ", "") + fmt.Sprintf("%d deletions", r.Deleted)
	}
	if r.Skipped > 0 {
		text += fmt.Sprintf(" (keeping %d live rows as they are)", r.Skipped)
	}
	if r.Duplicates > 0 {
		text += fmt.Sprintf(" (leaving out %d duplicates)", r.Duplicates)
	}
	return text
}

// choice is a flag that takes one of some names, and sets that name's index.
type choice[T ~int] struct {
	value *T
	names []string
}

func (c choice[T]) Set(text string) error {
	i := slices.Index(c.names, text)
	if i < 0 {
		return fmt.Errorf("want one of %s", strings.Join(c.names, ", "))
	}
	*c.value = T(i)
	return nil
}

func (c choice[T]) String() string { return c.names[*c.value] }
func (c choice[T]) Type() string   { return strings.Join(c.names, "|") }
