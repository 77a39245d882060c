package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func rangeCheckCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Compare the replicas of ranges, and fail if any differ",
		Long: `Compare all the history that the replicas of some ranges hold, while traffic goes on.
A difference makes 'waybill status' unhealthy until a later check finds none there.`,
		Example: "  waybill range check --prefix shipment/\n  waybill range check --repair",
		Args:    cobra.NoArgs,
	}
	keys := addSpanFlags(cmd)
	repair := cmd.Flags().Bool("repair", false, "give a replica that differs from a majority a new copy; what it held is then gone")
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, _ []string) error {
		shown := a.progress("comparing", "ranges")
		report, err := db.CheckRanges(ctx, keys.span(), waybill.CheckOptions{Repair: *repair, Progress: func(done, total int) { shown.set(int64(done), int64(total)) }})
		shown.finish()
		if err != nil {
			return err
		}
		return a.printCheck(report)
	})
	return cmd
}

func (a *app) printCheck(report waybill.CheckReport) error {
	var text strings.Builder
	differences, differing := []apijson.Object{}, 0
	for _, d := range report.Differences {
		differences = append(differences, apijson.Object{}.With("range", d.Range).With("odd_nodes", d.OddNodes).With("repaired", d.Repaired))
		if d.Repaired {
			fmt.Fprintf(&text, "range %d was repaired on nodes %v\n", d.Range, d.OddNodes)
		} else {
			differing++
			fmt.Fprintf(&text, "range %d differs on nodes %v\n", d.Range, d.OddNodes)
		}
	}
	object := apijson.Object{}.With("ranges", report.Ranges).With("differing", differing).With("versions", report.Versions).With("differences", differences)
	err := a.print(object, "%scompared %d versions in %d ranges: %d differ", &text, report.Versions, report.Ranges, differing)
	if err == nil && differing > 0 {
		return api.Errorf(api.Code_DAMAGED, "some replicas differ: see 'waybill status'")
	}
	return err
}
