package cli

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

func parseNode(arg string) (int, error) {
	node, err := strconv.Atoi(arg)
	if err != nil || node < 1 {
		return 0, usagef("%q is not a node's number, as in 'waybill node list'", arg)
	}
	return node, nil
}

// onNode makes a command's function out of one that takes a node's number.
func onNode(a *app, done string, order func(*waybill.DB, context.Context, int) error) clusterFunc {
	return changing(func(ctx context.Context, db *waybill.DB, args []string) error {
		node, err := parseNode(args[0])
		if err != nil {
			return err
		}
		if err := order(db, ctx, node); err != nil {
			return err
		}
		return a.print(struct{}{}, "node %d %s", node, done)
	})
}

func drainCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "drain N",
		Short: "Move every lease off a node, and keep them off",
		Long: `Move every lease off a node. It keeps its replicas, and takes no leases or new replicas
until 'waybill node undrain', even after a restart.`,
		Example: "  waybill node drain 2",
		Args:    cobra.ExactArgs(1),
		RunE:    a.request(onNode(a, "is drained", (*waybill.DB).Drain)),
	}
}

func undrainCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "undrain N",
		Short:   "End a drain, or a decommission that has not finished",
		Example: "  waybill node undrain 2",
		Args:    cobra.ExactArgs(1),
		RunE:    a.request(onNode(a, "takes leases and replicas again", (*waybill.DB).Undrain)),
	}
}

func abandonCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "abandon N",
		Short: "Go on without an absent node that ranges wait for after a restart",
		Long: `Go on without an absent node that ranges wait for after a restart. 'waybill status' names it.

Only that node can confirm that the other nodes' disks are up to date. If one was started from an old copy,
the writes that it lacks are lost. Should the absent node return, it sets its data aside and fills up afresh.`,
		Example: "  waybill node abandon 3",
		Args:    cobra.ExactArgs(1),
		RunE:    a.request(onNode(a, "is no longer waited for", (*waybill.DB).Abandon)),
	}
}

func decommissionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "decommission N...",
		Short: "Move every replica off some nodes, live or dead, and remove them for good",
		Long: `Move every replica off some nodes, live or dead, and remove them from the cluster for good. Their processes exit.
Name all that are to go, so that no replica moves from one of them to another. If one cannot go, none is touched.
If the command is interrupted the replicas go on moving: run it again to finish, or 'waybill node undrain' to stop.`,
		Example: "  waybill node decommission 4\n  waybill node decommission 7 8 9",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.job(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			var nodes []int
			for _, arg := range args {
				node, err := parseNode(arg)
				if err != nil {
					return err
				}
				nodes = append(nodes, node)
			}
			told := time.Now()
			err := db.DecommissionAll(ctx, nodes, func(node int, remaining string) {
				if time.Since(told) >= 3*time.Second {
					told = time.Now()
					a.logf("node %d: %s", node, remaining)
				}
			})
			switch {
			case err != nil:
				return err
			case len(nodes) == 1:
				return a.print(struct{}{}, "node %d is decommissioned", nodes[0])
			}
			return a.print(struct{}{}, "nodes %s are decommissioned", strings.Join(args, ", "))
		})),
	}
}
