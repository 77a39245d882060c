// Package sink sends a Waybill change feed on to Kafka or a webhook, and resumes by itself. It is apart from the
// client so that other programs need not link a Kafka client. docs/tasks/sinks.md says what receivers get.
package sink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/programs/relay"
	"github.com/tallowmere/waybill/internal/programs/relay/kafka"
	"github.com/tallowmere/waybill/internal/programs/relay/webhook"
)

// Options shape a sink.
type Options struct {
	// Part is its share of the keys.
	Part waybill.Part
	// A sink that has no position yet starts at the present, or after Since or Cursor, which are as in [waybill.FeedOptions].
	Since              waybill.Timestamp
	Cursor             waybill.Cursor
	Unproven, Relative bool
	// InitialScan has it begin with the rows as of that time. It cannot go with a Cursor.
	InitialScan bool

	// Name is what its position is kept under. The default depends on the span, the part and the topic or the webhook's host and path.
	Name string
	// StateFile keeps a webhook's position. The default is waybill/NAME.json in $XDG_STATE_HOME or ~/.local/state.
	StateFile string
	// Secret signs a webhook's messages. It is "whsec_" and then the key in base64.
	Secret string
	// User and Password are for a Kafka URL that has the option sasl.
	User, Password string
	// TLS, unless nil, replaces the system's authorities, or adds a client's certificate.
	TLS *tls.Config

	// Started, if set, is told where the position is kept, and whether there was one.
	Started func(place string, resumed bool)
	// Watch, if set, is called at the interval WatchEvery, which is 10 s by default.
	Watch      func(Status)
	WatchEvery time.Duration
}

// Status says how far a sink has come: its Versions, Resolved time and Lag, whether it is Scanning, and any Problem that it keeps meeting.
type Status = relay.Status

// Run sends a span's versions to kafka://HOST:PORT,.../TOPIC exactly once, or to an http:// or https:// URL at least once. It outlasts
// any outage, and ends with its context's error. It fails with [waybill.ErrNotCovered] if the history after its position is too old or lost,
// and with [waybill.ErrRefused] if another copy of it has taken over.
func Run(ctx context.Context, db *waybill.DB, span waybill.Span, to string, o Options) error {
	start := feed.Options{Span: keys.UserSpan(span.From, span.To), Since: uint64(o.Since), Cursor: string(o.Cursor), Unproven: o.Unproven, Part: rows.Part(o.Part)}
	if err := start.Validate(); err != nil {
		return err
	}
	if o.InitialScan && o.Cursor != "" {
		return api.Errorf(api.Code_INVALID, "an initial scan is of the present, or as of since, and cannot go with a cursor")
	}
	receiver, place, err := o.receiver(span, to)
	if err != nil {
		return err
	}
	r := &relay.Relay{
		DB: db, Span: span, To: receiver, InitialScan: o.InitialScan,
		Feed: waybill.FeedOptions{Since: o.Since, Cursor: o.Cursor, Unproven: o.Unproven, Relative: o.Relative, Part: o.Part},
	}
	if o.Started != nil {
		r.Started = func(resumed bool) { o.Started(place, resumed) }
	}
	return r.Run(ctx, o.Watch, cmp.Or(max(o.WatchEvery, 0), 10*time.Second))
}

var nameSyntax = regexp.MustCompile(`^(\w[\w.-]{0,99})?$`)

func (o Options) receiver(span waybill.Span, to string) (_ relay.Receiver, place string, err error) {
	if !nameSyntax.MatchString(o.Name) {
		return nil, "", api.Errorf(api.Code_INVALID, "a sink's name has up to 100 letters, digits, dots, hyphens and underscores")
	}
	switch scheme, _, _ := strings.Cut(to, "://"); scheme {
	case "kafka":
		if o.StateFile != "" {
			return nil, "", api.Errorf(api.Code_INVALID, "a sink to Kafka keeps its position there, and has no state file")
		}
		receiver, err := kafka.New(to, kafka.Config{Name: o.name(span, kafka.Topic(to)), User: o.User, Password: o.Password, TLS: o.TLS})
		return receiver, receiver.Place(), err
	case "http", "https":
		name := o.name(span, webhook.Place(to))
		if place = o.StateFile; place == "" {
			if place, err = defaultStateFile(name); err != nil {
				return nil, "", err
			}
		}
		receiver, err := webhook.New(to, webhook.Config{Name: name, Secret: o.Secret, StateFile: place, TLS: o.TLS})
		return receiver, place, err
	}
	return nil, "", api.Errorf(api.Code_INVALID, "a sink's receiver is kafka://HOST:PORT/TOPIC, or an http:// or https:// URL")
}

// name leaves out the cluster, so that a sink which meets another one finds its cursor refused, and does not start afresh.
// Positions are stored under it, so it must never change.
func (o Options) name(span waybill.Span, receiver string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %x %d %d %s", span.From, span.To, max(o.Part.Index, 1), max(o.Part.Of, 1), receiver))
	return cmp.Or(o.Name, fmt.Sprintf("waybill-%x", sum[:8]))
}

func defaultStateFile(name string) (string, error) {
	dir := os.Getenv("XDG_STATE_HOME")
	if dir == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", api.Errorf(api.Code_INVALID, "name a file for the sink's position, as with --state: %v", err)
		}
		dir = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(dir, "waybill", name+".json"), nil
}
