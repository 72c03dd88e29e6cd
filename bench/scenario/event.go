package scenario

import (
	"slices"
	"strings"
)

// Action is the value of an event's do key.
type Action string

// Fault actions.
const (
	ActionBoot           Action = "boot"
	ActionKill           Action = "kill"
	ActionPowerOff       Action = "power_off"
	ActionPause          Action = "pause"
	ActionCPULimit       Action = "cpu_limit"
	ActionRollingRestart Action = "rolling_restart"
	ActionPartition      Action = "partition"
	ActionLink           Action = "link"
	ActionHold           Action = "hold"
	ActionReplay         Action = "replay"
	ActionClockRate      Action = "clock_rate"
	ActionWallStep       Action = "wall_step"
	ActionAddRack        Action = "add_rack"
	ActionRetire         Action = "retire"
	ActionMove           Action = "move"
)

// Traffic actions.
const (
	ActionLookupSurge Action = "lookup_surge"
	ActionHandover    Action = "handover"
	ActionDrain       Action = "drain"
	ActionRebalance   Action = "rebalance"
	ActionRelease     Action = "release"
	ActionAcquire     Action = "acquire"
	ActionAbandon     Action = "abandon"
	ActionRemirror    Action = "remirror"
	ActionCreate      Action = "create"
	ActionRecreate    Action = "recreate"
)

// Values of Event.Clock, of Event.To in a handover, and of Event.By.
const (
	ClockRuns          = "runs"
	ClockStops         = "stops"
	TargetOtherReplica = "other_replica"
	TargetFirstPrimary = "first_primary"
	TargetBoth         = "both"
)

// Repeat runs an event Times times in total. Load sets Times to at least 1.
type Repeat struct {
	Times int     `yaml:"times"`
	Every Seconds `yaml:"every"`
}

// Event is one fault or traffic event. actionKeys lists the keys that each action takes; the
// other fields are zero.
type Event struct {
	At Seconds `yaml:"at"`
	Do Action  `yaml:"do"`
	// For is zero for a permanent event.
	For     Range[Seconds] `yaml:"for"`
	Spread  Seconds        `yaml:"spread"`
	Repeat  Repeat         `yaml:"repeat"`
	InModel *bool          `yaml:"in_model"`

	Hosts   Names  `yaml:"hosts"`
	Volumes string `yaml:"volumes"`

	ReleaseOnRestart bool `yaml:"release_on_restart"`

	WipeDisk bool           `yaml:"wipe_disk"`
	WallStep Range[Seconds] `yaml:"wall_step_s"`
	Clock    string         `yaml:"clock"`
	Cores    Range[float64] `yaml:"cores"`
	PPM      Range[float64] `yaml:"ppm"`
	StepBy   Range[Seconds] `yaml:"by_s"`

	Batch Batch          `yaml:"batch"`
	Every Seconds        `yaml:"every"`
	Down  Range[Seconds] `yaml:"down"`
	Drain bool           `yaml:"drain"`
	// Forced makes a drain release all leases at once, without asking the standbys.
	Forced bool `yaml:"forced"`

	Sides Sides `yaml:"sides"`
	From  Names `yaml:"from"`
	// To holds host sets in a link or a hold, and exactly one target in a handover.
	To             Names               `yaml:"to"`
	BothWays       bool                `yaml:"both_ways"`
	Loss           Range[float64]      `yaml:"loss"`
	Delay          Range[Milliseconds] `yaml:"delay_ms"`
	Duplicate      Range[float64]      `yaml:"duplicate"`
	DuplicateDelay Range[Milliseconds] `yaml:"duplicate_delay_ms"`
	Corrupt        Range[float64]      `yaml:"corrupt"`
	MaxPacketBytes int                 `yaml:"max_packet_bytes"`
	KbitPerSecond  Range[float64]      `yaml:"kbit_s"`
	Queue          Milliseconds        `yaml:"queue_ms"`
	// FlowShare is 1 in a link that does not give it.
	FlowShare    float64        `yaml:"flow_share"`
	MaxPackets   int            `yaml:"max_packets"`
	RecordFor    Seconds        `yaml:"record_for"`
	DeliverAfter Range[Seconds] `yaml:"deliver_after"`

	ServerCount int    `yaml:"servers"`
	Pod         string `yaml:"pod"`

	Multiplier        float64             `yaml:"x"`
	Over              Seconds             `yaml:"over"`
	By                string              `yaml:"by"`
	OldReplicaAsksFor Range[Seconds]      `yaml:"old_replica_asks_for"`
	Share             float64             `yaml:"share"`
	Gap               Range[Milliseconds] `yaml:"gap_ms"`
}

