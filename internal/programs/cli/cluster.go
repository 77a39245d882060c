package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func clusterCommands(a *app) []*cobra.Command {
	node := &cobra.Command{Use: "node", Short: "Show, drain and remove nodes"}
	node.AddCommand(nodeListCommand(a), drainCommand(a), undrainCommand(a), decommissionCommand(a), abandonCommand(a))
	return []*cobra.Command{initCommand(a), statusCommand(a), node, settingsCommand(a), replicasCommand(a), upgradeCommand(a)}
}

func initCommand(a *app) *cobra.Command {
	var assumeNew, ifNeeded bool
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster on nodes that have just been started",
		Long: `Found a cluster on the first endpoint that answers. The nodes that list it in --join then join.
Returns once every range has three replicas, or one for each node in that node's join list.
It first waits for every node of that list, since one that is off may hold a cluster whose other disks were lost.
Refused if any of them or of the endpoints has a cluster, or is still counted as a member by one.
A node with no join list needs --assume-new, unless its address is on loopback and no store beside its own knows that address.`,
		Example: "  waybill init --endpoints 127.0.0.1:7400",
		Args:    cobra.NoArgs,
		RunE: a.local(func(ctx context.Context, _ []string) error {
			endpoints, err := a.endpoints()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, a.requestTimeout())
			defer cancel()
			options, err := a.clientOptions()
			if err != nil {
				return err
			}
			if assumeNew {
				options = append(options, waybill.AssumeNew())
			}
			cluster, err := waybill.Init(ctx, endpoints, options...)
			if ifNeeded && api.HasCode(err, api.Code_REFUSED) {
				// Other refusals, such as of nodes that belong to two clusters, stand.
				if db, notOpened := a.open(ctx); notOpened == nil {
					defer db.Close()
					return a.print(map[string]string{"cluster": db.Cluster()}, "cluster %s is initialised already", db.Cluster())
				}
			}
			if err != nil {
				return unknownIfUnanswered(err)
			}
			return a.print(map[string]string{"cluster": cluster}, "initialised cluster %s", cluster)
		}),
	}
	cmd.Flags().BoolVar(&ifNeeded, "if-needed", false, "exit 0 if the nodes have a cluster already")
	cmd.Flags().BoolVar(&assumeNew, "assume-new", false, "do not wait for nodes that are off, because none has ever had a cluster")
	return cmd
}

func statusCommand(a *app) *cobra.Command {
	var mayStop bool
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Check every node and range, and exit 1 if anything is wrong",
		Example: "  waybill status\n  until waybill status --may-stop; do sleep 1; done",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			status, err := db.Status(ctx)
			if err != nil {
				return err
			}
			if err := a.print(status, "%s", showStatus(status)); err != nil || status.Healthy || mayStop && status.NodeMayStop {
				return err
			}
			return api.Errorf(api.Code_UNAVAILABLE, "the cluster is not healthy")
		}),
	}
	cmd.Flags().BoolVar(&mayStop, "may-stop", false, "exit 0 if any one node may stop, even beside problems such as failing backups")
	return cmd
}

func showStatus(s waybill.Status) string {
	verdict, live, skewed, fullest := "healthy", 0, 0, uint64(0)
	if !s.Healthy {
		verdict = "not healthy"
	}
	for _, n := range s.Nodes {
		if fullest = max(fullest, diskPercent(n)); n.Live {
			live++
		}
		if n.Live && n.ClockBad {
			skewed++
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Cluster %s is %s.\n", s.Cluster, verdict)
	fmt.Fprintf(&b, "  nodes:   %d of %d live\n", live, len(s.Nodes))
	fmt.Fprintf(&b, "  ranges:  %d, with %d unavailable and %d short of replicas\n", s.Ranges, s.UnavailableRanges, s.UnderReplicatedRanges)
	fmt.Fprintf(&b, "  clocks:  %d of %d within %v of the others\n", live-skewed, live, hlc.MaxOffset)
	fmt.Fprintf(&b, "  disks:   the fullest is at %d%%", fullest)
	for _, problem := range s.Problems {
		b.WriteString("\nProblem: " + problem)
	}
	for _, note := range s.Notes {
		b.WriteString("\nNote: " + note)
	}
	return b.String()
}

func diskPercent(n waybill.Node) uint64 { return 100 * n.DiskUsedBytes / max(n.DiskTotalBytes, 1) }

func nodeState(n waybill.Node) string {
	switch {
	case !n.Live:
		return "away"
	case n.Decommissioning:
		return "decommissioning"
	case n.Draining:
		return "draining"
	case n.Slow:
		return "slow"
	}
	return "live"
}

func nodeListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the nodes, with their replicas and leases",
		Example: "  waybill node list --json",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			nodes, err := db.Nodes(ctx)
			if err != nil {
				return err
			}
			t := a.table("ID", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEASES", "DATA", "REQUESTS/S", "DISK", "CPU", "VERSION")
			for _, n := range nodes {
				disk, cpu := fmt.Sprintf("%d%%", diskPercent(n)), fmt.Sprintf("%.1fs", n.CPUSeconds)
				if err := t.row(n, n.ID, n.Address, n.Zone, nodeState(n), n.Replicas, n.Leases, humanize.IBytes(n.Bytes), n.RequestsPerS, disk, cpu, n.Version); err != nil {
					return err
				}
			}
			return t.flush()
		}),
	}
}
