package waybill

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Setting is one of a cluster's settings.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	Meaning string `json:"meaning"`
}

func publicSetting(s *api.Setting) Setting {
	return Setting{Name: s.GetName(), Value: s.GetValue(), Default: s.GetDefaultValue(), Meaning: s.GetMeaning()}
}

// Settings lists all of the cluster's settings.
func (db *DB) Settings(ctx context.Context) (settings []Setting, err error) {
	err = db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		resp, err := admin.ListSettings(ctx, &api.ListSettingsRequest{})
		for _, s := range resp.GetSettings() {
			settings = append(settings, publicSetting(s))
		}
		return err
	})
	return settings, err
}

// SetSetting changes a setting, which every node follows within a few seconds. The value "default"
// goes back to the default.
func (db *DB) SetSetting(ctx context.Context, name, value string) (setting Setting, err error) {
	err = db.amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		resp, err := admin.SetSetting(ctx, &api.SetSettingRequest{Name: name, Value: value, NextRevision: next})
		setting = publicSetting(resp)
		return err
	})
	return setting, err
}

// amend is command for a call that changes a setting or an order.
func (db *DB) amend(ctx context.Context, call func(ctx context.Context, admin api.AdminClient, next uint64) error) error {
	return inTurn(ctx, func(t *turn) error {
		return db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
			return t.take(ctx, admin, func(next uint64) error { return call(ctx, admin, next) })
		})
	})
}

// amendSchedule is callAnyNode for a call that changes a schedule.
func (db *DB) amendSchedule(ctx context.Context, call func(ctx context.Context, backups api.BackupsClient, next uint64) error) error {
	return inTurn(ctx, func(t *turn) error {
		return db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			return t.take(ctx, api.NewAdminClient(conn), func(next uint64) error { return call(ctx, api.NewBackupsClient(conn), next) })
		})
	})
}

// A turn is the revision that all copies of an operator's call name, so that none takes effect after a later change.
type turn struct {
	seen   *api.ListSettingsResponse
	copies int
}

// take sends one copy.
func (t *turn) take(ctx context.Context, admin api.AdminClient, send func(next uint64) error) (err error) {
	if t.seen == nil {
		if t.seen, err = admin.ListSettings(ctx, &api.ListSettingsRequest{}); err != nil {
			return err
		}
	}
	t.copies++
	return send(t.seen.NextRevision)
}

// inTurn makes a call anew whenever another has taken its turn, as long as no copy of it can have taken effect.
func inTurn(ctx context.Context, call func(*turn) error) (err error) {
	for range route.Soon.Attempts(ctx) {
		var t turn
		if err = call(&t); !api.HasCode(err, api.Code_CONFLICT) {
			break
		}
		if t.copies > 1 {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "an answer was lost, and another change has been made since: look at the result, and repeat this one if it is still wanted")
		}
	}
	return err
}
