package waybill

import (
	"context"

	"github.com/tallowmere/waybill/api"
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
	err = db.administer(ctx, func(admin api.AdminClient) error {
		resp, err := admin.SetSetting(ctx, &api.SetSettingRequest{Name: name, Value: value})
		setting = publicSetting(resp)
		return err
	})
	return setting, err
}
