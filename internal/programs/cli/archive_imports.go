package cli

import (
	"cmp"
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func archiveImportsCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "imports URL",
		Short: "List the imports and restores that a backup knows, with their outcomes",
		Long: `List each import and restore that had begun to stage rows when the newest link was made, as committed,
aborted or undecided. Rows are those that it wrote or, unless it committed, had staged and never showed.`,
		Example: "  waybill backup imports s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
		RunE: a.archive(func(_ context.Context, archive *waybill.Archive, _ []string) error {
			imports, missing := archive.Imports()
			if missing != nil && len(imports) == 0 {
				return missing
			}
			t := a.table("JOB", "STATE", "TIMESTAMP", "ROWS", "KIND")
			for _, imp := range imports {
				object, decided, rows := apijson.Object{}.With("job", imp.Job).With("state", imp.State), "-", "-"
				if imp.Timestamp != 0 {
					object, decided = object.Time("timestamp", uint64(imp.Timestamp)), showTime(imp.Timestamp)
				}
				if imp.Rows != nil {
					object, rows = object.With("rows", *imp.Rows), strconv.FormatUint(*imp.Rows, 10)
				}
				kind := either(imp.Restore, "restore", "import")
				if err := t.row(object.With("kind", kind), imp.Job, imp.State, decided, rows, kind); err != nil {
					return err
				}
			}
			return cmp.Or(t.flush(), missing)
		}),
	}
}
