package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	// Each order has so many shipments, which lie all over their prefix.
	perOrder = 20
	// The writes come from so many callers, each of which waits so long between its starts.
	indexWriters, indexWriteGap = 100, 10 * time.Millisecond
)

// indexRun is the measurements of indexes, on one cluster.
type indexRun struct {
	*bench
	*system.Waybill
}

// withIndexes runs some steps on a new cluster.
func (b *bench) withIndexes(ctx context.Context, steps ...func(indexRun, context.Context) error) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i](indexRun{b, w}, ctx)
	}
	return err
}

func (b *bench) index(ctx context.Context) error {
	return b.withIndexes(ctx, indexRun.importAll, indexRun.lookUpOrders, indexRun.writeAndFill, indexRun.checkAll)
}

func (b *bench) indexImport(ctx context.Context) error {
	return b.withIndexes(ctx, indexRun.importAll, indexRun.lookUpOrders)
}

func (b *bench) indexBeside(ctx context.Context) error { return b.withIndexes(ctx, indexRun.putBeside) }

func (r indexRun) create(ctx context.Context, prefix string) error {
	return errorOf(r.DB.CreateIndex(ctx, waybill.Index{Name: prefix, Prefix: []byte(prefix + "/"), Fields: []string{"order"}}, waybill.IndexOptions{}))
}

func (r indexRun) importAll(ctx context.Context) error {
	return errors.Join(r.importOrders(ctx, "plain", 0), r.importOrders(ctx, "plain", 1),
		r.create(ctx, "indexed"), r.importOrders(ctx, "indexed", 0), r.importOrders(ctx, "indexed", 1))
}

func (r indexRun) writeAndFill(ctx context.Context) error {
	return errors.Join(r.reportWrites(ctx, "put-indexed", r.putUnder("indexed")), r.reportWrites(ctx, "move-by-hand", r.moveByHand),
		costed("waybill", "backfill", r.Waybill, func() error { return r.create(ctx, "plain") }))
}

func (r indexRun) checkAll(ctx context.Context) error {
	for _, name := range []string{"indexed", "plain"} {
		if found, err := r.DB.CheckIndex(ctx, name); err != nil || found.Missing > 0 || found.Rows != uint64(2*r.rows) {
			return errors.Join(fmt.Errorf("the index %s has %+v, so no figure counts", name, found), err)
		}
	}
	return nil
}

// putBeside times the same puts while another prefix has a whole index, and while it has none. A put grows dearer as the nodes
// fill, so the rounds go without, with, with, without, and so on.
func (r indexRun) putBeside(ctx context.Context) error {
	const rounds, settle = 12, 2 * time.Second
	err := errors.Join(r.importOrders(ctx, "plain", 0), r.importOrders(ctx, "other", 0))
	for round := 0; round < rounds && err == nil; round++ {
		name := "put-beside-an-index"
		switch round % 4 {
		case 0:
			name = "put-with-no-index"
		case 1:
			err = r.create(ctx, "other")
		case 3:
			name, err = "put-with-no-index", errorOf(r.DB.DropIndex(ctx, "other", waybill.IndexOptions{}))
		}
		time.Sleep(settle)
		if err == nil {
			err = r.reportWrites(ctx, name, r.putUnder("plain"))
		}
	}
	return err
}

