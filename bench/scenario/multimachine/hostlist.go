package multimachine

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/launcher"
)

// MaxMachineCount limits the entries of a host list.
const MaxMachineCount = 4096

// Machine is one entry of a host list.
type Machine struct {
	// Address is where the machine's clock probes are bound. Its nodes use the next ports.
	Address netip.AddrPort
	// Location limits the machine to the hosts of a zone, pod or rack, or to the VMs of a
	// pod (zone/pN/vms). A machine without one runs hosts that no location covers.
	Location string
}

// LoadHostList reads a file with one "HOST:PORT [LOCATION]" per line. Blank lines and text
// after # are ignored.
func LoadHostList(ctx context.Context, path string) ([]Machine, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var machines []Machine
	scanner := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		text, _, _ := strings.Cut(scanner.Text(), "#")
		fields := strings.Fields(text)
		if len(fields) == 0 {
			continue
		}
		machine, err := parseMachine(ctx, fields)
		if err == nil && len(machines) == MaxMachineCount {
			err = fmt.Errorf("a host list has at most %d machines", MaxMachineCount)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		machines = append(machines, machine)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	return machines, nil
}

func parseMachine(ctx context.Context, fields []string) (Machine, error) {
	if len(fields) > 2 {
		return Machine{}, fmt.Errorf("found %d fields, expected HOST:PORT and an optional location", len(fields))
	}
	name, portText, err := net.SplitHostPort(fields[0])
	if err != nil {
		return Machine{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Machine{}, fmt.Errorf("port is %q, expected 1 to %d", portText, math.MaxUint16)
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return Machine{}, err
	}
	if len(addresses) != 1 || addresses[0].Unmap().IsUnspecified() {
		return Machine{}, fmt.Errorf("%s resolves to %v, expected exactly one specific IPv4 address", name, addresses)
	}
	return Machine{netip.AddrPortFrom(addresses[0].Unmap(), uint16(port)), strings.Join(fields[1:], "")}, nil
}

// assignment says where each host of a fleet runs. Both slices are indexed by host.
type assignment struct {
	machines  []int
	addresses []netip.AddrPort
}

// assignHosts gives each host to the machines with the longest location that contains it, in turn.
func assignHosts(hosts []scenario.Host, machines []Machine) (assignment, error) {
	byLocation := map[string][]int{}
	for index, machine := range machines {
		byLocation[machine.Location] = append(byLocation[machine.Location], index)
	}
	var result assignment
	hostCounts, turns := make([]int, len(machines)), map[string]int{}
	for index := range hosts {
		location := hosts[index].Location
		for byLocation[location] == nil && location != "" {
			location = location[:max(strings.LastIndexByte(location, '/'), 0)]
		}
		group := byLocation[location]
		if group == nil {
			return assignment{}, fmt.Errorf("no machine covers %s, in %s", hosts[index].Name, hosts[index].Location)
		}
		machine := group[turns[location]%len(group)]
		base := machines[machine].Address
		port := int(base.Port()) + 1 + hostCounts[machine]*launcher.PortsPerHost
		if port+launcher.PortsPerHost-1 > math.MaxUint16 {
			return assignment{}, fmt.Errorf("machine %d (%s) needs ports above %d", machine, base, math.MaxUint16)
		}
		result.machines = append(result.machines, machine)
		result.addresses = append(result.addresses, netip.AddrPortFrom(base.Addr(), uint16(port)))
		turns[location]++
		hostCounts[machine]++
	}
	for index, machine := range machines {
		if machine.Location != "" && turns[machine.Location] == 0 {
			return assignment{}, fmt.Errorf("machine %d has location %q, which selects no host of the scenario", index, machine.Location)
		}
	}
	return result, nil
}
