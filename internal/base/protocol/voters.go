package protocol

// FiveVoters lets a range have five voters. An earlier node would miscount their votes, and take two of them away.
const FiveVoters Feature = V7

// LeaseZones keeps leases in some zones. An earlier node would give them away again.
const LeaseZones Feature = V7

// FiveVotersWithoutZones gives the cluster's own ranges five voters among nodes that name no zones. An earlier node would
// take two of them away again.
const FiveVotersWithoutZones Feature = V8