func shipmentOf(order int, random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"status":"booked","order":"O-%09d","notes":"%s"}`, order, bulkValue(random, 192))
}

// importOrders imports one of two files, whose keys follow each other and whose orders alternate. So the second one's entries fall among the first's.
func (r indexRun) importOrders(ctx context.Context, prefix string, part int) error {
	return withFile(func(file *bufio.Writer) {
		random := rand.New(rand.NewPCG(r.seed, uint64(part)))
		for n, i := range random.Perm(r.rows) {
			line, _ := json.Marshal(map[string]string{"key": string(bulkKey(prefix+"/", part*r.rows+i)), "value": string(shipmentOf(n/perOrder*2+part, random))})
			fmt.Fprintf(file, "%s\n", line)
		}
	}, func(file *os.File) error {
		return costed("waybill", fmt.Sprintf("import-%s-%d", prefix, part+1), r.Waybill, func() error {
			return errorOf(r.DB.ImportFiles(ctx, []string{file.Name()}, waybill.ImportOptions{Format: "jsonl"}))
		})
	})
}

func (r indexRun) anyOrder() int { return rand.IntN(r.rows / perOrder * 2) }

func (r indexRun) lookUpOrders(ctx context.Context) error {
	conn, err := grpc.NewClient(r.Cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	count := func(rows iter.Seq2[waybill.Row, error]) (n int, err error) {
		for _, err = range rows {
			n++
		}
		return n, err
	}
	for name, lookUp := range map[string]func(order string) (int, error){
		"lookup-go": func(order string) (int, error) { return count(r.DB.Lookup(ctx, waybill.Where("indexed", order))) },
		"lookup-grpc": func(order string) (int, error) {
			page, err := api.NewKVClient(conn).Lookup(ctx, &api.LookupRequest{Index: "indexed", Equals: []string{`"` + order + `"`}})
			return len(page.GetRows()), err
		},
	} {
		var took loadgen.Latencies
		for began := time.Now(); time.Since(began) < r.duration; {
			started := time.Now()
			if n, err := lookUp(fmt.Sprintf("O-%09d", r.anyOrder())); err != nil || n != perOrder {
				return errors.Join(fmt.Errorf("%s found %d rows", name, n), err)
			}
			took = append(took, time.Since(started))
		}
		reportLatencies(name, took)
	}
	return nil
}

type orderWrite func(context.Context, *rand.Rand) error

func (r indexRun) putUnder(prefix string) orderWrite {
	return func(ctx context.Context, random *rand.Rand) error {
		return errorOf(r.DB.Put(ctx, bulkKey(prefix+"/", random.IntN(2*r.rows)), shipmentOf(r.anyOrder(), random)))
	}
}

// moveByHand is a hand-over's work: it reads a row, changes it, and moves a key of the program's own index.
func (r indexRun) moveByHand(ctx context.Context, random *rand.Rand) error {
	key, value := bulkKey("plain/", random.IntN(2*r.rows)), shipmentOf(r.anyOrder(), random)
	entry := func(value []byte) []byte { return fmt.Appendf(nil, "by-order/%.42s/%s", value, key) }
	return errorOf(r.DB.Update(ctx, func(tx *waybill.Tx) error {
		old, err := tx.GetForUpdate(key)
		return errors.Join(err, tx.Delete(entry(old)), tx.Put(entry(value), nil), tx.Put(key, value))
	}))
}

// reportWrites reports the latency of one kind of write at a steady rate, and all the servers' CPU time for each.
func (r indexRun) reportWrites(ctx context.Context, name string, write orderWrite) error {
	before, err := system.Measure(r.Waybill)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var took loadgen.Latencies
	var writers errgroup.Group
	for range indexWriters {
		writers.Go(func() error {
			random, began := rand.New(rand.NewPCG(r.seed, rand.Uint64())), time.Now()
			for due := began.Add(rand.N(indexWriteGap)); due.Sub(began) < r.duration; due = due.Add(indexWriteGap) {
				time.Sleep(time.Until(due))
				started := time.Now()
				if err := write(ctx, random); err != nil {
					return err
				}
				mu.Lock()
				took = append(took, time.Since(started))
				mu.Unlock()
			}
			return nil
		})
	}
	err = writers.Wait()
	after, failure := system.Measure(r.Waybill)
	reportLatencies(name, took)
	report("waybill", name+"-cpu", (after.CPUSeconds-before.CPUSeconds)/float64(len(took))*1e6, "µs")
	return errors.Join(err, failure)
}
