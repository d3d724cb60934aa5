# What the new gateways cost

The goals for [tickets and datagrams](tickets-and-datagrams.md), and what we measured.
