package protocol

// IDsInEveryBackup has a backup of some keys list the own IDs that have outcomes. An earlier node would export their results too.
const IDsInEveryBackup Feature = V6

// TwinAnchors has every holder find a name's outcomes whether or not it had prefixes then. An earlier one would apply a repeat again.
const TwinAnchors Feature = V6
