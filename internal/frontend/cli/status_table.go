package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

const defaultServerRowCount = 20

func (r statusResult) describeVolumeCheck() string {
	switch {
	case r.Inventory == nil:
		return "not checked: " + r.InventoryError
	case r.Inventory.WithoutPrimaryCount > 0:
		return r.Inventory.Describe() + `; "volease volume list --without-primary" names them`
	}
	return r.Inventory.Describe()
}

func (r statusResult) writeSummary(table io.Writer) {
	fmt.Fprintf(table, "Cluster %v, map version %d: %s\n", r.ClusterID, r.MapVersion, r.Health)
	fmt.Fprintf(table, "Acceptors: %d of %d ready\n", r.ReadyCount, len(r.Acceptors))
	fmt.Fprintf(table, "Cells: %d, of which %d degraded and %d without a majority\n", r.CellCount, r.DegradedCellCount, len(r.UnavailableCells))
	fmt.Fprintf(table, "Servers: %d, of which %d stopped renewing\n", len(r.Servers), r.SilentServerCount)
	fmt.Fprintf(table, "Leases: %d, of which %d overdue\n", r.LeaseCount, r.OverdueCount)
	if description := r.Failover.Describe(); description != "" {
		fmt.Fprintln(table, "Fast failover:", description)
	}
	fmt.Fprintln(table, "Volumes without a primary:", r.describeVolumeCheck())
	if r.AtRiskCellCount > 0 {
		fmt.Fprintf(table, "One more failure would lose the majority in %d of %d cells.\n", r.AtRiskCellCount, r.CellCount)
	}
	for _, finding := range r.ListFindings() {
		fmt.Fprintln(table, finding+".")
	}
}

func (r statusResult) writeAcceptors(table io.Writer) {
	fmt.Fprintln(table, "\nNAME\tLOCATION\tADDRESS\tMAP\tCELLS\tRECORDS\tMARGIN\tKEYS\tBUILD\tUPTIME\tSTATE")
	for _, acceptor := range r.Acceptors {
		fmt.Fprintf(table, "%s\t%s\t%v\t", acceptor.Name, acceptor.Location, acceptor.Address)
		if acceptor.Error != "" {
			fmt.Fprint(table, "-\t-\t-\t-\t-\t-\t-\t")
		} else {
			fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%s\t%s\t%s\t", acceptor.MapVersion, acceptor.CellCount, acceptor.RecordCount,
				formatPositiveDuration(acceptor.MinRenewalMargin), formatKeyIDs(acceptor.Status), acceptor.BuildVersion,
				formatPositiveDuration(acceptor.Uptime.Round(time.Second)))
		}
		fmt.Fprintln(table, acceptor.Describe())
	}
}

func (r statusResult) writeServers(table io.Writer, listsAll bool) {
	servers := r.Servers
	if len(servers) == 0 {
		return
	}
	if !listsAll {
		servers = servers[:min(len(servers), defaultServerRowCount)]
	}
	hasFailover := r.Failover.ServerCount > 0
	fmt.Fprint(table, "\nSERVER\tLEASES\tOVERDUE\tLAST HEARD\t")
	if hasFailover {
		fmt.Fprint(table, "FAILOVER\tLAPSES\tSUSPENSIONS\t")
	}
	fmt.Fprintln(table, "STATE")
	for _, server := range servers {
		fmt.Fprintf(table, "%s\t%d\t%d\t%v ago\t", server.Name, server.LeaseCount, server.OverdueCount, server.SilentFor.Round(time.Second))
		if failover := server.Failover; hasFailover {
			fmt.Fprintf(table, "%s\t%d\t%d\t", cmp.Or(failover.Mode, "-"), failover.LapseCount, failover.SuspensionCount)
		}
		fmt.Fprintln(table, server.Describe())
	}
	if omittedCount := len(r.Servers) - len(servers); omittedCount > 0 {
		fmt.Fprintf(table, "%d more, none of them worse; --all-servers lists them.\n", omittedCount)
	}
}

// formatPositiveDuration returns duration in milliseconds, or "-" if it is not positive.
func formatPositiveDuration(duration time.Duration) string {
	if duration <= 0 {
		return "-"
	}
	return duration.Round(time.Millisecond).String()
}

// formatKeyIDs marks the primary key with "*".
func formatKeyIDs(status control.Status) string {
	ids := make([]string, len(status.KeyIDs))
	for index, id := range status.KeyIDs {
		if ids[index] = strconv.FormatUint(uint64(id), 10); id == status.PrimaryKeyID {
			ids[index] += "*"
		}
	}
	return strings.Join(ids, ",")
}
