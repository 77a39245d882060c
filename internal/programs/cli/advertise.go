package cli

import (
	"net"
	"os"
)

// defaultAdvertise returns where others can reach a listener that was asked for at listen, and got bound. One on
// all interfaces goes by the address from which it reaches its join list, or else by the machine's name.
func defaultAdvertise(listen string, bound net.Addr, join []string) string {
	host, _, _ := net.SplitHostPort(listen) // A host's name outlasts its address.
	_, port, _ := net.SplitHostPort(bound.String())
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort(host, port)
	}
	host, _ = os.Hostname()
	for _, other := range join {
		route, err := net.Dial("udp", other) // This sends nothing.
		if err != nil {
			continue
		}
		own := route.LocalAddr().(*net.UDPAddr).IP
		route.Close()
		if host = own.String(); !own.IsLoopback() {
			break
		}
	}
	return net.JoinHostPort(host, port)
}
