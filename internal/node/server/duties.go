package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/serving"
)

const (
	// startTime is how long after its start a node keeps a call waiting for its lease and its run, as it would for an election.
	startTime  = 10 * time.Second
	startCheck = 20 * time.Millisecond
)

// operatorServices are the public ones that neither read nor write users' keys.
var operatorServices = []string{
	api.Setup_ServiceDesc.ServiceName, api.Admin_ServiceDesc.ServiceName, api.Jobs_ServiceDesc.ServiceName,
	api.Certificates_ServiceDesc.ServiceName, api.Diagnostics_ServiceDesc.ServiceName, api.Recoveries_ServiceDesc.ServiceName,
}

// facts returns those that are at hand for every request.
func (inc *incarnation) facts() serving.Facts {
	leased, run := inc.members.Standing()
	return serving.Facts{
		Recovering: inc.recovery.Check(), Surviving: inc.survivor.UnderWay(), NoLease: !leased, NoRun: run.ID == 0,
		Revocable: inc.cfg.Certs != nil, Uninformed: !inc.informed(),
	}
}

func (n *Node) facts() serving.Facts {
	s := n.standing.Load()
	if s.incarnation == nil {
		return serving.Facts{NoStore: s.WhyNotServing(), Revocable: n.cfg.Certs != nil && s.Identity != nil}
	}
	return s.incarnation.facts()
}

func (inc *incarnation) may(duty serving.Duty) error { return inc.facts().May(duty) }

// mayOnceStarted is may, with a wait for what a start usually brings within seconds.
func (inc *incarnation) mayOnceStarted(ctx context.Context, duty serving.Duty) error {
	for {
		err := inc.may(duty)
		passing := err == serving.ErrNoLease || err == serving.ErrNoRun //nolint:errorlint // Is goes by the code alone.
		if !passing || time.Since(inc.began) > startTime || !pace.Sleep(ctx, startCheck) {
			return err
		}
	}
}

// checkServing refuses a gRPC call that the node may not serve now. A caller that waits for a job could hear of a success
// that a recovery is about to undo.
func (n *Node) checkServing(ctx context.Context, method string) error {
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	if err := n.checkTrusted(ctx, ruleFor(method)); err != nil && service != api.Setup_ServiceDesc.ServiceName {
		return err
	}
	switch inc := n.current(); {
	case inc == nil:
	case method == wire.Feed_Idle_FullMethodName, method == wire.Feed_Watch_FullMethodName:
		return inc.may(serving.HoldKeys)
	case method == api.Jobs_GetJob_FullMethodName || isPublic(service) && !slices.Contains(operatorServices, service):
		return inc.mayOnceStarted(ctx, serving.TakeClients)
	}
	return nil
}

// checkTrusted refuses a caller whose certificate may have been revoked unheard (W4). A node's is taken, since its holder could
// as well bring the news that is lacking.
func (n *Node) checkTrusted(ctx context.Context, needed rule) error {
	if needed.role == auth.Nobody || auth.CallerOf(ctx).Role == auth.Node {
		return nil
	}
	return n.facts().May(serving.TrustCallers)
}

// onceServing is checkServing for the JSON API.
func (inc *incarnation) onceServing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := inc.mayOnceStarted(r.Context(), serving.TakeClients); err != nil {
			refuse(w, http.StatusServiceUnavailable, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// peek leaves all gets unanswered while the node may hold no keys, so that they take the way on which they are refused.
func (inc *incarnation) peek(keys [][]byte, answer func(int, rows.Entry, hlc.Timestamp)) {
	if inc.may(serving.HoldKeys) == nil {
		inc.store.Peek(keys, answer)
	}
}
