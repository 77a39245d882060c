package backup

import (
	"context"
	"net"
	"net/url"
	"strings"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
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

// removeAliases removes the schedules that reach a URL's very files under another name of their server, and reports
// whether there was one. A hold on history under that name passes to this one.
func (s *Service) removeAliases(ctx context.Context, location blob.Location) (found bool, err error) {
	rows, _, err := s.schedules(ctx)
	if err != nil {
		return false, err
	}
	for _, row := range rows {
		other, err := blob.ParseURL(row.Schedule.Url)
		if err != nil || other.Bucket != location.Bucket || other.Path != location.Path || identity(other) == identity(location) || !s.sameFiles(ctx, location, other) {
			continue
		}
		if err := s.moveProtection(ctx, other, location); err != nil {
			return false, err
		}
		if _, err := deleteRow(ctx, s.cfg.DB, scheduleTable, other); err != nil {
			return false, err
		}
		found = true
	}
	return found, nil
}

// sameFiles is false if either server is out of reach. Two schedules of one place cost work, and lose nothing.
func (s *Service) sameFiles(ctx context.Context, a, b blob.Location) bool {
	ctx, cancel := context.WithTimeout(ctx, claimWithin)
	defer cancel()
	first, err := s.cfg.Blobs(ctx, a.Servers()[0].String())
	if err != nil {
		return false
	}
	second, err := s.cfg.Blobs(ctx, b.Servers()[0].String())
	return err == nil && archive.SameFiles(ctx, first, second)
}

func (s *Service) moveProtection(ctx context.Context, from, to blob.Location) error {
	moved, err := readProtection(ctx, s.cfg.DB, from)
	if moved == nil {
		return err
	}
	err = editProtection(ctx, s.cfg.DB, to, func(own *wire.Protection) *wire.Protection {
		if own.GetEnd() >= moved.End {
			return nil
		}
		return moved
	})
	if err == nil {
		_, err = deleteRow(ctx, s.cfg.DB, protectionTable, from)
	}
	return err
}
