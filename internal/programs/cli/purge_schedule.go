package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func purgeScheduleCommand(a *app) *cobra.Command {
	group := &cobra.Command{Use: "schedule", Short: "Have the cluster purge old rows by itself"}
	group.AddCommand(purgeScheduleSetCommand(a), purgeScheduleRemoveCommand(a), &cobra.Command{
		Use: "list", Short: "List the schedules of purges", Args: cobra.NoArgs,
		Example: "  waybill purge schedule list",
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			schedules, err := db.PurgeSchedules(ctx)
			if err != nil {
				return err
			}
			return a.printPurgeSchedules(schedules)
		}),
	})
	return group
}

func purgeScheduleSetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set --older-than DURATION", Short: "Let the rows of a span expire", Args: cobra.NoArgs,
		Example: "  waybill purge schedule set --prefix session/ --older-than 30d --every 6h",
	}
	var age, every positiveDuration
	keys := addNamedSpanFlags(cmd)
	cmd.Flags().Var(retention{&age}, "older-than", "delete the rows that were last written longer ago than this")
	cmd.Flags().Var(&every, "every", "the time between purges (default a day, or --older-than if that is less)")
	_ = cmd.MarkFlagRequired("older-than")
	cmd.RunE = a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
		if err := db.SetPurgeSchedule(ctx, waybill.PurgeSchedule{Span: keys.span(), OlderThan: time.Duration(age), Every: time.Duration(every)}); err != nil {
			return unknownIfUnanswered(err)
		}
		return a.print(apijson.Object{}, "the span's rows will be purged once they are older than %s", age.String())
	})
	return cmd
}

func purgeScheduleRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove", Short: "End the schedule of a span", Args: cobra.NoArgs,
		Example: "  waybill purge schedule remove --prefix session/",
	}
	keys := addNamedSpanFlags(cmd)
	cmd.RunE = a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
		removed, err := db.RemovePurgeSchedule(ctx, keys.span())
		if err != nil {
			return unknownIfUnanswered(err)
		}
		if !removed { // After a slip in the span, the schedule that was meant would go on deleting.
			return api.Errorf(api.Code_NOT_FOUND, "no schedule has exactly this span: see 'waybill purge schedule list'")
		}
		return a.print(apijson.Object{}.With("removed", true), "the schedule is removed")
	})
	return cmd
}

func (a *app) printPurgeSchedules(schedules []waybill.PurgeSchedule) error {
	t := a.table("FROM", "TO", "OLDER_THAN", "EVERY", "STATE")
	for _, s := range schedules {
		object := apijson.Object{}.Bytes("from", s.Span.From).Bytes("to", s.Span.To).
			With("older_than", s.OlderThan.String()).With("every", s.Every.String()).With("suspended", s.Suspended)
		state := "no purge yet"
		if last := s.Last; last != nil {
			object, state = object.With("job", last.ID).With("state", last.State), fmt.Sprintf("job %s %s", last.ID, last.State)
			if last.Err != nil {
				object, state = object.With("failure", last.Err.Error()), fmt.Sprintf("%s: %v", state, last.Err)
			}
		}
		if s.Suspended {
			state = "suspended by a recovery or a change of role: set it again"
		}
		if err := t.row(object, showBytes(s.Span.From), showBytes(s.Span.To), s.OlderThan, s.Every, state); err != nil {
			return err
		}
	}
	return t.flush()
}
