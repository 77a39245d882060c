// Package clusterid names clusters, and decides which of them a list of addresses means.
package clusterid

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/waybill/api"
)

// Header is where, in HTTP and in gRPC's metadata, a caller names the cluster that it expects and a node its own.
const Header = "waybill-cluster"

// Name returns an ID as users see it. Zero, which is no cluster, has the empty name.
func Name(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

// Parse is the reverse of Name.
func Parse(name string) (uint64, error) {
	id, _ := strconv.ParseUint(name, 16, 64)
	if !strings.EqualFold(Name(id), name) {
		return 0, api.Errorf(api.Code_INVALID, "%.40q is not a cluster's ID, which is the 16 hexadecimal digits that 'waybill status' shows", name)
	}
	return id, nil
}

// Check refuses a caller that expects another cluster than the node's. A node that has none serves nothing anyway.
func Check(expected string, own uint64) error {
	id, err := Parse(expected)
	if err == nil && id != 0 && own != 0 && id != own {
		return api.Errorf(api.Code_REFUSED, "this node belongs to cluster %s, not %s", Name(own), Name(id))
	}
	return err
}

// Answer is what the node at one address of a list has said.
type Answer struct {
	Address string
	Silent  bool
	// Cluster is empty if the node has none.
	Cluster string
	// Addresses are those that the node counts as its cluster's.
	Addresses []string
}

// Choose returns the cluster that a list of addresses means, or "" if no node that answers has one. It fails
// with REFUSED if the list is wrong, and with UNAVAILABLE if more nodes must answer before that can be told.
//
// Unless a cluster is expected, all that answer must agree. Since callers hear from different nodes at different
// times, that is not enough: the one stray address may be the only one that answers. So a cluster is also passed
// over if most of the list is silent and unknown to it. Only then is aliases asked for other spellings of an address.
func Choose(answers []Answer, expected string, aliases func(address string) []string) (string, error) {
	var first *Answer
	for i, a := range answers {
		switch {
		case a.Cluster == "":
		case a.Cluster == expected:
			return expected, nil
		case first == nil:
			first = &answers[i]
		case expected == "" && a.Cluster != first.Cluster:
			return "", api.Errorf(api.Code_REFUSED, "the listed nodes belong to different clusters, %s to %s and %s to %s: %s",
				first.Address, first.Cluster, a.Address, a.Cluster, advice)
		}
	}
	if first == nil {
		return "", nil
	}
	if expected != "" {
		code := api.Code_REFUSED
		if slices.ContainsFunc(answers, func(a Answer) bool { return a.Cluster == "" }) {
			code = api.Code_UNAVAILABLE
		}
		return "", api.Errorf(code, "no node of cluster %s answers, and the one at %s belongs to cluster %s", expected, first.Address, first.Cluster)
	}
	if unknown := strangers(answers, aliases); 2*len(unknown) > len(answers) {
		return "", api.Errorf(api.Code_UNAVAILABLE, "the node at %s belongs to cluster %s, but most of the listed nodes (%s) do not answer and are "+
			"unknown to it, so they may be another cluster: start them, or %s", first.Address, first.Cluster, strings.Join(unknown, ", "), advice)
	}
	return first.Cluster, nil
}

const advice = "correct the list, or name the cluster that you mean with --cluster"

// strangers returns the silent addresses that the cluster which answers does not know. Nothing can be told from
// a list that reaches the cluster by addresses that it does not know either, as through a tunnel or a proxy.
func strangers(answers []Answer, aliases func(string) []string) (unknown []string) {
	known, silent := map[string]bool{}, 0
	for _, a := range answers {
		if a.Silent {
			silent++
		} else if a.Cluster != "" {
			for _, address := range a.Addresses {
				known[address] = true
			}
		}
	}
	if 2*silent <= len(answers) {
		return nil
	}
	knows := func(address string) bool {
		return known[address] || slices.ContainsFunc(aliases(address), func(alias string) bool { return known[alias] })
	}
	if !slices.ContainsFunc(answers, func(a Answer) bool { return a.Cluster != "" && knows(a.Address) }) {
		return nil
	}
	for _, a := range answers {
		if a.Silent && !knows(a.Address) {
			unknown = append(unknown, a.Address)
		}
	}
	return unknown
}
