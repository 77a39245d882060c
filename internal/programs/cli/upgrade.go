package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

func upgradeCommand(a *app) *cobra.Command {
	group := &cobra.Command{Use: "upgrade", Short: "Finish an upgrade of the nodes"}
	group.AddCommand(&cobra.Command{
		Use:   "finish",
		Short: "Turn on what the nodes' new release adds, and give up the way back",
		Long: `Turn on the protocol version that all nodes have been upgraded to. The cluster does that by itself a day after
the last node's upgrade. Until then the last release can be put back on any or all nodes; afterwards it refuses to start.
Refused while a node, running or not, has an earlier release.`,
		Example: "  waybill upgrade finish",
		Args:    cobra.NoArgs,
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, _ []string) error {
			version, err := db.FinishUpgrade(ctx)
			if err != nil {
				return err
			}
			return a.print(map[string]int{"version": version}, "the cluster has protocol version %d", version)
		})),
	})
	return group
}
