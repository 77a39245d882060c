package cli

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func indexCommand(a *app) *cobra.Command {
	group := &cobra.Command{Use: "index", Short: "Find rows by fields of their JSON values"}
	group.AddCommand(indexCreateCommand(a), indexDropCommand(a), &cobra.Command{
		Use: "list", Short: "List the indexes", Args: cobra.NoArgs, Example: "  waybill index list",
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			indexes, err := db.Indexes(ctx)
			if err != nil {
				return err
			}
			return a.printIndexes(indexes)
		}),
	}, &cobra.Command{
		Use: "check NAME", Short: "Hold an index against all its rows", Args: cobra.ExactArgs(1), Example: "  waybill index check by-depot",
		RunE: a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
			found, err := db.CheckIndex(ctx, args[0])
			if err != nil {
				return err
			}
			object := apijson.Object{}.With("rows", found.Rows).With("missing", found.Missing).With("stale", found.Stale)
			if err := a.print(object, "%d rows, of which %d are missing from the index; %d stale entries", found.Rows, found.Missing, found.Stale); err != nil || found.Missing == 0 {
				return err
			}
			return api.Errorf(api.Code_DAMAGED, "lookups miss %d rows: drop the index %q, and create it again", found.Missing, args[0])
		}),
	})
	return group
}

func indexCreateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME --prefix P --on FIELD,...", Short: "Make an index, and fill it beside traffic", Args: cobra.ExactArgs(1),
		Long: `Make an index on fields of the JSON values under a prefix, and wait until it has the rows that are there.
A row is in the index if each of the fields is a string, a number or a boolean. Read it with 'waybill scan --index'.`,
		Example: "  waybill index create by-depot --prefix shipment/ --on depot,route.eta",
	}
	prefix := cmd.Flags().String("prefix", "", "index the keys that begin with `P`")
	all := cmd.Flags().Bool("all-keys", false, "index all keys, in place of a --prefix")
	fields := cmd.Flags().StringSlice("on", nil, "the `FIELD`s, with dots for nesting")
	_ = cmd.MarkFlagRequired("on")
	cmd.MarkFlagsMutuallyExclusive("prefix", "all-keys")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *prefix == "" && !*all {
			return usagef("name the rows to index with --prefix, or give --all-keys")
		}
		return nil
	}
	a.runIndexJob(cmd, func(ctx context.Context, db *waybill.DB, name string, opts waybill.IndexOptions) (waybill.IndexResult, error) {
		return db.CreateIndex(ctx, waybill.Index{Name: name, Prefix: []byte(*prefix), Fields: *fields}, opts)
	}, func(name string, r waybill.IndexResult) error {
		return a.print(apijson.Object{}.With("job", r.Job).With("rows", r.Rows), "the index %s is whole, with %d rows", name, r.Rows)
	})
	return cmd
}

func indexDropCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "drop NAME", Short: "Remove an index, and no row", Args: cobra.ExactArgs(1), Example: "  waybill index drop by-depot"}
	a.runIndexJob(cmd, func(ctx context.Context, db *waybill.DB, name string, opts waybill.IndexOptions) (waybill.IndexResult, error) {
		return db.DropIndex(ctx, name, opts)
	}, func(name string, r waybill.IndexResult) error {
		return a.print(apijson.Object{}.With("job", r.Job), "the index %s is dropped", name)
	})
	return cmd
}

type indexJob func(context.Context, *waybill.DB, string, waybill.IndexOptions) (waybill.IndexResult, error)

func (a *app) runIndexJob(cmd *cobra.Command, run indexJob, report func(name string, r waybill.IndexResult) error) {
	detach := cmd.Flags().Bool("detach", false, "print the job's ID and return")
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
		watch, done := a.jobProgress()
		result, err := run(ctx, db, args[0], waybill.IndexOptions{Detach: *detach, Watch: watch})
		done()
		switch {
		case err != nil:
			return jobFailure(err)
		case *detach:
			return a.print(apijson.Object{}.With("job", result.Job), "%s", result.Job)
		}
		return report(args[0], result)
	})
}

func (a *app) printIndexes(indexes []waybill.Index) error {
	t := a.table("NAME", "PREFIX", "FIELDS", "STATE")
	for _, x := range indexes {
		object := apijson.Object{}.With("name", x.Name).Bytes("prefix", x.Prefix).With("fields", x.Fields).With("job", x.Job)
		state := "being filled by job " + x.Job.String()
		if x.WholeFrom != 0 {
			object, state = object.With("state", "whole").With("whole_from", x.WholeFrom), "whole from "+showTime(x.WholeFrom)
		} else {
			object = object.With("state", "filling")
		}
		if err := t.row(object, x.Name, showBytes(x.Prefix), strings.Join(x.Fields, ","), state); err != nil {
			return err
		}
	}
	return t.flush()
}

// lookupFlags make a scan read an index in place of a span.
type lookupFlags struct {
	cmd                   *cobra.Command
	index, atLeast, below string
	equals                []string
}

func addLookupFlags(cmd *cobra.Command) *lookupFlags {
	f := &lookupFlags{cmd: cmd}
	cmd.Flags().StringVar(&f.index, "index", "", "find the rows by the index `NAME`, in its order")
	cmd.Flags().StringArrayVar(&f.equals, "equals", nil, "the index's first field is `V`: JSON, or else a string; repeat it for the next fields")
	cmd.Flags().StringVar(&f.atLeast, "at-least", "", "the field after those is at least `V`")
	cmd.Flags().StringVar(&f.below, "below", "", "the field after those is below `V`")
	for _, other := range []string{"prefix", "from", "to", "with-cursor"} {
		cmd.MarkFlagsMutuallyExclusive("index", other)
	}
	cmd.Args = cobra.MatchAll(cmd.Args, func(*cobra.Command, []string) error {
		if !f.given("index") && (f.given("equals") || f.given("at-least") || f.given("below")) {
			return usagef("--equals, --at-least and --below need an --index")
		}
		return nil
	})
	return f
}

func (f *lookupFlags) given(flag string) bool { return f.cmd.Flags().Changed(flag) }

func (f *lookupFlags) query() waybill.Query {
	value := func(text string) any {
		if json.Valid([]byte(text)) {
			return json.RawMessage(text)
		}
		return text
	}
	var equals []any
	for _, text := range f.equals {
		equals = append(equals, value(text))
	}
	q := waybill.Where(f.index, equals...)
	if f.given("at-least") {
		q = q.AtLeast(value(f.atLeast))
	}
	if f.given("below") {
		q = q.Below(value(f.below))
	}
	return q
}
