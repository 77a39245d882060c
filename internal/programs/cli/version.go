package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/node/admin"
)

func version() string { return admin.Version() }

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Example: "  waybill version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.print(map[string]string{"version": version(), "go": runtime.Version(), "platform": platform},
				"waybill %s, built with %s for %s", version(), runtime.Version(), platform)
		},
	}
}
