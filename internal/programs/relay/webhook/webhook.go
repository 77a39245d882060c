// Package webhook is the receiver that posts versions to a URL, signed as Standard Webhooks prescribes, and keeps their position in a file.
package webhook

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

const (
	// batchBytes keeps most bodies under the megabyte that web servers take by default.
	batchBytes = 384 << 10
	// longestPause bounds what a Retry-After can ask for.
	longestPause = 5 * time.Minute
	// A message is divided after so many tries in a row that got no answer in time. One version is given up after so many 413s.
	slowTries, largeTries = 2, 3
	// saveEvery spaces out the saves of a position while versions keep coming. So much is sent again after a crash.
	saveEvery = 200 * time.Millisecond
)

// Config is what a Receiver needs beyond its URL.
type Config struct {
	// Name is in each message, since a resolved time holds only for the sink that sends it.
	Name string
	// Secret is "whsec_" and then the key in base64.
	Secret    string
	StateFile string
	// MayBeNew says that the sink is a new one if StateFile has the position of another name.
	MayBeNew bool
	// TLS may be nil, for the system's authorities.
	TLS *tls.Config
}

// Receiver implements [relay.Receiver].
type Receiver struct {
	url    string
	signer *webhooks.Webhook
	client *http.Client
	state  stateFile
	name   string
	// last, unless nil, is the last position that was delivered. It may be later than the one that was saved.
	last  *relay.Position
	saved time.Time
	// mostVersions bounds a message, for a receiver that is slow.
	mostVersions int
}

// Address returns a valid URL's host and path, and its query. That may name the receiver, or hold a token that changes.
func Address(raw string) (path, query string) {
	path, query, _ = strings.Cut(raw, "?")
	_, path, _ = strings.Cut(path, "://")
	return path, query
}

// New checks an http:// or https:// URL. No error of the receiver repeats it, since it may hold a token.
func New(raw string, cfg Config) (*Receiver, error) {
	parsed, err := url.Parse(raw)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return nil, api.Errorf(api.Code_INVALID, "invalid webhook URL: write https://HOST/PATH, with no user or password in it")
	}
	if cfg.TLS != nil && parsed.Scheme != "https" {
		return nil, api.Errorf(api.Code_INVALID, "invalid webhook URL: certificates need https://")
	}
	signer, err := webhooks.NewWebhook(cfg.Secret)
	if err != nil || !strings.HasPrefix(cfg.Secret, "whsec_") {
		return nil, api.Errorf(api.Code_INVALID, "a webhook needs a secret to sign with, such as whsec_$(openssl rand -base64 32), "+
			"which the command takes from WAYBILL_WEBHOOK_SECRET")
	}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: cfg.TLS, IdleConnTimeout: time.Minute,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return socket.Dial(ctx, address) },
	}
	// A redirect would turn the post into a get, whose success would pass for a delivery.
	client := &http.Client{Transport: transport, Timeout: relay.TakeWithin, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	state := stateFile{path: pathFor(cfg.StateFile, cfg.Name, cfg.MayBeNew)}
	return &Receiver{url: raw, name: cfg.Name, signer: signer, client: client, state: state, mostVersions: math.MaxInt}, nil
}

// Place implements [relay.Receiver].
func (r *Receiver) Place() string { return r.state.path }

// BatchBytes implements [relay.Receiver].
func (*Receiver) BatchBytes() int { return batchBytes }

// Open implements [relay.Receiver].
func (r *Receiver) Open(_ context.Context, accept func(*relay.Position) error) (*relay.Position, error) {
	if err := r.catchUp(); err != nil {
		return nil, err
	}
	at, err := r.state.load()
	if err != nil {
		return nil, err
	}
	return at, accept(at)
}

func (r *Receiver) catchUp() error {
	if r.last == nil {
		return nil
	}
	return r.state.save(*r.last)
}

// Close implements [relay.Receiver].
func (r *Receiver) Close() {
	r.client.CloseIdleConnections()
	_ = r.catchUp() // A failure only has some versions sent again.
	r.state.unlock()
}

// Deliver implements [relay.Receiver]. It returns once the receiver has accepted all versions, or has said that it is gone.
func (r *Receiver) Deliver(ctx context.Context, b *relay.Batch, failed func(error)) error {
	if err := r.sendAll(ctx, b.Versions, b.Resolved, failed); err != nil {
		return err
	}
	r.last = new(b.Position)
	if len(b.Versions) > 0 && time.Since(r.saved) < saveEvery {
		return nil
	}
	r.saved = time.Now()
	return r.state.save(b.Position)
}

