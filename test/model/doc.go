// Package model searches every history of one range, under the rules for hedged reads, permits and five voters.
//
// It is a model of the rules and runs none of the product's code, so it can judge a rule before that is built. Each rule can be
// left out, and the search must then find a lost write, a stale read or a write beneath a read.
//
// A message takes effect at its receiver at once, and the sender may act on the answer at any later step, or never. That covers
// loss and delay. A rule that rests on monotonic clocks is an order between two steps: whoever holds a promise stops
// relying on it no later than its giver breaks free. No step takes any time, so a pause between any two is covered too.
//
// journal/decisions/slow-machines.md has the rules in words, the results, and what the model leaves out.
package model
