package randomfault

import (
	"fmt"
	"strings"
)

// stepKinds lists the kinds of steps. A kind that is listed twice is twice as likely.
var stepKinds = []func(*generator){
	(*generator).addCrash, (*generator).addCrash, (*generator).addCrash,
	(*generator).addPartition, (*generator).addPartition, (*generator).addPartition,
	(*generator).addLink, (*generator).addLink, (*generator).addLink, (*generator).addLink,
	(*generator).addHold, (*generator).addHold, (*generator).addReplay, (*generator).addPause, (*generator).addPause,
	(*generator).addHostSetting, (*generator).addRollingRestart, (*generator).addMapChange,
	(*generator).addHandover, (*generator).addHandover, (*generator).addHandover,
	(*generator).addRelease, (*generator).addVolumeChange, (*generator).addVolumeChange,
}

func (g *generator) drawStep() Step {
	g.step = Step{}
	if g.HasTransitions && g.drawChance(0.3) {
		pick(g, (*generator).addMove, (*generator).addDrain)(g)
	} else {
		pick(g, stepKinds...)(g)
	}
	return g.step
}

func (g *generator) addEventAt(at float64, format string, arguments ...any) {
	g.step.Events = append(g.step.Events, fmt.Sprintf("{at: %.6f, do: %s}", at, fmt.Sprintf(format, arguments...)))
}

// addEvent adds an event that is not undone, sometimes repeated.
func (g *generator) addEvent(format string, arguments ...any) {
	g.addEventAt(g.drawTime(), "%s%s", fmt.Sprintf(format, arguments...), g.drawRepeat(0))
}

// addFault adds an event that is nearly always undone, and sometimes spread or repeated.
func (g *generator) addFault(format string, arguments ...any) {
	at, text := g.drawTime(), fmt.Sprintf(format, arguments...)
	if g.drawChance(0.1) {
		text += fmt.Sprintf(", spread: %.4f", g.drawDuration())
	}
	if g.drawChance(0.9) {
		duration := g.drawDuration()
		g.times = append(g.times, at+duration)
		text += fmt.Sprintf(", for: %.4f%s", duration, g.drawRepeat(duration))
	}
	g.addEventAt(at, "%s", text)
}

func (g *generator) drawRepeat(duration float64) string {
	if !g.drawChance(0.2) {
		return ""
	}
	return fmt.Sprintf(", repeat: {times: %d, every: %.4f}", 2+g.random.IntN(5), duration+g.drawDuration()/2)
}

func (g *generator) addCrash() {
	draw := g.random.Float64()
	if draw < 0.5 {
		g.addFault("kill, hosts: %s, release_on_restart: %t", g.drawHosts(), draw < 0.25)
		return
	}
	g.addFault("power_off, hosts: %s, wipe_disk: %t, wall_step_s: [-%[3]g, %[3]g]", g.drawHosts(), g.drawChance(0.25), g.limitWallError(3600, 0.0625))
}

func (g *generator) addPartition() {
	switch g.random.IntN(10) {
	case 0:
		g.addFault("partition, sides: %s", pick(g, "each_rack", "each_zone"))
	case 1, 2:
		g.addFault("partition, sides: [%s, %s]", g.drawHosts(), g.drawHosts())
	case 3:
		g.addFault("partition, sides: [%s, %s, rest]", g.drawHosts(), g.drawHosts())
	default:
		g.addFault("partition, sides: [%s, rest]", g.drawHosts())
	}
}

// drawEnds returns the keys that select the traffic of a link or a hold.
func (g *generator) drawEnds() string {
	from, to := g.drawHosts(), pick(g, "all", "all", "rest", "")
	if to == "" {
		to = g.drawHosts()
	}
	if g.drawChance(0.5) {
		from, to = to, from
	}
	return fmt.Sprintf("from: %s, to: %s, both_ways: %t", from, to, g.drawChance(0.3))
}

// addLink scales the impairments within which leases must be kept by the lease duration: a
// holder with a short lease has only a few transmissions and round trips per term.
func (g *generator) addLink() {
	scale := min(g.timing.lease/10, 1)
	impairments := [][]string{
		{"loss: 1", "loss: 1", "loss: 0.5", "loss: 0.3", fmt.Sprintf("loss: %.4f", pick(g, 0.05, 0.1)*scale), "loss: 1, flow_share: 0.3"},
		{fmt.Sprintf("delay_ms: [0, %.1f]", 45*scale), fmt.Sprintf("delay_ms: [0, %.1f]", 230*scale), "delay_ms: [0, 1500]", "delay_ms: 600", "delay_ms: [0, 12000]"},
		{"duplicate: 1", "duplicate: 0.5, duplicate_delay_ms: [0, 500]", "duplicate: 0.5, duplicate_delay_ms: [0, 15000]"},
		{"corrupt: 0.3", "max_packet_bytes: 140", "max_packet_bytes: 1280", "kbit_s: 8, queue_ms: 2000",
			fmt.Sprintf("kbit_s: %.0f, queue_ms: %d", g.computeMinBandwidth(), pick(g, 20, 200, 1000))},
	}
	var selected []string
	first := pick(g, 0, 0, 0, 1, 1, 2, 3)
	for index, choices := range impairments {
		if index == first || g.drawChance(0.2) {
			selected = append(selected, pick(g, choices...))
		}
	}
	g.addFault("link, %s, %s", g.drawEnds(), strings.Join(selected, ", "))
}

