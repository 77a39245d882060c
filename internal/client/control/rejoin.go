package control

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Rejoined describes a rejoin. Repeated says that an earlier call had begun it.
type Rejoined struct {
	Job, Shared, GivenUp uint64
	Repeated             bool
}

// Rejoin stops the cluster's writes, and has it follow the backup at a URL from the last time that the two share.
// save counts the later versions into its argument, and must fail if they would be lost. Unless it can keep any, it is also asked before the stop.
func (c Client) Rejoin(ctx context.Context, url string, canKeep bool, save func(*api.Rejoin) error) (Rejoined, error) {
	// What can be refused is refused before any write is stopped.
	plan, err := CallStandby(ctx, c, api.StandbyClient.PrepareRejoin, &api.PrepareRejoinRequest{Url: url})
	if err == nil && plan.Job == 0 && !canKeep {
		err = save(plan.Rejoin)
	}
	if err != nil {
		return Rejoined{}, err
	}
	for plan.Job == 0 && !plan.Ready {
		if plan, err = CallStandby(ctx, c, api.StandbyClient.PrepareRejoin, &api.PrepareRejoinRequest{Url: url, Stop: true}); err != nil {
			return Rejoined{}, leftStopped(err)
		}
		if !plan.Ready {
			pace.Sleep(ctx, 10*standbyPoll)
		}
	}
	result := Rejoined{Shared: plan.Rejoin.Shared, Repeated: plan.Job != 0}
	if result.Repeated {
		result.Job, err = c.awaitStart(ctx, plan.Job, nil)
	} else if err = save(plan.Rejoin); err == nil {
		result.Job, err = c.StartStandby(ctx, &api.StartStandbyRequest{Job: api.NewJobID(), Url: url, Rejoin: plan.Rejoin})
	}
	result.GivenUp = plan.Rejoin.GivenUp
	return result, leftStopped(err)
}

// leftStopped names no way to end the stop. That would leave two primaries if another cluster has taken over from this one.
func leftStopped(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w. The cluster's writes may be stopped: order the rejoin again, with another name for --given-up if that file has been made", err)
}
