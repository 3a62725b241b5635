package record

// FaultKind is what happens to a process or its machine.
type FaultKind string

// The faults of any role.
const (
	// FaultKill sends SIGKILL, and restarts the process with its disk.
	FaultKill FaultKind = "kill"
	// FaultTerminate sends SIGTERM, and restarts the process with its disk.
	FaultTerminate FaultKind = "terminate"
	FaultPause     FaultKind = "pause"
	// FaultPowerLoss ends the process without closing its connections, and discards unsynced writes.
	FaultPowerLoss FaultKind = "power_loss"
	FaultIsolate   FaultKind = "isolate"
	// FaultDropInbound and FaultDropOutbound are one-way partitions from everything else.
	FaultDropInbound  FaultKind = "drop_inbound"
	FaultDropOutbound FaultKind = "drop_outbound"
	// FaultCutUpstream partitions a process from the role that it reads from or, for a publisher or replica, from one replica.
	FaultCutUpstream FaultKind = "cut_upstream"
	// FaultCutDownstream partitions a process from the role that reads from it, or from the viewers.
	FaultCutDownstream FaultKind = "cut_downstream"
	// FaultCutBackbone partitions a process from all servers outside its region.
	FaultCutBackbone FaultKind = "cut_backbone"
	FaultPacketLoss  FaultKind = "packet_loss"
	// FaultDelay delays and reorders a process's packets in both directions.
	FaultDelay FaultKind = "delay"
	// FaultClockSkew steps the wall clock, and steps it back at the end.
	FaultClockSkew FaultKind = "clock_skew"
	// FaultCPUOverload leaves a process a small share of one core.
	FaultCPUOverload FaultKind = "cpu_overload"
	// FaultUpgrade is the upgrade of the whole deployment from an earlier version. Fault.Applied is an instant at which no publisher ran.
	FaultUpgrade FaultKind = "upgrade"
)

// The faults outside the deployment.
const (
	// FaultEncoderEnd, of RolePublisher, stops every encoder cleanly, which ends its channel, and starts it again.
	FaultEncoderEnd FaultKind = "encoder_end"
	// FaultAddressChange, of RoleViewer, gives the UDP sockets on clean links another public address, and then the former one. No viewer is notified.
	FaultAddressChange FaultKind = "address_change"
)

// The faults of the roles that have a disk.
const (
	FaultOldDisk     FaultKind = "old_disk"
	FaultEmptyDisk   FaultKind = "empty_disk"
	FaultCorruptDisk FaultKind = "corrupt_disk"
	FaultSlowDisk    FaultKind = "slow_disk"
	FaultHungDisk    FaultKind = "hung_disk"
	FaultFullDisk    FaultKind = "full_disk"
	// FaultDestroy is a power loss, after which the process starts with an empty disk.
	FaultDestroy FaultKind = "destroy"
	// FaultAbandon is a power loss of a replica, which returns only after `spillway recover --accept-loss` has given it up.
	FaultAbandon FaultKind = "abandon"
)

// The faults that restart a replica on a data directory that is not its own.
const (
	// FaultOtherDeployment has an unrelated log, as from a rehearsal.
	FaultOtherDeployment FaultKind = "other_deployment_disk"
	// FaultOtherTimeline has a log that was abandoned when all replicas were restored from backups.
	FaultOtherTimeline FaultKind = "other_timeline_disk"
	// FaultOtherReplica has a backup of a peer.
	FaultOtherReplica FaultKind = "other_replica_disk"
)

// The changes of a machine with a service address.
const (
	// FaultCarrierLoss disables the machine's port on the switch.
	FaultCarrierLoss FaultKind = "carrier_loss"
	// FaultLinkFlap sets the machine's interface down, and up again at once.
	FaultLinkFlap FaultKind = "link_flap"
	// FaultInterfaceRecreation deletes the machine's interface, and creates one with the same name and addresses.
	FaultInterfaceRecreation FaultKind = "interface_recreation"
	// FaultAddressDeletion deletes every service address that the machine has.
	FaultAddressDeletion FaultKind = "address_deletion"
	// FaultRuleFlush runs `nft flush ruleset`.
	FaultRuleFlush FaultKind = "rule_flush"
	// FaultSupervisorRestart kills the supervisor and its node, and starts it again at once.
	FaultSupervisorRestart FaultKind = "supervisor_restart"
)

// The operator's steps. A command with another result than the documented one is a Failure.
const (
	// FaultRestart runs `spillway restart`.
	FaultRestart FaultKind = "restart"
	// FaultDrain runs `spillway drain`, and cancels the drain.
	FaultDrain FaultKind = "drain"
	// FaultDrainedRuleFlush is FaultRuleFlush during FaultDrain, while the rules fence the machine.
	FaultDrainedRuleFlush FaultKind = "drained_rule_flush"
	// FaultRemoval removes an edge from the deployment, with or without a drain, and adds it again.
	FaultRemoval FaultKind = "removal"
	// FaultRefusedReload renames the regions in the file, which every edge and steering node must refuse.
	FaultRefusedReload FaultKind = "refused_reload"
	// FaultRevertedReload gives an edge wrong ports for all other nodes, which `spillway reload` must revert.
	FaultRevertedReload FaultKind = "reverted_reload"
)

// HasForeignLog reports whether the replica must archive the data directory that the fault gives it.
func (k FaultKind) HasForeignLog() bool { return k == FaultOtherDeployment || k == FaultOtherTimeline }

// LosesData reports whether the fault destroys synced data.
func (k FaultKind) LosesData() bool {
	return k == FaultOldDisk || k == FaultEmptyDisk || k == FaultCorruptDisk || k == FaultDestroy || k == FaultAbandon || k == FaultOtherReplica || k.HasForeignLog()
}

// EndsProcess reports whether the fault restarts the process.
func (k FaultKind) EndsProcess() bool {
	return k == FaultKill || k == FaultTerminate || k == FaultPowerLoss || k == FaultSupervisorRestart || k.LosesData()
}

// Fault is an injected fault. Its interval ends when every node is ready again.
type Fault struct {
	Interval
	// Applied is a period during all of which the fault was in effect.
	Applied Interval
	Kind    FaultKind
	Node    string
	Role    Role
	Region  string `json:",omitempty"`
	// IsRegional is set if the same fault strikes every server of Region at once.
	IsRegional bool `json:",omitempty"`
}
