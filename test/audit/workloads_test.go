//go:build long

package audit

import "time"

const defaultLeaseDuration = 10 * time.Second

type round struct {
	name string
	run  func(*cluster)
}

// workload describes one cluster, its clients and its faults.
type workload struct {
	name                                             string
	lease                                            time.Duration
	podCount, acceptorCount, serverCount, agentCount int
	agentRole                                        string
	// The first contendedCount volumes have every server and agent as a candidate, and the first
	// commandCount also a `volease run`. The bulk volumes are in addition to volumeCount.
	volumeCount, contendedCount, commandCount, bulkVolumeCount int
	// With hasOldNodes, the acceptors and all agents but one start as -old-commit.
	// With hasGRPCClients, half of the agents' clients use gRPC.
	hasOldNodes, hasGRPCClients, expectsLapsedRecords bool
	// With usesFastFailover, all agents and all servers but the first have a failover timeout, and the last agent's client has a session.
	usesFastFailover bool
	// quietDuration is the time without faults before each round.
	quietDuration      time.Duration
	rounds             []round
	inapplicableChecks []string
}

// listWorkloads is in the order of the starts. The bulk acquisitions of the first then coincide with the lightest ones.
func listWorkloads() []workload {
	return []workload{{
		// Each fault follows a quiet lease duration, so some begin when a restarted acceptor votes but still lacks records.
		name: "four-pods", lease: defaultLeaseDuration, podCount: 4, acceptorCount: 8, serverCount: 6, agentCount: 2, agentRole: roleAgentClient,
		volumeCount: 360, contendedCount: 90, bulkVolumeCount: 6000, quietDuration: defaultLeaseDuration, expectsLapsedRecords: true,
		rounds: []round{
			{"crash two acceptors", (*cluster).crashTwoAcceptors}, {"crash a pod", (*cluster).crashPod},
			{"isolate a pod", (*cluster).isolatePod}, {"restart a witness and isolate a pod", (*cluster).restartWitnessAndIsolatePod},
			{"pause acceptors in turn", (*cluster).pauseAcceptorsInTurn}, {"pause all servers", (*cluster).pauseAllServers},
			{"cancel a bulk acquisition", (*cluster).cancelBulkAcquisition}, {"crash in a bulk acquisition", (*cluster).crashInBulkAcquisition},
		},
		inapplicableChecks: []string{"P3 restart wait"},
	}, {
		name: "one-pod", lease: *leaseDuration, podCount: 1, acceptorCount: 7, serverCount: 6, agentCount: 2, agentRole: roleAgentClient,
		volumeCount: 3000, commandCount: 4, quietDuration: 2 * time.Second,
		rounds: []round{
			{"crash a server and a minority", (*cluster).crashServerAndMinority}, {"pause servers", (*cluster).pauseServers},
			{"isolate a rack", (*cluster).isolateRack}, {"cut one direction, with loss", (*cluster).cutOneDirectionWithLoss},
			{"separate the servers", (*cluster).separateServers}, {"crash an agent and a client", (*cluster).crashAgentAndClient},
			{"restart a majority", (*cluster).restartMajority}, {"split the cluster", (*cluster).splitCluster},
			{"flap nodes", (*cluster).flapNodes}, {"change the map", (*cluster).changeMap},
		},
	}, {
		name: "fast-failover", lease: 4 * time.Second, podCount: 1, acceptorCount: 7, serverCount: 5, agentCount: 3, agentRole: roleAgentClient,
		volumeCount: 400, quietDuration: 4 * time.Second, usesFastFailover: true, hasGRPCClients: true,
		rounds: []round{
			{"crash a server and an agent", (*cluster).crashFastNodes}, {"hang a server and an agent", (*cluster).hangFastNodes},
			{"isolate a server and an agent", (*cluster).isolateFastNodes}, {"drop inbound packets", (*cluster).dropInboundPackets},
			{"pause servers briefly", (*cluster).pauseServersBriefly}, {"interrupt at the failover timeout", (*cluster).interruptAtTimeout},
			{"cut servers from a minority", (*cluster).cutServersFromMinority}, {"stall most acceptors", (*cluster).stallMostAcceptors},
			{"restart a majority", (*cluster).restartMajority}, {"flap nodes", (*cluster).flapNodes},
			{"hang a session's client", (*cluster).hangSessionClient},
		},
	}, {
		name: "mixed-versions", lease: defaultLeaseDuration, podCount: 3, acceptorCount: 6, serverCount: 2, agentCount: 5, agentRole: roleAgentClient,
		volumeCount: 1500, quietDuration: 5 * time.Second, hasOldNodes: true, hasGRPCClients: true,
		rounds: prependAcceptorUpgrade([]round{
			{"upgrade an agent", (*cluster).upgradeAgent}, {"crash an agent and a client", (*cluster).crashAgentAndClient},
			{"cut one direction, with loss", (*cluster).cutOneDirectionWithLoss}, {"isolate a pod", (*cluster).isolatePod},
			{"pause agents", (*cluster).pauseAgents},
		}),
		inapplicableChecks: []string{"P3 restart wait"},
	}, {
		// Most watched terms are confirmed by the relay of another pod, in a round every 1.2 s.
		name: "relays", lease: 4 * time.Second, podCount: 3, acceptorCount: 6, serverCount: 6, agentCount: 2, agentRole: roleAgentClient,
		volumeCount: 1500, quietDuration: 4 * time.Second, hasGRPCClients: true,
		rounds: []round{
			{"separate the acceptors", (*cluster).separateAcceptors}, {"lose datagrams between acceptors", (*cluster).loseAcceptorDatagrams},
			{"restart acceptors in turn", (*cluster).restartAcceptorsInTurn}, {"pause relays and followers", (*cluster).pauseRelaysAndFollowers},
			{"drain an agent, with loss", (*cluster).drainAgentWithLoss}, {"isolate a pod", (*cluster).isolatePod},
		},
		inapplicableChecks: []string{"P3 restart wait"},
	}, {
		// These clients are absent most of the time, so only the safety promises apply.
		name: "unreliable-clients", lease: defaultLeaseDuration, podCount: 1, acceptorCount: 5, agentCount: 3, agentRole: roleUnreliableClient,
		volumeCount: 200, quietDuration: 10 * time.Second,
		rounds: []round{{"pause agents", (*cluster).pauseAgents}, {"drain agents", (*cluster).drainAgents}},
		inapplicableChecks: []string{
			"P3 restart wait", "P4 grant", "P5 release", "P7 lost lease", "minimum token", "transfer target", "standby answer", "rank order", "unknown share",
		},
	}}
}
