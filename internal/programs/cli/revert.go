package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func revertCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert --to T",
		Short: "Undo the changes to a span since a time, by writing new versions",
		Long: `Give every key of the span that has changed since T the state that it had then.
History stays, so a revert can itself be reverted.

The last --to is the time. To end the span at a key, give that key in an earlier --to.
Up to 4 MiB or 20,000 rows of changes are one transaction. A larger revert is a job, during which
the span refuses writes. Either applies in full or not at all. If that is unknown, the exit code is 4,
and the error names the timestamp with which to run it again.

A time from before a stop of all nodes, or a recovery of the keys, needs --unproven, since the
cluster cannot show that it still has all writes up to then.`,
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
	unproven := cmd.Flags().Bool("unproven", false, "take the time though it lies before a stop of all nodes, or a recovery")
	to.withStamp(cmd)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch len(*tos) {
		case 1:
		case 2:
			if keys.to = (*tos)[0]; keys.from == "" && looksLikeTime(keys.to) {
				return fmt.Errorf("two times are given; if %q is the key at which the span ends, give --from too", keys.to)
			}
		default:
			return errors.New("give the time to go back to as --to T")
		}
		return errors.Join(cobra.NoArgs(cmd, args), keys.check(), to.Set((*tos)[len(*tos)-1]))
	}
	cmd.RunE = a.job(to.byClusterClock(to.stamped(func(ctx context.Context, db *waybill.DB, _ []string) error {
		revert, did := db.Revert, "reverted"
		if *dryRun {
			revert, did = db.PreviewRevert, "would revert"
		}
		var options []waybill.RevertOption
		if *unproven {
			options = append(options, waybill.RevertUnproven)
		}
		done, err := revert(ctx, keys.span(), to.at, options...)
		if err != nil {
			return err
		}
		return a.print(done, "%s to %s: %d puts, %d deletes", did, showTime(to.at), done.Puts, done.Deletes)
	})))
	return cmd
}

// looksLikeTime tells a time from a key, which may well be a number.
func looksLikeTime(text string) bool {
	const decade = 10 * 365 * 24 * time.Hour
	now := time.Now()
	at, err := apijson.ParseTime(text, now)
	return err == nil && at > apijson.FromTime(now.Add(-decade)) && at < apijson.FromTime(now.Add(decade))
}
