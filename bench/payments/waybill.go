package payments

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
)

const handles = 16

// cluster keeps numbers as decimal digits. An entry or an event lists, as JSON, what it added to which keys.
type cluster struct {
	*system.Waybill
	handles []*waybill.DB
}

func key(table string, n int) []byte { return fmt.Appendf(nil, "%s/%06d", table, n) }

// plus takes a value that is no number for zero, which the audit then finds.
func plus(value []byte, change int) []byte {
	n, _ := strconv.Atoi(string(value))
	return strconv.AppendInt(nil, int64(n+change), 10)
}

func (t transfer) keys() [][]byte {
	keys := make([][]byte, len(t.accounts))
	for leg, account := range t.accounts {
		keys[leg] = key("account", account)
	}
	return keys
}

func (t transfer) entry() (name, value []byte) {
	for leg, key := range t.keys() {
		value = fmt.Appendf(value, `,"%s":%d`, key, t.change(leg))
	}
	if t.counted {
		value = fmt.Appendf(value, `,"%s":1`, key("total", 0))
	}
	value[0] = '{'
	return fmt.Appendf(key("entry", scatter(t.id)), "/%d", t.id), append(value, '}')
}

func (p post) event() (name, value []byte) {
	value = fmt.Appendf(nil, `{"%s":1`, key("header", p.header))
	for _, total := range p.totals {
		value = fmt.Appendf(value, `,"%s":1`, key("total", total))
	}
	return fmt.Appendf(key("event", p.header), "/%d", p.id), append(value, '}')
}

func startWaybill(ctx context.Context, config system.Config) (store, error) {
	config.WaybillPort = config.Port
	w, err := config.StartWaybill(ctx, false)
	if err != nil {
		return nil, err
	}
	c := &cluster{Waybill: w}
	if err := c.prepare(ctx); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) prepare(ctx context.Context) error {
	var cuts [][]byte
	zeros := waybill.NewTxn()
	for _, table := range []struct {
		name         string
		keys, ranges int
		loaded       bool
	}{{"account", accounts, 64, true}, {"entry", headers, 8, false}, {"event", headers, 8, false}, {"header", headers, 8, true}, {"total", totals, totals, true}} {
		for i := range table.ranges {
			cuts = append(cuts, key(table.name, i*table.keys/table.ranges))
		}
		for i := 0; i < table.keys && table.loaded; i++ {
			zeros.Put(key(table.name, i), []byte("0"))
		}
	}
	if _, err := c.DB.Exec(ctx, zeros); err != nil {
		return err
	}
	if err := c.DB.Split(ctx, cuts...); err != nil {
		return err
	}
	for i, cut := range cuts { // The leases would otherwise spread during the first points.
		if err := c.DB.TransferLease(ctx, cut, 1+i%3); err != nil {
			return err
		}
	}
	for range handles {
		db, err := c.Cluster.Open(ctx)
		if err != nil {
			return err
		}
		c.handles = append(c.handles, db)
	}
	return nil
}

func (c *cluster) close() {
	for _, db := range c.handles {
		db.Close()
	}
	c.Close()
}

// disturb kills a node and starts it again at once. It then moves ten leases a second, of accounts that transfers draw.
func (c *cluster) disturb(ctx context.Context) error {
	victim := c.Cluster.Nodes[rand.N(len(c.Cluster.Nodes))]
	victim.Kill()
	if err := victim.Start(); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		move, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		_ = c.DB.TransferLease(move, key("account", zipf(0)), 1+rand.N(len(c.Cluster.Nodes))) // The node may not be back yet.
		cancel()
	}
	return nil
}

func errStyle(style string) error { return fmt.Errorf("this shape has no style %q; see --help", style) }

// readers read a transfer's accounts in the styles of the Go client.
var readers = map[string]func(*waybill.Tx, [][]byte) ([]waybill.Row, error){
	"lock": inTurn((*waybill.Tx).GetForUpdate), "add": inTurn((*waybill.Tx).GetForUpdate), "many": (*waybill.Tx).GetManyForUpdate,
	"get": inTurn((*waybill.Tx).Get), "begin": inTurn((*waybill.Tx).Get),
}

