package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/socket"
)

const dialWithin = 10 * time.Second

// urlSyntax leaves room in a topic's name for cursorSuffix.
var urlSyntax = regexp.MustCompile(`^kafka://([^/?@]+)/([\w.-]{1,241})(?:\?(.*))?$`)

// parseURL returns the topic, and the options that reach its brokers. Its errors never repeat the URL, which may hold a secret by mistake.
func parseURL(raw string, cfg Config) (topic string, _ []kgo.Opt, _ error) {
	parts := urlSyntax.FindStringSubmatch(raw)
	if parts == nil {
		return "", nil, invalid("write kafka://HOST:PORT,.../TOPIC, with no user or password in it")
	}
	query, err := url.ParseQuery(parts[3])
	if err != nil {
		return "", nil, invalid("its options are malformed")
	}
	secure := query.Get("tls") == "true"
	for name, values := range query {
		if len(values) > 1 || name != "sasl" && (name != "tls" || !secure) {
			return "", nil, invalid("its only options are tls=true and sasl=plain|scram-sha-256|scram-sha-512")
		}
	}
	var config *tls.Config
	switch {
	case secure:
		config = cmp.Or(cfg.TLS, &tls.Config{})
	case cfg.TLS != nil:
		return "", nil, invalid("certificates need tls=true")
	}
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(parts[1], ",")...), kgo.ClientID("waybill"), kgo.Dialer(dialer(config))}
	if !query.Has("sasl") {
		return parts[2], options, nil
	}
	mechanism, err := mechanismOf(query.Get("sasl"), secure, cfg)
	return parts[2], append(options, kgo.SASL(mechanism)), err
}

func mechanismOf(name string, secure bool, cfg Config) (sasl.Mechanism, error) {
	if cfg.User == "" || cfg.Password == "" {
		return nil, invalid("sasl needs a user and a password, which the command takes from WAYBILL_KAFKA_USER and WAYBILL_KAFKA_PASSWORD")
	}
	switch login := (scram.Auth{User: cfg.User, Pass: cfg.Password}); strings.ToLower(name) {
	case "scram-sha-256":
		return login.AsSha256Mechanism(), nil
	case "scram-sha-512":
		return login.AsSha512Mechanism(), nil
	case "plain":
		if !secure {
			return nil, invalid("sasl=plain sends the password as it is, and so needs tls=true")
		}
		return plain.Auth{User: cfg.User, Pass: cfg.Password}.AsMechanism(), nil
	}
	return nil, invalid("sasl is plain, scram-sha-256 or scram-sha-512")
}

func invalid(why string) error { return api.Errorf(api.Code_INVALID, "invalid Kafka URL: %s", why) }

// dialer uses TLS unless config is nil.
func dialer(config *tls.Config) func(ctx context.Context, _, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialWithin)
		defer cancel()
		conn, err := socket.Dial(ctx, address)
		if err != nil || config == nil {
			return conn, err
		}
		named := config.Clone()
		host, _, _ := net.SplitHostPort(address) // It has been dialled.
		named.ServerName = cmp.Or(named.ServerName, host)
		secured := tls.Client(conn, named)
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secured, nil
	}
}
