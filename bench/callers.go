package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

func (b *bench) callersCommand() *cobra.Command {
	const mostCallers = 100_000
	var counts []int
	cmd := &cobra.Command{
		Use: "callers", Short: "The simple mix from callers that wait for each answer, against Tarantool", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if slices.ContainsFunc(counts, func(n int) bool { return n < 1 || n > mostCallers }) {
				return errors.New("--callers must be from 1 to 100000")
			}
			if !cmd.Flags().Changed("systems") {
				b.systems = []string{"waybill", system.Tarantool}
			}
			return b.callers(cmd.Context(), counts)
		},
	}
	cmd.Flags().IntSliceVar(&counts, "callers", []int{1, 16, 128, 512, 2048}, "how many call at once, with a run for each")
	return cmd
}

// callers prints a row for each count of callers.
func (b *bench) callers(ctx context.Context, counts []int) error {
	fmt.Println(strings.Replace(pointHeading, "offered", "callers", 1))
	return b.each(ctx, func(name string, s system.System) error {
		l, err := b.load(ctx, s, ledger.Config{Mix: mix("simple"), Ranges: peerRanges})
		if err != nil {
			return err
		}
		m := &meter{name: name, system: s, ledger: l}
		var points []point
		for _, count := range counts {
			points = append(points, m.measure(float64(count), func() ledger.Result { return l.RunCallers(ctx, count, b.duration) }))
		}
		return m.report(ctx, points)
	})
}
