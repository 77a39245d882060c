package cli

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// devGrace is how long the processes of a dev cluster get to stop by themselves.
const devGrace = 5 * time.Second

func devCommands(a *app) []*cobra.Command {
	var config dev.Config
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster and a blob server on this machine",
		Long: `Run a cluster and a blob server on this machine, as separate processes on loopback.

Once the cluster serves, DIR/cluster.json gives its endpoints, a backup URL, and each process's ID
and command. A process that is killed stays down until its command is run again. An interrupt stops
the processes and keeps the data, and the same command then reopens it.
With --certs-dir, as made by 'waybill cert create', every process uses TLS.`,
		Example: "  waybill dev --nodes 3 --dir ./cluster --port 7400",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runDev(cmd.Context(), a, config) },
	}
	cmd.Flags().IntVar(&config.Nodes, "nodes", 3, "how many nodes to start")
	cmd.Flags().StringVar(&config.Dir, "dir", "waybill-dev", "the `directory` for the stores, blobs and logs")
	cmd.Flags().IntVar(&config.Port, "port", 7400, "the first node's port; up to 30 nodes stay within the next hundred")
	addNodeTuningFlags(cmd, &config)
	return []*cobra.Command{cmd}
}

func addNodeTuningFlags(cmd *cobra.Command, config *dev.Config) {
	cmd.Flags().StringVar(&config.CPUs, "node-cpus", "", "pin the nodes to a `list` of cores such as 0-11, with taskset")
	cmd.Flags().StringVar(&config.Cache, "node-cache", "", "each node's cache, as a `size` such as 1GiB")
}

func runDev(ctx context.Context, a *app, config dev.Config) (err error) {
	if err := config.Validate(); err != nil {
		return usagef("%v", err)
	}
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	config.CertsDir = a.certsDir
	starting, cancel := a.bounded(ctx)
	defer cancel()
	cluster, err := dev.Start(starting, config)
	if err != nil {
		return err
	}
	defer cluster.Shutdown(devGrace)
	err = a.print(cluster.Describe(), "%d nodes are serving from %s. Stop them with Ctrl-C. The console is at %s.\n\n  export WAYBILL_ENDPOINTS=%s\n  waybill backup create '%s'\n",
		len(cluster.Nodes), config.Dir, cluster.ConsoleURL(), strings.Join(cluster.Endpoints(), ","), cluster.BackupURL())
	if err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
