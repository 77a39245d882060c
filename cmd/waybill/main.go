// Command waybill is Waybill's one binary: the server, the client and the tools around them.
package main

import (
	"os"

	"github.com/tallowmere/waybill/internal/programs/cli"
)

func main() { os.Exit(cli.Main()) }
