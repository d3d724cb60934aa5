// Package observer holds tests that watch whole messengers from outside: what an
// eavesdropper on the link sees, what a hostile contact sees, and what it costs to
// stay online.
//
// The first two run on a fake clock, against scripted gateways with real TLS,
// tickets and onions, so they demand exact equality. On that clock work takes no time:
// they cannot see a leak through how busy a processor is. The last runs real
// processes at the real period, and takes about ten minutes:
//
//	go test ./test/observer -tags cluster -run 'Cost|Traffic' -v
package observer
