// Package metrics serves a node's health.Report over plain HTTP, to Prometheus and
// to whatever restarts nodes. It shows nothing else: the registry is its own, so
// neither etcd's metrics nor those of Go's runtime and the process are in it.
package metrics

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Handler serves /metrics, /healthz and /readyz. A node is healthy if it answers at all,
// because restarting one that is waiting for its peers would only do harm. It is ready
// once it has caught up, so that it is safe to restart the next node.
func Handler(report func() health.Report) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(report))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if waiting := report().Unready(); waiting != "" {
			http.Error(w, "waiting for "+waiting, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

type collector func() health.Report

// Describe sends nothing, since which metrics there are depends on the role.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	r := c()
	send := func(kind prometheus.ValueType, name string, value float64, help string, label ...string) {
		labels := prometheus.Labels{"node": r.Node.String(), "role": string(r.Node.Role), "position": strconv.Itoa(r.Node.Position)}
		if len(label) == 2 {
			labels[label[0]] = label[1]
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("deaddrop_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	send(gauge, "ready", boolValue(r.Unready() == ""), "1 if the node has caught up, so that it is safe to restart the next one.")
	send(gauge, "majority", boolValue(r.Majority), "1 if the node can reach a ledger that has a quorum.")
	send(gauge, "release_info", 1, "The release of the program that the node runs.", "release", r.Release)
	send(gauge, "format", float64(r.Format), "The format of the rounds that this program can replay.")
	send(gauge, "edition", float64(r.Edition), "The edition of the network configuration that is in force.")
	send(gauge, "newest_edition", float64(r.NewestEdition), "The newest edition that the node has.")
	send(gauge, "certificate_expiry_timestamp_seconds", float64(r.Expires.Unix()), "When the node's certificate, its issuer's, or a replica's lease expires.")
	send(gauge, "configuration_expiry_timestamp_seconds", float64(r.ConfigurationExpires.Unix()), "When the newest edition that the node has expires.")
	send(gauge, "clock_skew_seconds", r.Skew, "How far the machine's clock is ahead of the position's.")
	send(gauge, "period_seconds", r.Period, "The time between two rounds.")
	send(gauge, "first_round", float64(r.First), "The round that was open when the node started.")
	send(gauge, "open_round", float64(r.Open), "The round whose intake is open.")
	send(gauge, "last_good_round", float64(r.Good), "The last round that the node saw commit or, past position 1, sent replies for; 0 if none.")
	if r.DiskHeadroom != nil {
		send(gauge, "disk_headroom_ratio", *r.DiskHeadroom, "Free space on the data folder's disk, divided by the reserve that the node needs. At most 10.")
	}
	if r.Node.Position == 1 && r.Node.Role != netconf.Replica && r.Node.Role != netconf.Table {
		send(gauge, "disk_full", boolValue(r.DiskFull), "1 if the node's disk has too little room for more uploads.")
	}
	for moment, seconds := range latest(r) {
		send(gauge, "moment_seconds", seconds, "When each event happened in the last round, measured from its deadline, to 0.1 s.", "moment", string(moment))
	}
	if t := r.Table; t != nil {
		send(gauge, "table_served", boolValue(t.Served && !t.Isolated), "1 if the table server is in service, has the present issue's manifest and blocks, and can copy from another position.")
		send(gauge, "table_blocks", float64(t.Blocks), "The desks that have a block in the issue that is served.")
		send(gauge, "table_desks", float64(t.Desks), "The desks that are listed for the present issue.")
		const help = "Clients' reads of the table. One is refused if its issue is not served, or if it waits too long."
		send(counter, "table_reads_total", float64(t.Answered), help, "outcome", "answered")
		send(counter, "table_reads_total", float64(t.Refused), help, "outcome", "refused")
	}
	switch r.Node.Role {
	case netconf.Replica:
		send(gauge, "ledger_replicas", float64(r.Replicas), "How many replicas the position has.")
		send(gauge, "ledger_leader", boolValue(r.Leads), "1 if the replica leads the ledger.")
		if r.Node.Position == 1 {
			const help = "Rounds whose outcome the replica has seen."
			send(counter, "rounds_total", float64(r.Committed), help, "outcome", string(health.Committed))
			send(counter, "rounds_total", float64(r.Aborted), help, "outcome", string(health.Aborted))
			send(counter, "left_out_total", float64(r.LeftOut), "Uploads that a gateway admitted in time, and that their committed round lacked.")
		}
	case netconf.Worker:
		send(gauge, "spare", boolValue(r.Spare), "1 if the worker is drained and keeps nothing, so that it may be switched off.")
		send(counter, "backup_requests_total", float64(r.BackupRequests), "Times that the worker was asked to act as the backup of a slow or unresponsive worker.")
		if r.Node.Position == 1 {
			send(gauge, "lost_files", float64(r.LostFiles), "Reply tables and pages of boards that the worker should have, and of which no worker has a copy.")
		}
	case netconf.Gateway:
		send(gauge, "clients", float64(r.Clients), "TLS connections that the gateway holds.")
		send(gauge, "connection_slots", float64(r.Slots), "The most TLS connections that the gateway can hold.")
		send(gauge, "capacity", float64(r.Capacity), "The capacity of the whole network, in uploads per round.")
		send(gauge, "out_of_service", boolValue(r.OutOfService), "1 if the gateway is drained, or runs ahead of its edition.")
		send(gauge, "cut_off", boolValue(r.CutOff), "1 if the gateway reaches no worker.")
		const help = "Uploads that the gateway took in the last round that ended."
		send(gauge, "uploads", float64(r.DatagramUploads), help, "transport", "datagram")
		send(gauge, "uploads", float64(r.TLSUploads), help, "transport", "tls")
		send(gauge, "shed_ratio", r.Shed, "The fraction of clients that are told to sit out each round, because position 1 is overloaded.")
		send(counter, "refused_full_total", float64(r.RefusedFull), "Uploads that were refused because they lost the draw in a flooded round.")
		send(counter, "datagrams_dropped_total", float64(r.Dropped), "Datagrams that the kernel dropped before the gateway could read them.")
	}
}

// latest returns the moments of the last finished round, if the node took part in it.
func latest(r health.Report) map[health.Moment]float64 {
	for _, round := range slices.Backward(r.Rounds) {
		if round.Number+2 == r.Open || (round.Number+1 == r.Open && round.Number == r.Good) {
			return round.Moments
		}
	}
	return nil
}

func boolValue(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
