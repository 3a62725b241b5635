package takeover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const stateFileName = "leases"

// stateFile is stored as JSON in one frame of package disk.
type stateFile struct {
	States map[netip.Addr]lease.DurableState
	// VoterAddresses lets a restarted agent reach the voters that its configuration no longer has.
	VoterAddresses map[lease.ID]string
	// Owners lets it serve an address that its configuration no longer has.
	Owners map[netip.Addr]config.Node `json:",omitempty"`
	// RetentionTimes has the latest time at which the agent has kept each of those addresses, to a multiple of holderMemory.
	RetentionTimes map[netip.Addr]time.Time `json:",omitempty"`
}

// stateStore saves the durable state of one agent's participants in the background, so that a slow disk delays no renewal.
type stateStore struct {
	directory *disk.Directory
	logger    *slog.Logger
	saved     atomic.Pointer[stateFile]
	hasChange chan struct{}

	mutex          sync.Mutex
	latest         map[netip.Addr]lease.DurableState
	owners         map[netip.Addr]config.Node
	retentionTimes map[netip.Addr]time.Time
}

// openStateStore treats a corrupt file as an empty disk. The caller must close the store's directory.
func openStateStore(path string, logger *slog.Logger) (*stateStore, error) {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("takeover.state_directory: %w", err)
	}
	data, err := os.ReadFile(directory.GetPath(stateFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("takeover.state_directory: %w", err), directory.Close())
	}
	file := &stateFile{}
	if payload, _, isIntact := disk.CutFrame(data); err == nil && (!isIntact || json.Unmarshal(payload, file) != nil) {
		logger.Error("ignored a corrupt file of the service addresses' voters", "path", directory.GetPath(stateFileName))
		file = &stateFile{}
	}
	s := &stateStore{directory: directory, logger: logger, hasChange: make(chan struct{}, 1), latest: map[netip.Addr]lease.DurableState{}}
	maps.Copy(s.latest, file.States)
	s.owners, s.retentionTimes = maps.Collect(maps.All(file.Owners)), maps.Collect(maps.All(file.RetentionTimes))
	s.saved.Store(file)
	return s, nil
}

// getState returns the zero value for an unknown address.
func (s *stateStore) getState(address netip.Addr) lease.DurableState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest[address]
}

func (s *stateStore) setState(address netip.Addr, state lease.DurableState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest[address] == state {
		return
	}
	s.latest[address] = state
	s.signalChange()
}

// getOwner returns the zero value for an unknown address.
func (s *stateStore) getOwner(address netip.Addr) config.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.owners[address]
}

// setOwner deletes the record if owner is zero. retentionTime is zero unless the agent keeps an address that its configuration lacks.
func (s *stateStore) setOwner(address netip.Addr, owner config.Node, retentionTime time.Time) {
	owner.Index, owner.Capacity, owner.MaxViewers, retentionTime = 0, 0, 0, retentionTime.Truncate(holderMemory)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owners[address] == owner && s.retentionTimes[address].Equal(retentionTime) {
		return
	}
	if s.owners[address] = owner; owner.Name == "" {
		delete(s.owners, address)
	}
	if s.retentionTimes[address] = retentionTime; retentionTime.IsZero() {
		delete(s.retentionTimes, address)
	}
	s.signalChange()
}

func (s *stateStore) signalChange() {
	select {
	case s.hasChange <- struct{}{}:
	default: // The pending signal covers this change.
	}
}

func (s *stateStore) saveChanges(ctx context.Context, getPlan func() *plan) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasChange:
		}
		for err := s.writeFile(getPlan()); err != nil; err = s.writeFile(getPlan()) {
			s.logger.Error("cannot write to takeover.state_directory, so no service address can be added or change its voters", "error", err)
			if wait.Sleep(ctx, failureBackoff) != nil {
				return
			}
		}
	}
}

// writeFile drops the addresses that current lacks, as far as there are over maxAddressCount.
func (s *stateStore) writeFile(current *plan) error {
	s.mutex.Lock()
	maps.DeleteFunc(s.latest, func(address netip.Addr, _ lease.DurableState) bool {
		return len(s.latest) > maxAddressCount && current.owners[address].Name == ""
	})
	maps.DeleteFunc(s.owners, func(address netip.Addr, _ config.Node) bool {
		return len(s.owners) > maxAddressCount && current.owners[address].Name == ""
	})
	maps.DeleteFunc(s.retentionTimes, func(address netip.Addr, _ time.Time) bool { return s.owners[address].Name == "" })
	file := &stateFile{States: maps.Clone(s.latest), Owners: maps.Clone(s.owners), RetentionTimes: maps.Clone(s.retentionTimes), VoterAddresses: map[lease.ID]string{}}
	s.mutex.Unlock()
	for _, state := range file.States {
		for _, id := range state.Membership.ListMembers() {
			file.VoterAddresses[id] = current.addresses[id]
		}
	}
	payload, err := json.Marshal(file)
	if err == nil {
		err = s.directory.WriteFile(s.directory.GetPath(stateFileName), disk.AppendFrame(nil, payload))
	}
	if err == nil {
		s.saved.Store(file)
	}
	return err
}
