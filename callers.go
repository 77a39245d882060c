package waybill

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

// Priority sets a caller's share of a node that is loaded. Each has 16 times the share of the one below.
type Priority string

// The priorities.
const (
	PriorityLow    Priority = "low"
	PriorityNormal Priority = "normal"
	PriorityHigh   Priority = "high"
)

// CallerRule says how much of each node a name may use, across all its connections.
type CallerRule struct {
	// Name is that in a certificate or, without TLS, a host.
	Name string `json:"name"`
	// An empty Priority means normal.
	Priority Priority `json:"priority"`
	// Rate is in row operations a second on each node. Zero means any number.
	Rate uint32 `json:"rate"`
}

var errCallerName = api.Errorf(api.Code_INVALID, "a caller's name must be UTF-8")

// SetCaller replaces a name's rule, which every node follows within a few seconds.
func (db *DB) SetCaller(ctx context.Context, rule CallerRule) error {
	priority, known := api.CallerRule_Priority_value[strings.ToUpper(string(cmp.Or(rule.Priority, PriorityNormal)))]
	switch {
	case !known:
		return api.Errorf(api.Code_INVALID, "a priority is low, normal or high, and not %q", rule.Priority)
	case !utf8.ValidString(rule.Name):
		return errCallerName
	}
	sent := &api.CallerRule{Name: rule.Name, Priority: api.CallerRule_Priority(priority), Rate: rule.Rate}
	return db.amendCallers(ctx, func(ctx context.Context, callers api.CallersClient, next uint64) error {
		_, err := callers.SetCaller(ctx, &api.SetCallerRequest{Rule: sent, NextRevision: next})
		return err
	})
}

// RemoveCaller removes a name's rule, if it has one.
func (db *DB) RemoveCaller(ctx context.Context, name string) error {
	if !utf8.ValidString(name) {
		return errCallerName
	}
	return db.amendCallers(ctx, func(ctx context.Context, callers api.CallersClient, next uint64) error {
		_, err := callers.RemoveCaller(ctx, &api.RemoveCallerRequest{Name: name, NextRevision: next})
		return err
	})
}

// Callers lists the rules, in order of name.
func (db *DB) Callers(ctx context.Context) (rules []CallerRule, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCallersClient(conn).ListCallers(ctx, &api.ListCallersRequest{})
		for _, r := range resp.GetRules() {
			rules = append(rules, CallerRule{r.Name, Priority(strings.ToLower(r.Priority.String())), r.Rate})
		}
		return err
	})
	return rules, err
}

func (db *DB) amendCallers(ctx context.Context, call func(ctx context.Context, callers api.CallersClient, next uint64) error) error {
	return inTurn(ctx, func(t *turn) error {
		return db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			return t.take(ctx, api.NewAdminClient(conn), func(next uint64) error { return call(ctx, api.NewCallersClient(conn), next) })
		})
	})
}
