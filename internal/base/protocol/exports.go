package protocol

// Exports has all nodes write Parquet files. An earlier node could neither adopt that job nor do its share.
const Exports Feature = V7
