// Command ycsb runs go-ycsb's core workloads A to F against a cluster, through the Go client.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/magiconair/properties"
	"github.com/pingcap/go-ycsb/pkg/client"
	"github.com/pingcap/go-ycsb/pkg/measurement"
	"github.com/pingcap/go-ycsb/pkg/prop"
	"github.com/pingcap/go-ycsb/pkg/util"
	_ "github.com/pingcap/go-ycsb/pkg/workload" // registers "core"
	"github.com/pingcap/go-ycsb/pkg/ycsb"

	"github.com/tallowmere/waybill"
)

// mixes are YCSB's core workloads. The files that come with go-ycsb pick keys uniformly and scan one
// row, which is easier; -p can set the same.
var mixes = map[rune]string{
	'A': "readproportion=0.5 updateproportion=0.5",
	'B': "readproportion=0.95 updateproportion=0.05",
	'C': "readproportion=1",
	'D': "readproportion=0.95 insertproportion=0.05 requestdistribution=latest",
	'E': "scanproportion=0.95 insertproportion=0.05 maxscanlength=100",
	'F': "readproportion=0.5 readmodifywriteproportion=0.5",
}

// With dataintegrity, go-ycsb checks each record that it reads, and exits at a wrong one.
const common = "readproportion=0 updateproportion=0 requestdistribution=zipfian dataintegrity=true"

type options struct {
	workloads                    string
	records, operations, threads int
	overrides                    []string
}

func main() {
	log.SetFlags(0)
	var o options
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "nodes to connect to, as `HOST:PORT,...`")
	flag.StringVar(&o.workloads, "workloads", "ABCDEF", "the `letters` of the workloads to run")
	flag.IntVar(&o.records, "records", 100_000, "how many records of 1 kB to load for each")
	flag.IntVar(&o.operations, "operations", 200_000, "how many operations to run in each")
	flag.IntVar(&o.threads, "threads", 64, "how many operations to have in flight")
	flag.Func("p", "set a go-ycsb property, as `NAME=VALUE`; may be repeated", func(setting string) error {
		o.overrides = append(o.overrides, setting)
		return nil
	})
	flag.Parse()
	if err := o.run(context.Background(), strings.Split(*endpoints, ",")); err != nil {
		log.Fatal(err)
	}
}

func (o options) run(ctx context.Context, endpoints []string) error {
	if o.workloads == "" || strings.Trim(strings.ToUpper(o.workloads), "ABCDEF") != "" {
		return fmt.Errorf("-workloads %q must be letters from A to F", o.workloads)
	}
	if o.threads < 1 || min(o.records, o.operations) < o.threads {
		return fmt.Errorf("-threads must be from 1 up to the number of records and of operations")
	}
	opening, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	db, err := waybill.Open(opening, endpoints)
	if err != nil {
		return err
	}
	defer db.Close()
	for _, name := range strings.ToUpper(o.workloads) {
		for _, phase := range []string{"load", "run"} {
			if _, err := o.runPhase(ctx, db, name, phase); err != nil {
				return fmt.Errorf("workload %c, %s: %w", name, phase, err)
			}
		}
	}
	return nil
}

// properties gives each workload a table of its own, so that none finds another's inserts.
func (o options) properties(name rune, phase string) (*properties.Properties, error) {
	p := properties.NewProperties()
	settings := fmt.Sprintf("%s %s table=ycsb-%c recordcount=%d operationcount=%d threadcount=%d dotransactions=%t",
		common, mixes[name], name, o.records, o.operations, o.threads, phase == "run")
	for _, setting := range append(strings.Fields(settings), o.overrides...) {
		key, value, found := strings.Cut(setting, "=")
		if _, _, err := p.Set(key, value); err != nil || !found {
			return nil, fmt.Errorf("the property %q is not NAME=VALUE", setting)
		}
	}
	return p, nil
}

func (o options) runPhase(ctx context.Context, db *waybill.DB, name rune, phase string) (*binding, error) {
	p, err := o.properties(name, phase)
	if err != nil {
		return nil, err
	}
	measurement.InitMeasure(p)
	workload, err := ycsb.GetWorkloadCreator("core").Create(p)
	if err != nil {
		return nil, err
	}
	defer workload.Close()
	b, began := &binding{db: db, codec: util.NewRowCodec(p)}, time.Now()
	client.NewClient(p, workload, client.DbWrapper{DB: b}).Run(ctx)
	fmt.Printf("%c %s of %s: %d calls in %.1f s, %d for absent records\n",
		name, phase, p.GetString(prop.TableName, ""), b.done.Load(), time.Since(began).Seconds(), b.unfound.Load())
	measurement.Output()
	if failure := b.failure.Load(); failure != nil {
		return nil, *failure
	}
	return b, nil
}
