package tree_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
)

func newDeployment(regionCount int) *config.Config {
	deployment := &config.Config{}
	for index := range regionCount {
		deployment.Regions = append(deployment.Regions, config.Region{Name: fmt.Sprint(index), Shields: make([]config.ShieldNode, 1)})
	}
	return deployment
}

func TestRootsAndChildrenAreBounded(t *testing.T) {
	t.Parallel()
	for _, regionCount := range []int{1, 40, 41, 1100} {
		deployment, levels, childCounts, hasPair := newDeployment(regionCount), map[string]int{}, map[string]int{}, map[[2]string]bool{}
		for index, region := range deployment.Regions {
			level, parents := tree.FindParents(deployment, region.Name)
			if levels[region.Name] = level; (level == 0) != (index < tree.RootCount) || (level == 2) != (index >= 1000) {
				t.Fatalf("region %d of %d has level %d", index, regionCount, level)
			}
			if level == 0 {
				continue
			}
			for parentIndex, parent := range parents[:tree.ParentCount] {
				if levels[parent.Name] != level-1 || slices.Index(parents, parent) != parentIndex {
					t.Fatalf("parent %s of region %d is repeated or not on level %d", parent.Name, index, level-1)
				}
			}
			pair := [2]string{parents[0].Name, parents[1].Name}
			if childCounts[pair[0]]++; childCounts[pair[0]] > tree.ChildCount || hasPair[pair] {
				t.Fatalf("region %s has over %d children, or two with the same second parent", pair[0], tree.ChildCount)
			}
			hasPair[pair] = true
		}
	}
}

func TestRankPrefersReplicasThenUnrestrictedRegionsThenShields(t *testing.T) {
	t.Parallel()
	deployment := newDeployment(5)
	deployment.Regions[0].Shields, deployment.Regions[1].IsRestricted = nil, true
	deployment.Regions[3].Shields, deployment.Origins = make([]config.ShieldNode, 3), []config.OriginNode{{Region: "4"}}
	var order []string
	for _, region := range tree.RankRegions(deployment) {
		order = append(order, region.Name)
	}
	if fmt.Sprint(order) != "[4 3 2 1 0]" {
		t.Errorf("the order is %s, expected [4 3 2 1 0]", order)
	}
}

func TestRestrictedRegionsAreNoParents(t *testing.T) {
	t.Parallel()
	for _, unrestrictedCount := range []int{0, 1, 2, 3, 39, 40, 41, 1000} {
		deployment := newDeployment(1100)
		deployment.Origins = []config.OriginNode{{Region: "1099"}}
		for index := unrestrictedCount; index < len(deployment.Regions); index++ {
			deployment.Regions[index].IsRestricted = true
		}
		levels := map[string]int{}
		for index, region := range tree.RankRegions(deployment) {
			level, parents := tree.FindParents(deployment, region.Name)
			expectedCount := min(unrestrictedCount, tree.ParentCount)
			if levels[region.Name] = level; index < tree.RootCount {
				expectedCount = 0
			}
			if len(parents) != expectedCount || slices.ContainsFunc(parents, func(parent *config.Region) bool { return parent.IsRestricted || levels[parent.Name] >= level }) {
				t.Fatalf("with %d unrestricted regions, region %s on level %d has the parents %v, expected %d unrestricted ones on earlier levels", unrestrictedCount, region.Name, level, parents, expectedCount)
			}
		}
	}
}
