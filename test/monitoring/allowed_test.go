package monitoring

import (
	"slices"
	"strings"
)

// A new metric, label, moment or field of a report fails the test until it is listed
// here. List it only if someone who watches the links could work it out, or if it
// has nothing to do with what rounds hold. journal/seeing.md has the reasons.
var (
	publicMetrics = strings.Fields(`ready majority release_info format edition newest_edition certificate_expiry_timestamp_seconds
		configuration_expiry_timestamp_seconds clock_skew_seconds period_seconds first_round open_round last_good_round disk_headroom_ratio moment_seconds
		ledger_leader ledger_replicas rounds_total backup_requests_total clients connection_slots spare
		out_of_service cut_off capacity uploads shed_ratio refused_full_total left_out_total datagrams_dropped_total disk_full lost_files`)
	tableMetrics = strings.Fields(`table_served table_blocks table_desks table_reads_total`) // only a network with a table has these
	allMetrics   = slices.Concat(publicMetrics, tableMetrics)

	publicMoments = `received|scattered|forwarded|returned|replied|committed|aborted|no_majority|` +
		`plan|keys|announcement|intake|input|replies|(offer|signature)_[123]`
	publicLabels = map[string]string{
		"node": `(replica|worker|gateway|table)\d+\.p[123]`, "role": `replica|worker|gateway|table`, "position": `[123]`,
		"outcome": `committed|aborted|answered|refused`, "moment": publicMoments, "transport": `datagram|tls`, "release": `\(devel\)|v\S+`,
	}
	publicFields = publicMoments + `|node|waiting|majority|leads|replicas|spare|format|edition|newest_edition|expires|configuration_expires|skew_s|disk_headroom|` +
		`period_s|first_round|open_round|last_good_round|stand_ins|rounds|number|moments|stood_for|slow|speeds|cores_s|link_s|uploads|left_out|left_out_round|broken_links|unreached|apart|unheard|bad_files|disk_full|lost_files|` +
		`release|gateway_releases|gateway\d+\.p1|sent_s|sent_last|` +
		`table|issue|served|blocks|desks|answered|refused`
)
