// Package sink sends a Waybill change feed on to Kafka or a webhook, and resumes by itself. It is apart from the
// client so that other programs need not link a Kafka client. docs/tasks/sinks.md says what receivers get.
package sink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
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
	// A sink that has no position yet starts at the moment when it was first run, or after Since or Cursor, which are as in [waybill.FeedOptions].
	Since              waybill.Timestamp
	Cursor             waybill.Cursor
	Unproven, Relative bool
	// InitialScan has it begin with the rows as of that time. It cannot go with a Cursor.
	InitialScan bool

	// Name is what its position is kept under. The default depends on the span, the part and the topic or the webhook's host and path.
	Name string
	// Confirm overrules one refusal to start, whose message gives the code: of a position that was stored under another URL or
	// name, or of a topic that may have lost the position.
	Confirm string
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
	// Adopted, if set, is told next if that position names no owner, as those of earlier releases do. The sink takes it for its own.
	Adopted func(name string)
	// Watch, if set, is called at the interval WatchEvery, which is 10 s by default.
	Watch      func(Status)
	WatchEvery time.Duration
}

// Status says how far a sink has come: its Versions, Resolved time and Lag, whether it is Scanning, and any Problem that it keeps meeting.
type Status = relay.Status

// Run sends a span's versions to kafka://HOST:PORT,.../TOPIC exactly once, or to an http:// or https:// URL at least once. It outlasts
// any outage, and ends with its context's error. It fails with [waybill.ErrNotCovered] if the history after its position is too old or lost,
// with [waybill.ErrDamaged] if the position may have been lost, and with [waybill.ErrRefused] if that is another sink's, another
// copy has taken over, or the receiver refuses for good.
func Run(ctx context.Context, db *waybill.DB, span waybill.Span, to string, o Options) error {
	return RunConnecting(ctx, func(context.Context) (*waybill.DB, error) { return db, nil }, span, to, o)
}

// RunConnecting is [Run] for a cluster that may be down at the start. It calls connect until that returns a DB, which
// it does not close, or fails with an error that waiting does not mend.
func RunConnecting(ctx context.Context, connect func(context.Context) (*waybill.DB, error), span waybill.Span, to string, o Options) error {
	start := feed.Options{Span: keys.UserSpan(span.From, span.To), Since: uint64(o.Since), Cursor: string(o.Cursor), Unproven: o.Unproven, Part: rows.Part(o.Part)}
	if err := start.Validate(); err != nil {
		return err
	}
	if o.InitialScan && o.Cursor != "" {
		return api.Errorf(api.Code_INVALID, "an initial scan is of the present, or as of since, and cannot go with a cursor")
	}
	receiver, owner, err := o.receiver(span, to)
	if err != nil {
		return err
	}
	r := &relay.Relay{
		Connect: connect, Span: span, To: receiver, Owner: owner, Confirm: o.Confirm, InitialScan: o.InitialScan,
		Feed: waybill.FeedOptions{Since: o.Since, Cursor: o.Cursor, Unproven: o.Unproven, Relative: o.Relative, Part: o.Part},
	}
	forget := func() {}
	if _, remote := receiver.(*kafka.Receiver); remote && relay.StartsByTheClock(r.Feed) {
		r.FirstRun, forget = rememberFirstRun(owner, to)
	}
	r.Started = func(at *relay.Position) {
		forget()
		if o.Started != nil {
			o.Started(receiver.Place(), at != nil)
		}
		if o.Adopted != nil && at != nil && at.Owner == (relay.Owner{}) {
			o.Adopted(owner.Name)
		}
	}
	return r.Run(ctx, o.Watch, cmp.Or(max(o.WatchEvery, 0), 10*time.Second))
}

var nameSyntax = regexp.MustCompile(`^(\w[\w.-]{0,99})?$`)

func (o Options) receiver(span waybill.Span, to string) (_ relay.Receiver, owner relay.Owner, err error) {
	if !nameSyntax.MatchString(o.Name) {
		return nil, owner, api.Errorf(api.Code_INVALID, "a sink's name has up to 100 letters, digits, dots, hyphens and underscores")
	}
	switch scheme, _, _ := strings.Cut(to, "://"); scheme {
	case "kafka":
		if o.StateFile != "" {
			return nil, owner, api.Errorf(api.Code_INVALID, "a sink to Kafka keeps its position there, and has no state file")
		}
		topic := kafka.Topic(to)
		owner = relay.NewOwner(o.name(span, topic), topic, span, o.Part)
		receiver, err := kafka.New(to, kafka.Config{Name: owner.Name, User: o.User, Password: o.Password, Confirm: o.Confirm, TLS: o.TLS})
		return receiver, owner, err
	case "http", "https":
		path, query := webhook.Address(to)
		owner = relay.NewOwner(o.name(span, path), path+"?"+query, span, o.Part)
		cfg := webhook.Config{Name: owner.Name, Secret: o.Secret, StateFile: o.StateFile, TLS: o.TLS}
		// A name that has changed by mistake must not make a gap, so a new sink also says where it starts.
		cfg.MayBeNew = o.Name != "" && (o.InitialScan || o.Since != 0 || o.Cursor != "")
		if cfg.StateFile == "" {
			if cfg.StateFile, err = inStateDir(owner.Name + ".json"); err != nil {
				return nil, owner, err
			}
		}
		receiver, err := webhook.New(to, cfg)
		return receiver, owner, err
	}
	return nil, owner, api.Errorf(api.Code_INVALID, "a sink's receiver is kafka://HOST:PORT/TOPIC, or an http:// or https:// URL")
}

// name leaves out the cluster, so that a sink which meets another one finds its cursor refused, and does not start afresh.
// Positions are stored under it, so it must never change.
func (o Options) name(span waybill.Span, receiver string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %x %d %d %s", span.From, span.To, max(o.Part.Index, 1), max(o.Part.Of, 1), receiver))
	return cmp.Or(o.Name, fmt.Sprintf("waybill-%x", sum[:8]))
}
