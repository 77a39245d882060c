package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

func waitCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait KEY",
		Short: "Print a key's first version after a time, as soon as there is one",
		Long: `Print a key's first version after a time, which may be a deletion, as soon as there is one.
Without --timeout it waits for any time. If that is up first, exit with 1.`,
		Example: `  waybill wait shipment/1 --after 1799109366000000001 --timeout 5m`,
		Args:    cobra.ExactArgs(1),
	}
	after := addTimeFlag(cmd, "after", "wait for a version after this time").withStamp(cmd)
	unproven := cmd.Flags().Bool("unproven", false, "let --after lie before a stop of all nodes, though writes may have been lost there")
	cmd.MarkFlagsOneRequired("after")
	cmd.RunE = a.job(after.stamped(func(ctx context.Context, db *waybill.DB, args []string) error {
		row, err := db.Wait(ctx, []byte(args[0]), after.at, waybill.WaitOptions{Unproven: *unproven, Relative: after.relative()})
		if errors.Is(err, context.DeadlineExceeded) {
			return api.Errorf(api.Code_UNAVAILABLE, "no version of the key came before --timeout was up: %v", err)
		} else if err != nil {
			return err
		}
		return a.printHistory(func(yield func(waybill.Row, error) bool) { yield(row, nil) })
	}))
	return cmd
}
