package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

// lastRead is how long after --timeout the cluster has to answer that no version has come.
const lastRead = time.Second

func waitCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait KEY --after T",
		Short: "Print a key's first version after a time, as soon as there is one",
		Long: `Print a key's first version after a time, which may be a deletion, as soon as there is one.
Without --timeout it waits for any time. If that is up first, exit with 3, or a second later with 1 if the cluster does not answer.`,
		Example: `  waybill wait shipment/1 --after 1799109366000000001 --timeout 5m`,
		Args:    cobra.ExactArgs(1),
	}
	after := addTimeFlag(cmd, "after", "wait for a version after this time").withStamp(cmd)
	unproven := cmd.Flags().Bool("unproven", false, "let --after lie before a stop of all nodes, though writes may have been lost there")
	requireOne(cmd, `give --after T: the timestamp of the key's last version, or --after "$(waybill now)" for its next`, "after")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, up := cmd.Context(), time.Now().Add(a.timeout)
		if a.timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, up.Add(lastRead))
			defer cancel()
		}
		return a.connected(ctx, args, after.stamped(func(ctx context.Context, db *waybill.DB, args []string) error {
			options := waybill.WaitOptions{Unproven: *unproven, Relative: after.relative()}
			if a.timeout != 0 {
				options.Timeout = max(time.Until(up), 1)
			}
			row, err := db.Wait(ctx, []byte(args[0]), after.at, options)
			if err != nil {
				return err
			}
			return a.printHistory(func(yield func(waybill.Row, error) bool) { yield(row, nil) })
		}))
	}
	return cmd
}
