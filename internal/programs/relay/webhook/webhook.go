// Package webhook is the receiver that posts versions to a URL, signed as Standard Webhooks prescribes, and keeps their position in a file.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

const (
	// batchBytes keeps most bodies under the megabyte that web servers take by default.
	batchBytes   = 384 << 10
	answerWithin = 30 * time.Second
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
	// unsaved, unless nil, is a later position than the one that was saved.
	unsaved *relay.Position
	saved   time.Time
}

// Place returns what identifies a valid URL's receiver. Its query may hold a token that changes.
func Place(raw string) string {
	place, _, _ := strings.Cut(raw, "?")
	_, place, _ = strings.Cut(place, "://")
	return place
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
	client := &http.Client{Transport: transport, Timeout: answerWithin, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Receiver{url: raw, name: cfg.Name, signer: signer, client: client, state: stateFile{path: cfg.StateFile}}, nil
}

// BatchBytes implements [relay.Receiver].
func (*Receiver) BatchBytes() int { return batchBytes }

// Open implements [relay.Receiver].
func (r *Receiver) Open(context.Context) (*relay.Position, error) {
	if err := r.catchUp(); err != nil {
		return nil, err
	}
	return r.state.load()
}

func (r *Receiver) catchUp() error {
	if r.unsaved == nil {
		return nil
	}
	return r.state.save(*r.unsaved)
}

// Close implements [relay.Receiver].
func (r *Receiver) Close() {
	r.client.CloseIdleConnections()
	_ = r.catchUp() // A failure only has some versions sent again.
	r.state.unlock()
}

// Deliver implements [relay.Receiver]. It returns once the receiver has accepted all versions, or has said that it is gone.
func (r *Receiver) Deliver(ctx context.Context, b *relay.Batch, failed func(error)) error {
	if len(b.Versions) > 0 {
		if err := r.send(ctx, b.Versions, b.Resolved, failed); err != nil {
			return err
		}
		if time.Since(r.saved) < saveEvery {
			r.unsaved = new(b.Position)
			return nil
		}
	}
	r.saved, r.unsaved = time.Now(), nil
	return r.state.save(b.Position)
}

// send repeats one message under one ID. If that is too large, it sends its halves.
func (r *Receiver) send(ctx context.Context, versions []waybill.Row, resolved waybill.Timestamp, failed func(error)) error {
	body, err := r.encode(versions, resolved)
	if err != nil {
		return err
	}
	id := fmt.Sprintf("msg_%.16x", sha256.Sum256(body))
	for failures := 1; ; failures++ {
		status, err := r.post(ctx, id, body)
		switch half := len(versions) / 2; {
		case status >= http.StatusOK && status < http.StatusMultipleChoices:
			return nil
		case status == http.StatusGone:
			return api.Errorf(api.Code_REFUSED, "the webhook answered 410 Gone, and so wants no more")
		case status == http.StatusRequestEntityTooLarge && half > 0:
			if err := r.send(ctx, versions[:half], 0, failed); err != nil {
				return err
			}
			return r.send(ctx, versions[half:], resolved, failed)
		case err == nil:
			err = fmt.Errorf("it answered %d %s", status, http.StatusText(status))
		}
		failed(api.Errorf(api.Code_UNAVAILABLE, "the webhook: %v", err))
		if !relay.Backoff.Wait(ctx, failures) {
			return api.AsError(cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
	}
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

func (r *Receiver) post(ctx context.Context, id string, body []byte) (status int, _ error) {
	now := time.Now()
	signature, err := r.signer.Sign(id, now, body)
	if err != nil {
		return 0, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return 0, withoutURL(err)
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(webhooks.HeaderWebhookID, id)
	req.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(webhooks.HeaderWebhookSignature, signature)
	resp, err := r.client.Do(req)
	if err != nil {
		return 0, withoutURL(err)
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, 64<<10) // That only lets the connection be used again.
	return resp.StatusCode, nil
}

func withoutURL(err error) error {
	if named, ok := errors.AsType[*url.Error](err); ok {
		return named.Err
	}
	return err
}
