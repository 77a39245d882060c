package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

func settingsCommand(a *app) *cobra.Command {
	group := &cobra.Command{Use: "settings", Short: "Show and change the cluster's settings"}
	group.AddCommand(settingsGetCommand(a), settingsSetCommand(a))
	return group
}

func settingsGetCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "get [NAME]",
		Short:   "Show one setting's value, or all settings with their meanings",
		Example: "  waybill settings get\n  waybill settings get history",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.request(func(ctx context.Context, db *waybill.DB, args []string) error {
			settings, err := db.Settings(ctx)
			if err != nil {
				return err
			}
			if len(args) == 1 {
				i := slices.IndexFunc(settings, func(s waybill.Setting) bool { return s.Name == args[0] })
				if i < 0 {
					return api.Errorf(api.Code_INVALID, "there is no setting %q; 'waybill settings get' lists them", args[0])
				}
				return a.print(settings[i], "%s", settings[i].Value)
			}
			t := a.table("NAME", "VALUE", "DEFAULT", "MEANING")
			for _, s := range settings {
				if err := t.row(s, s.Name, s.Value, s.Default, s.Meaning); err != nil {
					return err
				}
			}
			return t.flush()
		}),
	}
}

func settingsSetCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "set NAME VALUE",
		Short:   "Change a setting on every node",
		Example: "  waybill settings set history 48h\n  waybill settings set history default",
		Args:    cobra.ExactArgs(2),
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			s, err := db.SetSetting(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			return a.print(s, "%s is %s", s.Name, s.Value)
		})),
	}
}
