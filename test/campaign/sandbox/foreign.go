package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// foreignElectionCount gives a foreign log a higher term than the deployment has in its first rounds.
const foreignElectionCount = 5

func (s *Sandbox) getForeignDirectory(kind record.FaultKind) string {
	return filepath.Join(s.getDiskDirectory(), string(kind))
}

// createOtherDeployment runs the origin with secrets of its own, and keeps only one of its data directories.
func (s *Sandbox) createOtherDeployment() error {
	return runSteps(s.createSecrets,
		func() error { return s.createForeignDisk(record.FaultOtherDeployment) },
		s.newOriginStep(func(node *Node) error { return node.disk.erase() }),
		func() error { return os.RemoveAll(filepath.Join(s.options.Directory, "secrets")) })
}

// createOtherTimeline backs up all replicas, continues their log, and restores the backups. The deployment then has the same first commands as that log.
func (s *Sandbox) createOtherTimeline() error {
	return runSteps(s.startOrigin, s.newOriginStep((*Node).kill), s.newOriginStep((*Node).BackUpDisk),
		func() error { return s.createForeignDisk(record.FaultOtherTimeline) },
		s.newOriginStep(func(node *Node) error { return runSteps(node.disk.restoreBackup, node.disk.sync) }))
}

// createForeignDisk saves other bytes under the deployment's channel names and sequence numbers, and copies the first replica's data directory.
func (s *Sandbox) createForeignDisk(kind record.FaultKind) error {
	directory := s.getForeignDirectory(kind)
	publishHistory := func() error {
		return s.runSpillway("publish", "--spool", directory+".spool", "--channel", "final,studio", "--renditions", "10kbps",
			"--seed", "1000", "--history", "30m", "--history-only")
	}
	killOrigin := s.newOriginStep((*Node).kill)
	steps := slices.Repeat([]func() error{killOrigin, s.startOrigin}, foreignElectionCount)
	return runSteps(append(steps, publishHistory, killOrigin, func() error {
		return replaceDirectory(s.ListNodes(record.RoleOrigin)[0].disk.getDataDirectory(), directory)
	})...)
}

func (s *Sandbox) newOriginStep(action func(*Node) error) func() error {
	return s.newStep(action, record.RoleOrigin)
}

func (s *Sandbox) startOrigin() error {
	return runSteps(s.newOriginStep((*Node).start), func() error { return s.waitUntilReady(string(record.RoleOrigin)) })
}

// BackUpPeerDisk takes the copy of the next replica's data directory that record.FaultOtherReplica restores.
func (n *Node) BackUpPeerDisk() error {
	replicas := n.sandbox.ListNodes(record.RoleOrigin)
	peer := replicas[(slices.Index(replicas, n)+1)%len(replicas)]
	return replaceDirectory(peer.disk.getDataDirectory(), n.disk.getBackupDirectory())
}

// RemoveArchive deletes the replica's archive of the foreign disk of kind, as an operator would. It returns an error unless the archive was complete.
func (n *Node) RemoveArchive(kind record.FaultKind) error {
	archivesDirectory := filepath.Join(n.disk.getDataDirectory(), "foreign")
	archives, err := os.ReadDir(archivesDirectory)
	if err != nil {
		return err
	}
	if len(archives) != 1 {
		return fmt.Errorf("%s has %d archives, expected 1", archivesDirectory, len(archives))
	}
	archive := filepath.Join(archivesDirectory, archives[0].Name())
	return runSteps(
		func() error { return runProgram("test", "-s", archive+"/log") },
		func() error {
			return runProgram("diff", "--recursive", "--brief", n.sandbox.getForeignDirectory(kind)+"/segments", archive+"/segments")
		},
		func() error { return os.RemoveAll(archivesDirectory) }, n.disk.sync)
}
