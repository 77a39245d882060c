package protocol

// IDsInEveryBackup has a backup of some keys list the own IDs that have outcomes. An earlier node would export their results too.
const IDsInEveryBackup Feature = V6
