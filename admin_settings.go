package waybill

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc"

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
	err = db.control.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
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
	err = db.control.Amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		resp, err := admin.SetSetting(ctx, &api.SetSettingRequest{Name: name, Value: value, NextRevision: next})
		setting = publicSetting(resp)
		return err
	})
	return setting, err
}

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
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCallersClient(conn).ListCallers(ctx, &api.ListCallersRequest{})
		for _, r := range resp.GetRules() {
			rules = append(rules, CallerRule{r.Name, Priority(strings.ToLower(r.Priority.String())), r.Rate})
		}
		return err
	})
	return rules, err
}

func (db *DB) amendCallers(ctx context.Context, call func(ctx context.Context, callers api.CallersClient, next uint64) error) error {
	return db.control.AmendAtAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface, next uint64) error {
		return call(ctx, api.NewCallersClient(conn), next)
	})
}

// Revocation names a certificate that the cluster shuts out.
type Revocation struct {
	// Serial is the certificate's serial number, in hexadecimal, and Name its holder's name if that was given.
	Serial string `json:"serial"`
	Name   string `json:"name"`
	// Timestamp and Author say when it was revoked, and by whom.
	Timestamp Timestamp `json:"timestamp"`
	Author    string    `json:"author"`
}

func publicRevocation(r *api.Revocation) Revocation {
	return Revocation{r.GetSerial(), r.GetName(), Timestamp(r.GetTimestamp()), r.GetAuthor()}
}

// RevokeCertificate has every node refuse a certificate for good, and close its connections within 5 s. The name is only a note, and may be
// empty. It fails with [ErrRefused] for the caller's own certificate, and for one that a running node uses.
func (db *DB) RevokeCertificate(ctx context.Context, serial, name string) (revoked Revocation, err error) {
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCertificatesClient(conn).RevokeCertificate(ctx, &api.Revocation{Serial: serial, Name: name})
		revoked = publicRevocation(resp)
		return err
	})
	return revoked, err
}

// Revocations lists the revoked certificates, in the order in which they were revoked.
func (db *DB) Revocations(ctx context.Context) (all []Revocation, err error) {
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCertificatesClient(conn).ListRevocations(ctx, &api.ListRevocationsRequest{})
		for _, r := range resp.GetRevocations() {
			all = append(all, publicRevocation(r))
		}
		return err
	})
	return all, err
}
