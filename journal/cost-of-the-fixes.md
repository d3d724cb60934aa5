# What the fixes after the second release cost

We ran `deaddrop-lab bench workloads/calm.toml --period 8s`, with 100,000 clients, on an otherwise idle machine with 32 cores. The two commits took turns, three times each. These are all the runs.

| commit | server CPU time per round | latency of 99.9% of the replies |
|---|---|---|
| 0695a79b | 16.0, 16.2 and 15.7 s | 0.69, 0.70 and 0.68 s |
| 7af5b02d | 17.3, 15.4 and 16.7 s | 0.69, 0.64 and 0.70 s |

Every run committed its four rounds with no violation. The median time rose by 4%, but the ranges overlap, so three runs do not show a cost. Memory, calls between servers and clients' traffic did not change.
Each bug's [page](bugs/README.md) has the costs that a calm round does not show.
