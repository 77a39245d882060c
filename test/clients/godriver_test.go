//go:build clients

package clients

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// goDriver is the Go client's driver. It runs in the test's process.
type goDriver struct {
	out            io.Writer
	clients, talks sync.Map
}

type goClient struct {
	*waybill.DB
	timeout time.Duration
}

type goTalk struct {
	*goDriver
	name   string
	inbox  chan []string
	cancel context.CancelFunc
}

func startGoDriver(t *testing.T) (io.Writer, io.Reader) {
	orders, in := io.Pipe()
	out, answers := io.Pipe()
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	t.Cleanup(func() {
		cancel()
		in.Close()
		answers.Close()
	})
	go (&goDriver{out: answers}).listen(ctx, orders)
	return in, out
}

func (d *goDriver) listen(ctx context.Context, orders io.Reader) {
	lines := bufio.NewScanner(orders)
	for lines.Buffer(nil, 64<<20); lines.Scan(); {
		words := strings.Fields(lines.Text())
		switch c, known := d.talks.Load(words[0]); {
		case words[1] == "new":
			ctx, cancel := context.WithCancel(ctx)
			c := &goTalk{d, words[0], make(chan []string, 1024), cancel}
			d.talks.Store(c.name, c)
			go c.serve(ctx, words[2], words[3:])
		case known && words[1] == "cancel":
			c.(*goTalk).cancel()
		case known:
			c.(*goTalk).inbox <- words[1:]
		}
	}
}

func (c *goTalk) say(words ...any) {
	_, _ = c.out.Write(lineOf(c.name, words)) // It fails only once the test has ended.
}

func (c *goTalk) serve(ctx context.Context, op string, a []string) {
	defer c.talks.Delete(c.name)
	defer c.cancel()
	var result []any
	var err error
	if db, known := c.clients.Load(a[0]); known {
		result, err = c.call(ctx, op, db.(goClient), a[1:])
	} else {
		err = c.open(ctx, a)
	}
	id, _ := waybill.TxnIDOf(err)
	switch {
	case err == nil:
		c.say(append([]any{"ok"}, result...)...)
	case errors.Is(err, errThrow):
		c.say("err", "thrown", "-", []byte{})
	case errors.Is(err, context.Canceled):
		c.say("err", api.AsError(err).Code.Name(), cmp.Or(id, "-"), []byte(cancellation))
	default:
		c.say("err", api.AsError(err).Code.Name(), cmp.Or(id, "-"), []byte(err.Error()))
	}
}

func (c *goTalk) open(ctx context.Context, a []string) error {
	endpoints := strings.Split(a[0], ",")
	// The client learns the nodes' own addresses, and must not go round the proxies by them.
	options := []waybill.Option{waybill.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.Contains(endpoints, address) {
			return nil, errors.New("the address is not listed")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})}
	if dir := a[3][1:]; dir != "" {
		certs, err := waybill.LoadCerts(dir)
		if err != nil {
			return err
		}
		options = append(options, waybill.WithTLS(certs))
	}
	db, err := waybill.Open(ctx, endpoints, options...)
	if err == nil {
		c.clients.Store(c.name, goClient{db, time.Duration(number(a[1])) * time.Millisecond})
	}
	return err
}

func valueOf(row waybill.Row) any {
	if row.Deleted {
		return "-"
	}
	return row.Value
}

func (c *goTalk) call(endless context.Context, op string, db goClient, a []string) ([]any, error) {
	ctx, cancel := context.WithTimeout(endless, db.timeout)
	defer cancel()
	switch op {
	case "close":
		db.Close()
		return nil, nil
	case "get":
		row, err := db.GetRow(ctx, unhex(a[0]))
		if errors.Is(err, waybill.ErrNotFound) {
			row.Deleted, err = true, nil
		}
		return []any{valueOf(row), uint64(row.Timestamp)}, err
	case "many":
		var wanted [][]byte
		for _, word := range a[1:] {
			wanted = append(wanted, unhex(word))
		}
		rows, err := db.GetMany(ctx, wanted)
		values := make([]any, len(rows))
		for i, row := range rows {
			values[i] = valueOf(row)
		}
		return values, err
	case "count":
		rows, err := db.Count(ctx, waybill.Prefix(string(unhex(a[0]))))
		return []any{rows}, err
	case "wait":
		row, err := db.Wait(endless, unhex(a[0]), waybill.Timestamp(number(a[1])))
		return []any{row.Key, row.Value, uint64(row.Timestamp)}, err
	case "scan":
		return nil, c.scan(ctx, db, a)
	case "cursor":
		_, cursor, err := db.AsOf(0).WithCursor(ctx, waybill.Prefix(string(unhex(a[0]))))
		return []any{cursor}, err
	case "changes":
		if number(a[2]) > 0 {
			ctx = endless
		}
		return nil, c.changes(ctx, db, a)
	case "put":
		at, err := db.Put(ctx, unhex(a[0]), unhex(a[1]))
		return []any{uint64(at)}, err
	case "add":
		txn := waybill.NewTxn().IfAbsent(unhex(a[2])).Add(unhex(a[1]), 1).Put(unhex(a[2]), unhex(a[3]))
		if a[0] != "-" {
			txn.WithID(string(unhex(a[0])))
		}
		result, err := db.Exec(ctx, txn)
		if err != nil {
			return nil, err
		}
		return []any{uint64(result.Timestamp), string(result.Counters[0].Value)}, nil
	case "status":
		outcome, err := db.TxnStatus(ctx, a[0])
		return []any{outcome.State, uint64(outcome.Timestamp)}, err
	case "update":
		at, err := db.Update(ctx, c.run)
		return []any{uint64(at)}, err
	}
	return nil, errors.New("the Go driver has no " + op)
}

