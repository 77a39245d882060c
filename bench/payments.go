package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/bench/payments"
)

func (b *bench) paymentsCommand() *cobra.Command {
	var o payments.Options
	cmd := &cobra.Command{
		Use: "payments", Short: "Transactions on several contended keys, against PostgreSQL", Long: payments.Help, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if slices.ContainsFunc(o.Callers, func(n int) bool { return n < 1 || n > 4096 }) {
				return errors.New("--callers must be from 1 to 4096")
			}
			o.Config, o.Duration = b.Config, b.duration
			for _, name := range b.systems {
				if name != "waybill" && name != "postgres" {
					continue
				}
				if err := payments.Run(cmd.Context(), name, o); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&o.Shapes, "shapes", []string{"transfer", "total"}, "what to run, each as `SHAPE[/STYLE]`")
	flags.IntSliceVar(&o.Callers, "callers", []int{1, 16, 64, 512}, "the numbers of callers")
	flags.Float64Var(&o.Overload, "overload", 0, "afterwards, offer each shape so many times its best rate")
	flags.DurationVar(&o.Deadline, "deadline", 3*time.Second, "how long each of those calls waits")
	flags.BoolVar(&o.Faults, "faults", false, "at each point, kill a node and move ten busy leases a second")
	flags.DurationVar(&b.Delay, "delay", 0, "what to add to each round trip between processes")
	return cmd
}
