package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/bench/terabyte"
)

func terabyteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "terabyte", Short: "Count what days of the ledger cost a full node's engine, in a scaled model", Args: cobra.NoArgs}
	var o terabyte.Options
	cmd.Flags().Float64Var(&o.TB, "tb", 1, "the store's size at the start")
	cmd.Flags().Int64Var(&o.Scale, "scale", 256, "what all sizes are divided by")
	cache := cmd.Flags().Int64("cache-mib", 8<<10, "the full node's --cache")
	days := cmd.Flags().Int("days", 4, "how many days to run")
	cmd.PersistentPreRun = func(*cobra.Command, []string) {} // It starts no program.
	cmd.RunE = func(*cobra.Command, []string) error {
		o.CacheBytes = *cache << 20
		m, err := terabyte.Load(o)
		if err != nil {
			return err
		}
		for n := range *days {
			d, err := m.Run(cmd.Context())
			get, timeline, readErr := m.ColdReads(30_000)
			if err = cmp.Or(err, readErr); err != nil {
				return err
			}
			fmt.Printf("day %d: %.0f GB, space x%.2f, written x%.1f; collection read %.0f GB and sampled %.0f; file reads for a get %.2f, a timeline %.2f\n",
				n+1, d.StoredGB, d.Space, d.Written, d.CollectionGB, d.SamplesGB, get, timeline)
		}
		return m.Close()
	}
	return cmd
}
