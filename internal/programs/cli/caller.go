package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

func callerCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "caller", Short: "Give callers a priority or a rate, by name"}
	group.AddCommand(callerSetCommand(a), callerListCommand(a), callerRemoveCommand(a))
	return []*cobra.Command{group}
}

func callerSetCommand(a *app) *cobra.Command {
	var rule waybill.CallerRule
	cmd := &cobra.Command{
		Use:   "set NAME [--priority low|normal|high] [--rate N]",
		Short: "Give a name a priority or a rate, in place of any earlier rule",
		Long: `Give a name a priority or a rate, in place of any earlier rule. NAME is that in a certificate or, without TLS, a host, as "waybill top" shows it.

Once any name has a rule, names share a loaded node by priority. A transaction that has begun is never held back.`,
		Example: "  waybill caller set reports --priority low\n  waybill caller set partner --rate 500",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if !slices.Contains([]waybill.Priority{waybill.PriorityLow, waybill.PriorityNormal, waybill.PriorityHigh}, rule.Priority) {
				return usagef("--priority is low, normal or high, and not %q", rule.Priority)
			}
			return nil
		},
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			rule.Name = args[0]
			if err := db.SetCaller(ctx, rule); err != nil {
				return err
			}
			return a.print(rule, "%s has %s priority, and its rate is %s", showBytes([]byte(rule.Name)), rule.Priority, showCallerRate(rule))
		})),
	}
	cmd.Flags().StringVar((*string)(&rule.Priority), "priority", string(waybill.PriorityNormal), "its priority `P` on a loaded node: low, normal or high")
	cmd.Flags().Uint32Var(&rule.Rate, "rate", 0, "at most `N` row operations a second on each node; 0 is unlimited")
	return cmd
}

func showCallerRate(rule waybill.CallerRule) string {
	if rule.Rate == 0 {
		return "unlimited"
	}
	return fmt.Sprintf("%d/s", rule.Rate)
}

func callerListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the names that have a rule",
		Example: "  waybill caller list",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			rules, err := db.Callers(ctx)
			if err != nil {
				return err
			}
			t := a.table("NAME", "PRIORITY", "RATE")
			for _, r := range rules {
				if err := t.row(r, showBytes([]byte(r.Name)), string(r.Priority), showCallerRate(r)); err != nil {
					return err
				}
			}
			return t.flush()
		}),
	}
}

func callerRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a name's rule, if it has one",
		Example: "  waybill caller remove reports",
		Args:    cobra.ExactArgs(1),
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			if err := db.RemoveCaller(ctx, args[0]); err != nil {
				return err
			}
			return a.print(struct{}{}, "%s has no rule", showBytes([]byte(args[0])))
		})),
	}
}
