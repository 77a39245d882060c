package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/kube"
)

func kubernetesCommands(a *app) []*cobra.Command {
	var name string
	var keep []string
	inPod := func(run func(context.Context, *kube.Release) error) runFunc {
		return a.local(func(ctx context.Context, _ []string) error {
			release, err := kube.FromPod(name)
			if err != nil {
				return api.Errorf(api.Code_REFUSED, "%v", err)
			}
			if err := run(ctx, release); err != nil {
				return err
			}
			return a.print(struct{}{}, "done")
		})
	}
	report := func(news string) { fmt.Fprintln(a.stderr, news) }
	roll := &cobra.Command{
		Use:     "roll --release NAME",
		Short:   "Replace outdated pods one at a time, each once a node may stop",
		Example: "  waybill kubernetes roll --release ledger",
		Args:    cobra.NoArgs,
		RunE:    inPod(func(ctx context.Context, r *kube.Release) error { return r.Roll(ctx, a.checkMayStop, report) }),
	}
	shrink := &cobra.Command{
		Use:     "shrink --release NAME --keep POD,...",
		Short:   "Decommission the nodes of all other pods, and delete their volumes",
		Example: "  waybill kubernetes shrink --release ledger --keep ledger-a-0,ledger-b-0,ledger-c-0",
		Args:    cobra.NoArgs,
		RunE:    inPod(func(ctx context.Context, r *kube.Release) error { return r.Shrink(ctx, keep, a.open, report) }),
	}
	shrink.Flags().StringSliceVar(&keep, "keep", nil, "the pods that stay, as `POD,...`")
	cmd := &cobra.Command{Use: "kubernetes", Short: "The steps that the Helm chart's jobs run"}
	cmd.PersistentFlags().StringVar(&name, "release", "", "the Helm release's `NAME`")
	cobra.CheckErr(errors.Join(cmd.MarkPersistentFlagRequired("release"), shrink.MarkFlagRequired("keep")))
	cmd.AddCommand(roll, shrink)
	return []*cobra.Command{cmd}
}

// checkMayStop connects anew, since every node may have moved since the last call.
func (a *app) checkMayStop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultRequestTimeout)
	defer cancel()
	return a.connected(ctx, nil, func(ctx context.Context, db *waybill.DB, _ []string) error {
		status, err := db.Status(ctx)
		if err == nil && !status.NodeMayStop {
			err = errors.New(strings.Join(status.Problems, "; "))
		}
		return err
	})
}