func inTurn(get func(*waybill.Tx, []byte) ([]byte, error)) func(*waybill.Tx, [][]byte) ([]waybill.Row, error) {
	return func(tx *waybill.Tx, keys [][]byte) (rows []waybill.Row, err error) {
		rows = make([]waybill.Row, len(keys))
		for i := 0; i < len(keys) && err == nil; i++ {
			rows[i].Value, err = get(tx, keys[i])
		}
		return rows, err
	}
}

func (c *cluster) transfer(ctx context.Context, style string, caller int, t transfer) (runs int, err error) {
	if style == "mixed" {
		style = [...]string{"lock", "lock", "get", "get", "many", "begin"}[t.id%6]
	}
	if style == "http" || style == "httplock" {
		return transferByHTTP(ctx, c.Cluster.Nodes[caller%len(c.Cluster.Nodes)].HTTP, style == "httplock", t)
	}
	db, keys, read := c.handles[caller%handles], t.keys(), readers[cmp.Or(style, "lock")]
	if read == nil {
		return 0, errStyle(style)
	}
	t.counted = style == "add"
	move := func(tx *waybill.Tx) error {
		runs++
		rows, err := read(tx, keys)
		if err != nil {
			return err
		}
		time.Sleep(t.think)
		for leg, key := range keys {
			err = cmp.Or(err, tx.Put(key, plus(rows[leg].Value, t.change(leg))))
		}
		if t.counted {
			err = cmp.Or(err, tx.Add(key("total", 0), 1))
		}
		return cmp.Or(err, tx.Put(t.entry()))
	}
	if style != "begin" {
		_, err = db.Update(ctx, move)
		return runs, err
	}
	for {
		tx := db.Begin(ctx)
		err = move(tx)
		if err == nil {
			_, err = tx.Commit()
		}
		tx.Rollback()
		if !errors.Is(err, waybill.ErrConflict) && !errors.Is(err, waybill.ErrAborted) {
			return runs, err
		}
	}
}

func (c *cluster) post(ctx context.Context, style string, caller int, p post) (int, error) {
	db, header, txn := c.handles[caller%handles], key("header", p.header), waybill.NewTxn()
	switch style {
	case "", "exec":
	case "add":
		return postByUpdate(ctx, db, p)
	case "id":
		txn.WithID(fmt.Sprint("post-", p.id))
	default:
		return 0, errStyle(style)
	}
	old, err := db.Get(ctx, header)
	if err != nil {
		return 1, err
	}
	txn.IfValue(header, old).Put(header, plus(old, 1)).Put(p.event())
	for _, total := range p.totals {
		txn.Add(key("total", total), 1)
	}
	_, err = db.Exec(ctx, txn)
	return 1, err
}

func postByUpdate(ctx context.Context, db *waybill.DB, p post) (runs int, err error) {
	_, err = db.Update(ctx, func(tx *waybill.Tx) error {
		runs++
		header := key("header", p.header)
		old, err := tx.GetForUpdate(header)
		for _, total := range p.totals {
			err = cmp.Or(err, tx.Add(key("total", total), 1))
		}
		return cmp.Or(err, tx.Put(header, plus(old, 1)), tx.Put(p.event()))
	})
	return runs, err
}

func (c *cluster) audit(ctx context.Context) (wrong, rows int, _ error) {
	owed := map[string]int{}
	for row, err := range c.DB.Scan(ctx, waybill.Span{}) {
		if err != nil {
			return 0, 0, err
		}
		var changes map[string]int
		if strings.HasPrefix(string(row.Value), "{") {
			err, rows = json.Unmarshal(row.Value, &changes), rows+1
		} else {
			var n int
			n, err = strconv.Atoi(string(row.Value))
			owed[string(row.Key)] -= n
		}
		if err != nil {
			return 0, 0, fmt.Errorf("key %q: %w", row.Key, err)
		}
		for name, change := range changes {
			owed[name] += change
		}
	}
	for _, n := range owed {
		if n != 0 {
			wrong++
		}
	}
	return wrong, rows, nil
}