// sendAll sends versions in as many messages as the receiver's pace calls for. Only the last has the resolved time.
func (r *Receiver) sendAll(ctx context.Context, versions []waybill.Row, resolved waybill.Timestamp, failed func(error)) error {
	for len(versions) > r.mostVersions {
		head, rest := versions[:r.mostVersions], versions[r.mostVersions:]
		if err := r.send(ctx, head, 0, failed); err != nil {
			return err
		}
		versions = rest
	}
	if len(versions) == 0 {
		return nil
	}
	return r.send(ctx, versions, resolved, failed)
}

// send repeats one message under one ID. If that is too large, or takes the receiver too long, it sends smaller ones.
func (r *Receiver) send(ctx context.Context, versions []waybill.Row, resolved waybill.Timestamp, failed func(error)) error {
	body, err := r.encode(versions, resolved)
	if err != nil {
		return err
	}
	id := fmt.Sprintf("msg_%.16x", sha256.Sum256(body))
	var slow, large int
	for failures := 1; ; failures++ {
		began := time.Now()
		got, err := r.post(ctx, id, body)
		took := time.Since(began)
		slow, large = inARow(slow, err != nil && took >= relay.TakeWithin), inARow(large, got.status == http.StatusRequestEntityTooLarge)
		switch half := len(versions) / 2; {
		case got.status >= http.StatusOK && got.status < http.StatusMultipleChoices:
			if took < relay.Quick && len(versions) == r.mostVersions {
				r.mostVersions *= 2
			}
			return nil
		case got.status == http.StatusGone:
			return api.Errorf(api.Code_REFUSED, "the webhook answered 410 Gone, and so wants no more")
		case large > 0 && half > 0:
			if err := r.sendAll(ctx, versions[:half], 0, failed); err != nil {
				return err
			}
			return r.sendAll(ctx, versions[half:], resolved, failed)
		case large == largeTries:
			return api.Errorf(api.Code_REFUSED, "the webhook answers 413 to a version of key %q alone: let it take a body of %d bytes", versions[0].Key, len(body))
		case slow == slowTries && half > 0:
			r.mostVersions = max(len(versions)/4, 1)
			return r.sendAll(ctx, versions, resolved, failed)
		case err == nil:
			err = fmt.Errorf("it answered %d %s", got.status, http.StatusText(got.status))
		}
		failed(api.Errorf(api.Code_UNAVAILABLE, "the webhook: %v", err))
		if !pace.Sleep(ctx, max(relay.Backoff.Delay(failures), min(got.pause, longestPause))) {
			return api.AsError(ctx.Err())
		}
	}
}

// inARow counts one more of something that has happened again, or starts anew.
func inARow(count int, again bool) int {
	if again {
		return count + 1
	}
	return 0
}

func (r *Receiver) encode(versions []waybill.Row, resolved waybill.Timestamp) ([]byte, error) {
	body := bytes.NewBuffer(fmt.Appendf(nil, `{"sink":%q,"versions":[`, r.name))
	for i, v := range versions {
		if i > 0 {
			body.WriteByte(',')
		}
		line := apijson.Change(&api.Version{Key: v.Key, Value: v.Value, Timestamp: uint64(v.Timestamp), Deleted: v.Deleted, Import: uint64(v.Import), Author: v.Author})
		if err := apijson.Write(body, line); err != nil {
			return nil, err
		}
	}
	body.WriteByte(']')
	if resolved != 0 {
		fmt.Fprintf(body, `,"resolved":"%d"`, uint64(resolved))
	}
	return append(body.Bytes(), '}'), nil
}

// answer is a receiver's status, and the pause that it asks for before the next try.
type answer struct {
	status int
	pause  time.Duration
}

func pauseIn(retryAfter string) time.Duration {
	if until, err := http.ParseTime(retryAfter); err == nil {
		return time.Until(until)
	}
	seconds, _ := strconv.ParseInt(retryAfter, 10, 32) // Anything else asks for none.
	return time.Duration(seconds) * time.Second
}

func (r *Receiver) post(ctx context.Context, id string, body []byte) (answer, error) {
	now := time.Now()
	signature, err := r.signer.Sign(id, now, body)
	if err != nil {
		return answer{}, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return answer{}, withoutURL(err)
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(webhooks.HeaderWebhookID, id)
	req.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(webhooks.HeaderWebhookSignature, signature)
	resp, err := r.client.Do(req)
	if err != nil {
		return answer{}, withoutURL(err)
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, 64<<10) // That only lets the connection be used again.
	return answer{resp.StatusCode, pauseIn(resp.Header.Get("Retry-After"))}, nil
}

func withoutURL(err error) error {
	if named, ok := errors.AsType[*url.Error](err); ok {
		return named.Err
	}
	return err
}
