# Where the time of a full-size storm goes

## The question

One machine cannot hold 2,000,000 connections, and its processes share their cores and never wait for a wire. So only
many machines can answer this: when 500 services with 1,000,000 connections move at once, which phase takes the time,
what do the machines do meanwhile, and why are the last ones last? And what limits the storm once the scheduler's pacing is off?
