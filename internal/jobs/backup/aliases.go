package backup

import (
	"context"
	"net"
	"net/url"
	"strings"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// identity returns the same for all spellings of a URL that can be told to be one place without asking a server.
func identity(location blob.Location) string {
	server := ""
	if endpoint, err := url.Parse(location.Endpoint); err == nil && endpoint.Host != "" {
		host, port := strings.TrimSuffix(strings.ToLower(endpoint.Hostname()), "."), endpoint.Port()
		if host == "localhost" {
			host = "127.0.0.1"
		}
		if port == "" {
			port = map[string]string{"http": "80", "https": "443"}[endpoint.Scheme]
		}
		server = net.JoinHostPort(host, port)
	}
	return server + "/" + location.Bucket + "/" + location.Path
}

// SamePlace reports whether two URLs can be told to be one place without asking a server.
func SamePlace(a, b string) bool {
	first, errA := blob.ParseURL(a)
	second, errB := blob.ParseURL(b)
	return errA == nil && errB == nil && identity(first) == identity(second)
}

// aliases returns the URLs of the schedules that reach a URL's very files under another name of their server.
func (c Config) aliases(ctx context.Context, location blob.Location) (found []blob.Location, err error) {
	for stored, err := range c.DB.Scan(ctx, keys.Table(scheduleTable), kv.ScanOptions{}) {
		row, err := systable.Decode[wire.ScheduleRow](stored, err, scheduleVersion)
		if err != nil {
			return nil, err
		}
		other, err := blob.ParseURL(row.Schedule.Url)
		if err == nil && other.Bucket == location.Bucket && other.Path == location.Path && identity(other) != identity(location) && c.sameFiles(ctx, location, other) {
			found = append(found, other)
		}
	}
	return found, nil
}

// removeAliases removes and returns a URL's aliases. A hold on history under such a name passes to this one.
func (c Config) removeAliases(ctx context.Context, location blob.Location) ([]blob.Location, error) {
	aliases, err := c.aliases(ctx, location)
	if err == nil {
		err = c.moveProtections(ctx, aliases, location)
	}
	if err != nil {
		return nil, err
	}
	for _, other := range aliases {
		if err := deleteRow(ctx, c.DB, scheduleTable, other); err != nil {
			return nil, err
		}
	}
	return aliases, nil
}

// followSchedule passes on the hold of a scheduled backup whose schedule got another name while it ran. No
// later link would move a hold under the old name.
func (r *run) followSchedule(ctx context.Context) error {
	if !r.scheduled() {
		return nil
	}
	if own, err := readRow[wire.ScheduleRow](ctx, r.DB, scheduleTable, scheduleVersion, r.location); own != nil || err != nil {
		return err
	}
	aliases, err := r.aliases(ctx, r.location)
	if len(aliases) == 0 {
		return err
	}
	return r.moveProtection(ctx, r.location, aliases[0])
}

// sameFiles is false if either server is out of reach. Two schedules of one place cost work, and lose nothing.
func (c Config) sameFiles(ctx context.Context, a, b blob.Location) bool {
	ctx, cancel := context.WithTimeout(ctx, claimWithin)
	defer cancel()
	first, err := c.Blobs(ctx, a.Servers()[0].String())
	if err != nil {
		return false
	}
	second, err := c.Blobs(ctx, b.Servers()[0].String())
	return err == nil && archive.SameFiles(ctx, first, second)
}

func (c Config) moveProtections(ctx context.Context, from []blob.Location, to blob.Location) error {
	for _, location := range from {
		if err := c.moveProtection(ctx, location, to); err != nil {
			return err
		}
	}
	return nil
}

func (c Config) moveProtection(ctx context.Context, from, to blob.Location) error {
	moved, err := readProtection(ctx, c.DB, from)
	if moved == nil {
		return err
	}
	err = editProtection(ctx, c.DB, to, func(own *wire.Protection) *wire.Protection {
		if own.GetEnd() >= moved.End {
			return nil
		}
		return moved
	})
	if err == nil {
		err = deleteRow(ctx, c.DB, protectionTable, from)
	}
	return err
}
