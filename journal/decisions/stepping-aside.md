# A slow server steps aside

**What holds now.** A server whose process has stood still for 100 ms counts as [slow](strain.md) at once, for 1.5 s, unless most of its peers stood still too. A slow server fails the health checks of balancers, and refuses nobody.
Three of 25 may be slow while up to seven are down.
