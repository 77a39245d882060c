package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// addColdFlags gives a benchmark's nodes the disk reads of a store that is far larger than memory.
func addColdFlags(cmd *cobra.Command, nodes *dev.Config) {
	flags := cmd.Flags()
	flags.BoolVar(&nodes.Cold, "cold", false, "keep the tables of --nodes out of the page cache during the traffic; Linux only")
	flags.DurationVar(&nodes.DiskDelay, "disk-delay", 0, "with --cold, make each read of a node's disk take this much `time` more")
	flags.IntVar(&nodes.DiskReads, "disk-reads", 0, "with --cold, cap each node's disk at this many reads a second")
}

func checkColdFlags(nodes dev.Config) error {
	switch {
	case nodes.DiskDelay < 0 || nodes.DiskReads < 0:
		return usagef("--disk-delay and --disk-reads cannot be negative")
	case !nodes.Cold && (nodes.DiskDelay != 0 || nodes.DiskReads != 0):
		return usagef("--disk-delay and --disk-reads need --cold, or no read would reach the disk")
	case nodes.Cold && nodes.Nodes == 0:
		return usagef("--cold needs --nodes")
	case nodes.Cold && runtime.GOOS != "linux":
		return usagef("--cold works only on Linux")
	}
	return nil
}