// IsInModel reports whether violations that involve the event's hosts count.
func (e *Event) IsInModel() bool { return e.InModel == nil || *e.InModel }

// HasProvenExits reports whether an event has release_on_restart.
func (s *Scenario) HasProvenExits() bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.ReleaseOnRestart })
}

// Describe returns the action and its subject, such as "partition rack".
func (e *Event) Describe() string {
	words := slices.Concat([]string{string(e.Do)}, e.Hosts, []string{e.Volumes, e.Pod})
	if e.Hosts == nil {
		words = append(words, e.From...)
	}
	if len(e.Sides.Sets) > 0 {
		words = append(words, e.Sides.Sets[0]...)
	}
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

// keySet lists the keys of an action other than commonKeys.
type keySet struct{ required, optional []string }

var commonKeys = []string{"at", "do", "spread", "repeat", "in_model"}

var actionKeys = map[Action]keySet{
	ActionBoot:           {[]string{"hosts"}, []string{"for"}},
	ActionKill:           {[]string{"hosts"}, []string{"for", "release_on_restart"}},
	ActionPowerOff:       {[]string{"hosts"}, []string{"for", "wipe_disk", "wall_step_s"}},
	ActionPause:          {[]string{"hosts"}, []string{"for", "clock"}},
	ActionCPULimit:       {[]string{"hosts", "cores"}, []string{"for"}},
	ActionRollingRestart: {[]string{"hosts", "batch", "every", "down"}, []string{"for", "drain"}},
	ActionPartition:      {[]string{"sides"}, []string{"for"}},
	ActionLink: {[]string{"from", "to"}, []string{
		"for", "both_ways", "loss", "delay_ms", "duplicate", "duplicate_delay_ms", "corrupt",
		"max_packet_bytes", "kbit_s", "queue_ms", "flow_share",
	}},
	ActionHold:        {nil, []string{"for", "hosts", "from", "to", "both_ways", "max_packets"}},
	ActionReplay:      {[]string{"hosts", "record_for", "deliver_after"}, nil},
	ActionClockRate:   {[]string{"hosts", "ppm"}, []string{"for"}},
	ActionWallStep:    {[]string{"hosts", "by_s"}, []string{"for"}},
	ActionAddRack:     {[]string{"servers", "pod"}, nil},
	ActionRetire:      {[]string{"hosts"}, nil},
	ActionMove:        {[]string{"volumes", "pod"}, nil},
	ActionLookupSurge: {[]string{"x"}, []string{"for", "volumes"}},
	ActionHandover:    {[]string{"volumes"}, []string{"for", "to", "over"}},
	ActionDrain:       {[]string{"hosts"}, []string{"for", "over", "forced"}},
	ActionRebalance:   {[]string{"hosts"}, nil},
	ActionRelease:     {[]string{"volumes"}, []string{"for", "over"}},
	ActionAcquire:     {[]string{"volumes"}, []string{"by", "over"}},
	ActionAbandon:     {[]string{"volumes"}, []string{"for", "over"}},
	ActionRemirror:    {[]string{"volumes"}, []string{"old_replica_asks_for", "over"}},
	ActionCreate:      {[]string{"share"}, []string{"for", "over"}},
	ActionRecreate:    {[]string{"volumes"}, []string{"gap_ms", "over"}},
}