// computeMinBandwidth returns 1 Mbit/s, in kbit/s, unless that cannot carry a handover of all volumes in time.
// One handover puts about 1 kB on an acceptor's link, and several times that with 8 candidates and their lookups.
func (g *generator) computeMinBandwidth() float64 {
	const kbitPerHandover = 40
	return max(1000, kbitPerHandover*float64(g.volumeCount)/min(g.timing.lease, 1))
}

func (g *generator) addHold() {
	g.addFault("hold, %s, max_packets: %d", g.drawEnds(), pick(g, 1, 5, 1000))
}

func (g *generator) addReplay() {
	delay := g.drawDuration()
	g.addEventAt(g.drawTime(), "replay, hosts: %s, record_for: %.4f, deliver_after: [%.4f, %.4f]",
		g.drawHosts(), g.drawDuration(), delay, delay*pick(g, 1.0, 2))
}

func (g *generator) addPause() {
	g.addFault("pause, hosts: %s, %s", g.drawHosts(), pick(g, "clock: runs", "clock: runs", "clock: runs", "clock: runs", "clock: stops, in_model: false"))
}

func (g *generator) addHostSetting() {
	switch g.random.IntN(4) {
	case 0:
		g.addFault("cpu_limit, hosts: %s, cores: %g", g.drawHosts(), pick(g, 0.0001, 0.001, 0.01))
	case 1:
		g.addFault("wall_step, hosts: %s, by_s: [-%[2]g, %[2]g]", g.drawHosts(), g.limitWallError(86400, 0.0625))
	default:
		g.addFault("clock_rate, hosts: %s, ppm: %d", g.drawHosts(), pick(g, -10000, 10000))
	}
}

func (g *generator) addRollingRestart() {
	at, every := g.drawTime(), g.drawDuration()
	g.times = append(g.times, at+3*every)
	g.addEventAt(at, "rolling_restart, hosts: all, batch: %s, every: %.4f, down: [0, %.4f], drain: %t",
		pick(g, "rack", "0.2", "0.5", "1"), every, g.drawDuration()/4, g.drawChance(0.5))
}

// addMapChange adds a rack, and sometimes retires one that is no larger, so that enough
// acceptors remain. It is a crash if the schedule already changes the map.
func (g *generator) addMapChange() {
	if g.hasMapChange {
		g.addCrash()
		return
	}
	g.hasMapChange = true
	at, pod := g.drawTime(), pick(g, g.shape.pods...)
	g.addEventAt(at, "add_rack, pod: %s, servers: 2", pod)
	g.times = append(g.times, at+1.02*g.timing.lease, at+2.04*g.timing.lease)
	if g.drawChance(0.7) {
		g.addEventAt(at, "retire, hosts: %s/r1", pod)
		g.times = append(g.times, at+3.06*g.timing.lease)
	}
}

// addMove lets later events coincide with the first waves of the move, each of which takes about a lease duration.
func (g *generator) addMove() {
	g.hasMove = true
	at := g.drawTime()
	g.addEventAt(at, "move, volumes: %s, pod: %s", g.drawVolumes(), pick(g, g.shape.pods...))
	g.times = append(g.times, at+1, at+1.02*g.timing.lease, at+2.04*g.timing.lease)
}

func (g *generator) addDrain() { g.addEvent("drain, hosts: %s", g.drawHosts()) }

func (g *generator) addHandover() {
	if g.drawChance(0.25) {
		g.addEvent("drain, hosts: %s, forced: true", g.drawHosts())
		return
	}
	g.addEvent("handover, volumes: %s, to: %s, over: %g", g.drawVolumes(), pick(g, "other_replica", "other_replica", "first_primary"), pick(g, 0, 0, 0.5))
}

func (g *generator) addRelease() {
	volumes := g.drawVolumes()
	if g.drawChance(0.4) {
		g.addFault("abandon, volumes: %s", volumes)
		return
	}
	at := g.drawTime()
	g.addEventAt(at, "release, volumes: %s", volumes)
	at += min(pick(g, 0, 0.0002, g.drawDuration()), g.timing.lease)
	g.times = append(g.times, at)
	g.addEventAt(at, "acquire, volumes: %s, by: %s", volumes, pick(g, "both", "both", "other_replica"))
}

func (g *generator) addVolumeChange() {
	switch g.random.IntN(5) {
	case 0:
		g.addFault("create, share: 1")
	case 1:
		g.addEventAt(g.drawTime(), "lookup_surge, volumes: %s, x: 50, for: %.4f", g.drawVolumes(), min(g.drawDuration(), 2))
	case 2:
		g.addEvent("recreate, volumes: %s, gap_ms: [0, 200]", g.drawVolumes())
	default:
		g.addEvent("remirror, volumes: %s, old_replica_asks_for: %.4f", g.drawVolumes(), g.drawDuration())
	}
}
