package waybill

import (
	"context"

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
	err = db.administer(ctx, func(admin api.AdminClient) error {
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
	err = db.amend(ctx, func(admin api.AdminClient, next uint64) error {
		resp, err := admin.SetSetting(ctx, &api.SetSettingRequest{Name: name, Value: value, NextRevision: next})
		setting = publicSetting(resp)
		return err
	})
	return setting, err
}

// amend makes a call that changes a setting or an order. All its copies name the same revision, so only one of them
// takes effect, and none after a later change.
func (db *DB) amend(ctx context.Context, call func(admin api.AdminClient, next uint64) error) (err error) {
	for range route.Soon.Attempts(ctx) {
		var seen *api.ListSettingsResponse
		copies := 0
		err = db.administer(ctx, func(admin api.AdminClient) (err error) {
			if seen == nil {
				if seen, err = admin.ListSettings(ctx, &api.ListSettingsRequest{}); err != nil {
					return err
				}
			}
			copies++
			return call(admin, seen.NextRevision)
		})
		if !api.HasCode(err, api.Code_CONFLICT) {
			break
		}
		if copies > 1 {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "an answer was lost, and another change has been made since: look at the result, and repeat this one if it is still wanted")
		}
	}
	return err
}
