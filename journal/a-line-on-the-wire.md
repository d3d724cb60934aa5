# Keeping the application off the wire

An observer sees when each client writes. If talking, a reply, or a busy application moved that moment, no noise would
hide it. These choices in `client` came from asking what could move it; none was timed on a real link.

- **Three fixed moments a round:** ask the application, build and store, send. Sending as soon as the application
  answers would show its speed. A late answer is thrown away, and the result says so. A disk that takes over a tenth
  of a period does delay the upload, but it writes the same number of bytes, once a round, whether idle or talking.
- **An idle onion is a message under a throwaway secret.** Filling the core with random bytes is as good on the wire,
  but is a second code path that does less work.
- **Results are stored until reported.** The simpler plan was to keep the onion until the application had its result,
  and claim it again after a restart. Then the number of claims would show how far behind the reader was.
- **A reader that falls 32 rounds behind loses the oldest results,** and is told how many. Blocking would stop the
  onions, and a queue with no limit is not allowed.
- **A new store sits out the open round.** Otherwise wiping a store and restarting draws a later offset, and builds a
  second onion for the same round. The price is that a first round takes up to one period longer.
- **Each start draws a new offset.** It was once kept for life: sixteen bits that named a line across Tor sessions. The stored number of
  the last round built is what rules out a second onion, and that onion keeps its old moment. In case the store is an old copy, a start
  in the second half of a window sits that round out.
- **The store holds one round's incoming body key, not the pair's secret,** so it does not undo a ratchet.

`TestTheWireIsTheSameWhateverTheApplicationDoes` runs eight lines for 42 rounds under a fake clock, over real TLS:
idle, talking, with slow and stuck callbacks, and with a slow disk. Their writes have the same sizes at the same times.
A fake clock cannot see the time that computing takes; the gap before sending is what covers that.
