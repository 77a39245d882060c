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

func standbyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "standby", Short: "Follow another cluster's backup, and take over from it"}
	cmd.AddCommand(standbyStartCommand(a), standbyStatusCommand(a), standbyPromoteCommand(a), standbyUnfenceCommand(a))
	return cmd
}

func standbyStartCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start URL",
		Short: "Make this cluster follow a backup",
		Long: `Make this cluster, which must have no rows, load the latest state of a backup and then apply each new link.
It serves reads up to the time that it has applied, and refuses writes with read_only. Only "standby promote" ends that.
The command returns once the load has begun.

With --rejoin, an old primary or a drilled standby follows with no load. It stops its writes, saves those that the backup lacks
to the file of --given-up, and removes them for good. Its own backups end. If the command is interrupted, repeat it.`,
		Example: `  waybill standby start s3://backups/ledger
  waybill standby start s3://backups/ledger --rejoin --given-up given-up.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	rejoin := cmd.Flags().Bool("rejoin", false, "go back to the last time that this cluster shares with the backup, and follow from there")
	givenUp := cmd.Flags().String("given-up", "", "with --rejoin, save the writes after that time to this new `FILE`, as \"changes --json\" prints them")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("given-up") && (!*rejoin || *givenUp == "") {
			return api.Errorf(api.Code_INVALID, "--given-up needs a file's name, and --rejoin")
		}
		return nil
	}
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
		if *rejoin {
			return a.rejoin(ctx, db, args[0], *givenUp)
		}
		id, err := db.StartStandby(ctx, args[0])
		if err != nil {
			return err
		}
		return a.print(apijson.Object{}.With("job", id), "job %d follows the backup: see 'waybill standby status'", id)
	})
	return cmd
}

func standbyStatusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show how far the standby has come",
		Example: "  waybill standby status",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			s, err := db.Standby(ctx)
			if err != nil {
				return err
			}
			lag := s.Lag.Round(time.Millisecond)
			object := apijson.Object{}.With("job", s.Job).With("url", s.URL).With("state", s.State).Time("applied", uint64(s.Applied)).With("lag_s", lag.Seconds())
			text := fmt.Sprintf("%s %s; applied up to %s, %v behind", s.State, s.URL, showTime(s.Applied), lag)
			switch {
			case s.State == "promoted":
				object, text = object.With("fenced", s.Fenced), describePromotion(s)
			case s.Applied == 0:
				text = fmt.Sprintf("%s %s for %v; nothing can be read yet", s.State, s.URL, lag)
			}
			if s.Problem != nil {
				object, text = object.With("problem", s.Problem.Error()), text+"\ncannot go on: "+s.Problem.Error()
			}
			return a.print(object, "%s", text)
		}),
	}
}

func standbyPromoteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Make the standby a primary",
		Long: `Apply the backup to its end, and return once writes are taken. The cluster is then exactly the old primary as of the time
that is printed. Only "standby start --rejoin" makes it a standby again.

With no option, the order is for a lost primary. It is refused while the primary shows that it lives, and leaves a fence in the
backup. The primary takes no write once it has seen that. --switch is for a primary that lives, and loses nothing.

If the backup's end cannot be read, the order is refused and the standby goes on, unless --as-applied is given.
An order ends within 20 s of an interruption of the command, and with a stop of the standby. Nothing resumes it: give it again.`,
		Example: `  waybill standby promote --switch
  waybill standby promote
  waybill standby promote --as-applied --unfenced`,
		Args: cobra.NoArgs,
	}
	expect := cmd.Flags().StringArray("expect", nil, "fail unless the link with this `HEAD` is applied")
	asApplied := cmd.Flags().Bool("as-applied", false, "take over at the applied time, and read no more of the backup")
	modes := map[waybill.PromoteMode]*bool{
		waybill.Switch:   cmd.Flags().Bool("switch", false, "have the primary stop its writes and make a last link first"),
		waybill.Drill:    cmd.Flags().Bool("drill", false, "leave the primary alone, so that both take writes"),
		waybill.Unfenced: cmd.Flags().Bool("unfenced", false, "leave no fence, as when the storage cannot be written: stop the primary yourself"),
	}
	cmd.MarkFlagsMutuallyExclusive("expect", "as-applied")
	cmd.MarkFlagsMutuallyExclusive("switch", "as-applied")
	cmd.MarkFlagsMutuallyExclusive("switch", "drill", "unfenced")
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, _ []string) error {
		options := waybill.PromoteOptions{Expect: *expect, AsApplied: *asApplied}
		for mode, given := range modes {
			if *given {
				options.Mode = mode
			}
		}
		at, err := db.PromoteStandby(ctx, options)
		if err != nil {
			return err
		}
		s, err := db.Standby(ctx)
		if err != nil {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "promoted as of %s; 'waybill standby status' says whether the primary is fenced (%v)", showTime(at), err)
		}
		return a.print(apijson.Object{}.Time("as_of", uint64(at)).With("fenced", s.Fenced), "%s; this cluster has no backups of its own yet, and has none of the primary's settings or schedules of purges", describePromotion(s))
	})
	return cmd
}

func describePromotion(s waybill.StandbyStatus) string {
	if s.Fenced {
		return "promoted as of " + showTime(s.Applied) + ", with a fence that stops the old primary once it reaches the storage"
	}
	return "promoted as of " + showTime(s.Applied) + ", and nothing stops the old primary"
}

func standbyUnfenceCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "unfence",
		Short: "Have a fenced primary take writes again",
		Long: `Run this on a primary that a switch or a fence has stopped, if "standby status" on each of its standbys says "following" with this cluster's backup.
If one says anything else, names another backup or does not answer, it may have taken over. Then first keep it, and any cluster that has taken over from it, from their clients.
This cluster gets none of their writes.
The command also calls off a drilled standby's unfinished rejoin. An old primary's rejoin is to be repeated instead.`,
		Example: "  waybill standby unfence",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			lifted, err := db.Unfence(ctx)
			if err != nil {
				return unknownIfUnanswered(err)
			}
			text := "the cluster takes writes again"
			if !lifted {
				text = "the cluster was not fenced"
			}
			return a.print(apijson.Object{}.With("lifted", lifted), "%s", text)
		}),
	}
}
