// Echo measures what a network allows: a bare TCP echo with the clients, rate and message sizes of the ledger workload.
//
//	echo -listen 127.0.0.1:7600
//	echo -servers 127.0.0.1:7600 -rates 100000,200000
//
// As in that workload the loop is open, each request has a goroutine, and latency counts from when it fell due. A
// request goes to any server through any handle. A handle has one connection to each server, and sends what has
// gathered at fixed intervals. Several client processes take -client, -clients and -meet.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

func main() {
	var c config
	var clients team.Config
	listen := flag.String("listen", "", "be a server at this address")
	servers := flag.String("servers", "", "the servers' addresses, with commas")
	rates := flag.String("rates", "10000", "requests a second from all clients, in turn")
	flag.IntVar(&c.handles, "handles", 1, "in this process")
	flag.DurationVar(&c.every, "every", 2*time.Millisecond, "how often a handle sends")
	flag.DurationVar(&c.duration, "duration", 5*time.Second, "of each rate")
	flag.IntVar(&clients.Index, "client", 0, "this process's number, from 0")
	flag.IntVar(&clients.Size, "clients", 1, "how many processes there are")
	flag.StringVar(&clients.Address, "meet", "", "where client 0 listens for the others")
	flag.BoolVar(&clients.Insecure, "insecure", false, "let -meet be beyond loopback")
	flag.Parse()
	if *listen != "" {
		listener, err := net.Listen("tcp", *listen)
		must(err)
		must(serve(listener))
	}
	c.servers = strings.Split(*servers, ",")
	members, ctx, err := team.Join(context.Background(), clients)
	must(err)
	defer members.Leave(nil)
	for text := range strings.SplitSeq(*rates, ",") {
		c.rate, err = strconv.ParseFloat(text, 64)
		must(err)
		figures, err := measure(ctx, members, c)
		must(err)
		must(json.NewEncoder(os.Stdout).Encode(figures))
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
