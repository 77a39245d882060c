package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// withSetup adds a cluster's setup to a restore's result, and returns it as further lines of text too.
func withSetup(result apijson.Object, setup *waybill.ClusterSetup) (apijson.Object, string) {
	if setup == nil {
		return result, ""
	}
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(setup.Settings)) {
		fmt.Fprintf(&lines, "\nthat cluster had the setting %s %s", name, setup.Settings[name])
	}
	if len(setup.Settings) > 0 {
		result = result.With("settings", setup.Settings)
	}
	var schedules []apijson.Object
	for _, s := range setup.Schedules {
		fmt.Fprintf(&lines, "\nthat cluster backed up to %s every %v, in full every %v, keeping %s", s.URL, s.Every, s.FullEvery, showKeep(s))
		schedules = append(schedules, scheduleOrders(s))
	}
	if len(schedules) > 0 {
		result = result.With("schedules", schedules)
	}
	return result, lines.String()
}

// setupFlags say what to apply of the setup in a backup.
type setupFlags struct {
	settings bool
	suffix   string
}

func addSetupFlags(cmd *cobra.Command) *setupFlags {
	f := &setupFlags{}
	cmd.Flags().BoolVar(&f.settings, "apply-settings", false, "also set the settings that the backup's cluster had")
	cmd.Flags().StringVar(&f.suffix, "apply-schedules", "", "also set its backup schedules, each with `SUFFIX` after its URL's path")
	for _, name := range []string{"apply-settings", "apply-schedules"} {
		cmd.MarkFlagsMutuallyExclusive(name, "detach")
		cmd.MarkFlagsMutuallyExclusive(name, "dry-run")
	}
	return f
}

func (f *setupFlags) apply(ctx context.Context, a *app, db *waybill.DB, setup *waybill.ClusterSetup) error {
	switch {
	case !f.settings && f.suffix == "":
		return nil
	case setup == nil:
		return api.Errorf(api.Code_NOT_COVERED, "the release that made this link recorded none")
	}
	if f.settings {
		for _, name := range slices.Sorted(maps.Keys(setup.Settings)) {
			if _, err := db.SetSetting(ctx, name, setup.Settings[name]); err != nil {
				return err
			}
			a.logf("set %s to %s", name, setup.Settings[name])
		}
	}
	if f.suffix == "" {
		return nil
	}
	for _, s := range setup.Schedules {
		location, err := blob.ParseURL(s.URL)
		if err != nil {
			return err
		}
		location.Path += f.suffix
		s.URL = location.String()
		if _, err := db.SetBackupSchedule(ctx, s); err != nil {
			return err
		}
		a.logf("backing up to %s, starting now", s.URL)
	}
	return nil
}
