package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

func revertCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert --to T",
		Short: "Undo the changes to a span since a time, by writing new versions",
		Long: `Give every key of the span that has changed since T the state that it had then.
History stays, so a revert can itself be reverted.

The last --to is the time. To end the span at a key, give that key in an earlier --to.
Up to 4 MiB or 20,000 rows of changes are one transaction. If a larger revert stops part-way,
the exit code is 4, and running it again finishes it.`,
		Example: `  waybill revert --prefix shipment/ --to -10m --dry-run
  waybill revert --from a --to m --to 2027-01-05T09:30:00Z`,
	}
	var (
		keys spanFlags
		to   timeFlag
	)
	keys.addStart(cmd)
	tos := cmd.Flags().StringArray("to", nil, "the time `T` to go back to; if given twice, the first is the span's end")
	dryRun := cmd.Flags().Bool("dry-run", false, "count the changes, and write nothing")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch len(*tos) {
		case 1:
		case 2:
			keys.to = (*tos)[0]
		default:
			return errors.New("give the time to go back to as --to T")
		}
		return errors.Join(cobra.NoArgs(cmd, args), keys.check(), to.Set((*tos)[len(*tos)-1]))
	}
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, _ []string) error {
		revert, did := db.Revert, "reverted"
		if *dryRun {
			revert, did = db.PreviewRevert, "would revert"
		}
		done, err := revert(ctx, keys.span(), to.at)
		if err != nil {
			return err
		}
		return afterChange(a.print(done, "%s to %s: %d puts, %d deletes", did, showTime(to.at), done.Puts, done.Deletes))
	})
	return cmd
}
