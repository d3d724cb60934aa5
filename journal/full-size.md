# Two million connections on separate machines: not run

**There is no figure for the full size.** Nothing here shows ten calm rounds within 5 s, or fault rounds within 15 s, with 2,000,000
connections. We asked twice for small virtual machines, ten minutes apart, and none could be started.

| asked for | positions | load | in all |
|---|---|---|---|
| first | 60 × 2 cores each | 69 × 4 cores | 249 machines, 636 cores |
| second | 24 × 5, 24 × 4, 24 × 4 cores | 28 × 6 cores | 100 machines, 480 cores |

## The run that is still owed

```
deaddrop fleet plan hosts.toml workloads/full-size.toml plan --within 30s    # hosts.toml has connect = "75s"
deaddrop fleet run plan/HOST --data DATA --out out                           # on each host
deaddrop fleet judge plan gathered --json                                    # on a load host
```

Only `plan` has been run at this size. For 24 hosts a position it gives five gateways a host, and a run of ten minutes. Rounds 3 to 12
are the calm ones. In 13, 15 and 17 one host of each position, one with a replica, is to be killed, paused and cut from power as its
worker has peeled. By arithmetic, a gateway then holds 16,700 clients, and the record is 3.5 GB.