func (c *goTalk) scan(ctx context.Context, db goClient, a []string) error {
	var options []waybill.ScanOption
	if limit := int(number(a[2])); limit > 0 {
		options = append(options, waybill.Limit(limit))
	}
	if a[3] == "reverse" {
		options = append(options, waybill.Reverse())
	}
	for row, err := range db.Scan(ctx, waybill.Between(string(unhex(a[0])), string(unhex(a[1]))), options...) {
		if err != nil {
			return err
		}
		c.say("item", row.Key, row.Value, uint64(row.Timestamp))
	}
	return nil
}

func (c *goTalk) changes(ctx context.Context, db goClient, a []string) error {
	left := int(number(a[2]))
	for step, err := range db.Feed(ctx, waybill.Prefix(string(unhex(a[0]))), waybill.FeedOptions{Cursor: waybill.Cursor(a[1]), Follow: left > 0}) {
		if err != nil {
			return err
		}
		if step.Resolved != 0 {
			continue
		}
		c.say("item", step.Key, step.Value, uint64(step.Timestamp))
		left--
		if left == 0 {
			break
		}
	}
	return nil
}

func (c *goTalk) run(tx *waybill.Tx) error {
	c.say("run")
	for a := range c.inbox {
		if a[0] == "return" {
			break
		}
		if err := c.step(tx, a); err != nil {
			return err
		}
	}
	return nil
}

func readIn(get func([]byte) ([]byte, error), key []byte) (any, error) {
	value, err := get(key)
	if errors.Is(err, waybill.ErrNotFound) {
		return "-", nil
	}
	return value, err
}

func (c *goTalk) step(tx *waybill.Tx, a []string) error {
	switch a[0] {
	case "get", "lock":
		get := tx.Get
		if a[0] == "lock" {
			get = tx.GetForUpdate
		}
		value, err := readIn(get, unhex(a[1]))
		if err == nil {
			c.say("got", value)
		}
		return err
	case "put":
		return tx.Put(unhex(a[1]), unhex(a[2]))
	case "delete":
		return tx.Delete(unhex(a[1]))
	case "adds":
		key, err := unhex(a[1]), error(nil)
		for range number(a[2]) {
			err = cmp.Or(err, tx.Add(key, 1))
		}
		return err
	case "try":
		if c.step(tx, a[1:]) != nil {
			c.say("got", "caught")
		}
		return nil
	case "bad":
		return misuse(tx, a[1])
	case "fan":
		var workers errgroup.Group
		for worker := range number(a[2]) {
			workers.Go(func() error { return readAndWrite(tx, fmt.Appendf(unhex(a[1]), "%d/", worker), number(a[3])) })
		}
		return workers.Wait()
	case "stray":
		go readAndWrite(tx, unhex(a[1]), 1) //nolint:errcheck // That is the mistake under test.
		return nil
	}
	return errThrow
}

func misuse(tx *waybill.Tx, call string) (err error) {
	switch call {
	case "put":
		err = tx.Put(nil, nil)
	case "get":
		_, err = tx.Get(nil)
	default:
		for _, err = range tx.Scan(waybill.Between("z", "a")) {
			break
		}
	}
	return err
}

func readAndWrite(tx *waybill.Tx, prefix []byte, rows uint64) error {
	_, err := readIn(tx.Get, prefix)
	for i := range rows {
		err = cmp.Or(err, tx.Put(fmt.Appendf(nil, "%s%d", prefix, i), nil))
	}
	return err
}
