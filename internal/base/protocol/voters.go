package protocol

// FiveVoters lets a range have five voters. An earlier node would miscount their votes, and take two of them away.
const FiveVoters Feature = V7

// LeaseZones keeps leases in some zones. An earlier node would give them away again.
const LeaseZones Feature = V7
