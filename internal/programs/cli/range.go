package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func rangeCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "range", Short: "Show, check, split, merge and move ranges"}
	group.AddCommand(rangeListCommand(a), rangeCheckCommand(a), rangeSplitCommand(a), rangeMergeCommand(a), transferLeaseCommand(a))
	return []*cobra.Command{group}
}

func rangeListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the ranges of users' keys, with their leaseholders and replicas",
		Example: "  waybill range list --prefix shipment/\n  waybill range list --unavailable",
		Args:    cobra.NoArgs,
	}
	keys := addSpanFlags(cmd)
	unavailable := cmd.Flags().Bool("unavailable", false, "only ranges that no node serves, with the cluster's own unless keys are named; their leaseholder is 0")
	cmd.RunE = a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
		list := db.Ranges
		if *unavailable {
			list = db.UnavailableRanges
		}
		t := a.table("ID", "FROM", "TO", "LEASEHOLDER", "REPLICAS", "PROBLEM")
		for r, err := range list(ctx, keys.span()) {
			if err == nil {
				object, from, to := apijson.Object{}.With("id", r.ID), "(system)", r.System
				if r.System != "" {
					object = object.With("system", r.System)
				} else {
					object = object.Bytes("from", r.Span.From).Bytes("to", r.Span.To)
					from, to = strconv.Quote(string(r.Span.From)), strconv.Quote(string(r.Span.To))
				}
				object = object.With("leaseholder", r.Leaseholder).With("replicas", r.Replicas)
				if r.Problem != "" {
					object = object.With("problem", r.Problem)
				}
				err = t.row(object, r.ID, from, to, r.Leaseholder, r.Replicas, r.Problem)
			}
			if err != nil {
				_ = t.flush() // The ranges before the failure are still worth showing.
				return err
			}
		}
		return t.flush()
	})
	return cmd
}

func rangeSplitCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "split K...",
		Short:   "Start a range at each key",
		Example: "  waybill range split shipment/3 shipment/6",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			keys := make([][]byte, len(args))
			for i, arg := range args {
				keys[i] = []byte(arg)
			}
			// All keys are checked before the first split.
			if err := db.Split(ctx, keys...); err != nil && len(keys) > 1 && !api.HasCode(err, api.Code_INVALID) {
				return api.Errorf(api.Code_OUTCOME_UNKNOWN, "some of the splits may stand, and the command can be repeated: %v", err)
			} else if err != nil {
				return err
			}
			return a.print(struct{}{}, "a range starts at each key")
		})),
	}
}

func rangeMergeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "merge K",
		Short:   "Join the range that holds a key with the next one",
		Long:    "Join the range that holds a key with the next one or, if it is the last, with the one before.",
		Example: "  waybill range merge shipment/3",
		Args:    cobra.ExactArgs(1),
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			if err := db.Merge(ctx, []byte(args[0])); err != nil {
				return err
			}
			return a.print(struct{}{}, "merged the range of %q", args[0])
		})),
	}
}

func transferLeaseCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "transfer-lease K --to NODE",
		Short:   "Have another node serve the range that holds a key",
		Long:    "Have another node serve the range that holds a key. If it has no replica of the range, one is moved there first.",
		Example: "  waybill range transfer-lease shipment/3 --to 2",
		Args:    cobra.ExactArgs(1),
	}
	to := cmd.Flags().Int("to", 0, "the `NODE`'s number, as in 'waybill node list'")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	cmd.RunE = a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
		if err := db.TransferLease(ctx, []byte(args[0]), *to); err != nil {
			return err
		}
		return a.print(struct{}{}, "node %d serves the range of %q", *to, args[0])
	}))
	return cmd
}
