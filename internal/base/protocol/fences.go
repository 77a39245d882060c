package protocol

// Fences has a primary stop its writes for a standby, and a standby ask before it takes over. An earlier node would take
// writes, or promote unasked.
const Fences Feature = V7

// Attempts ends an order to promote with its attempt, and has gossip carry news of fences. An earlier node would obey the order at any later time.
const Attempts Feature = V8
