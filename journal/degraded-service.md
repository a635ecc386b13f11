# Writes and cold reads while many servers are down

`benchmarks/failures degraded cold` measures both.
