package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func replicasCommand(a *app) *cobra.Command {
	group := &cobra.Command{Use: "replicas", Short: "Show and change how many replicas keys have"}
	group.AddCommand(replicasListCommand(a), replicasSetCommand(a))
	return group
}

func spanReplicas(s waybill.SpanReplicas) apijson.Object {
	return apijson.Object{}.Bytes("from", s.Span.From).Bytes("to", s.Span.To).With("replicas", s.Replicas)
}

func replicasListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List how many replicas all keys are to have",
		Example: "  waybill replicas list",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			spans, err := db.Replicas(ctx)
			if err != nil {
				return err
			}
			t := a.table("FROM", "TO", "REPLICAS")
			for _, s := range spans {
				if err := t.row(spanReplicas(s), strconv.Quote(string(s.Span.From)), strconv.Quote(string(s.Span.To)), s.Replicas); err != nil {
					return err
				}
			}
			return t.flush()
		}),
	}
}

func replicasSetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set 3|5",
		Short: "Give some keys, or all, three replicas or five",
		Long: "Give some keys, or all, three replicas or five. Five survive the loss of any two nodes.\n" +
			"The replicas are copied or removed in the background. 'waybill status' is healthy once none is lacking.",
		Example:   "  waybill replicas set --prefix account/ 5\n  waybill replicas set 3",
		ValidArgs: []string{"3", "5"},
		Args:      cobra.ExactArgs(1),
	}
	keys := addSpanFlags(cmd)
	cmd.RunE = a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
		replicas, err := strconv.Atoi(args[0])
		if err != nil || replicas != 3 && replicas != 5 {
			return usagef("keys can have 3 or 5 replicas, not %q", args[0])
		}
		if err := db.SetReplicas(ctx, keys.span(), replicas); err != nil {
			return err
		}
		return a.print(spanReplicas(waybill.SpanReplicas{Span: keys.span(), Replicas: replicas}), "the keys are to have %d replicas", replicas)
	}))
	return cmd
}
