// Package tree arranges the regions in levels, so that the origin serves a bounded number of them,
// and each region a bounded number of others. See journal/shield-tree.md.
package tree

import (
	"cmp"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
)

const (
	// RootCount regions read from the origin. With their hedges, it sends at most 50 copies of a segment.
	RootCount = 40
	// ChildCount bounds the regions that one region sends its segments to. Two levels hold 1,000 regions, and three 24,040.
	ChildCount = 24
	// ParentCount regions send their timeline to a region that is no root. The first one also sends the segments, unless it fails.
	ParentCount = config.OriginReplicaCount
)

// RankRegions returns all regions, roots first. It ignores edges, which a node's file need not list.
func RankRegions(deployment *config.Config) []*config.Region {
	getClass := func(region *config.Region) int {
		switch {
		case len(region.Shields) == 0:
			return 3
		case slices.ContainsFunc(deployment.Origins, func(replica config.OriginNode) bool { return replica.Region == region.Name }):
			return 0
		case region.IsRestricted:
			return 2
		default:
			return 1
		}
	}
	regions := make([]*config.Region, len(deployment.Regions))
	for index := range regions {
		regions[index] = &deployment.Regions[index]
	}
	slices.SortStableFunc(regions, func(a, b *config.Region) int {
		return cmp.Or(cmp.Compare(getClass(a), getClass(b)), cmp.Compare(len(b.Shields), len(a.Shields)))
	})
	return regions
}

// FindParents returns the level of the region with regionName, and up to ParentCount parents on the
// level before, in the order of preference. A root, or a region without shields, has level 0 and no parents.
//
// A restricted region is no parent. Once a level ends with one, the unrestricted regions
// up to it share all further regions, beyond ChildCount if they must. Without any unrestricted region, every region is a root.
func FindParents(deployment *config.Config, regionName string) (level int, parents []*config.Region) {
	regions := RankRegions(deployment)
	index := slices.IndexFunc(regions, func(region *config.Region) bool { return region.Name == regionName && len(region.Shields) > 0 })
	isRestricted := func(region *config.Region) bool { return region.IsRestricted }
	var candidates []*config.Region
	levelStart := 0
	for width := RootCount; index >= levelStart+width; width *= ChildCount {
		candidates, levelStart, level = regions[levelStart:levelStart+width], levelStart+width, level+1
		if isRestricted(candidates[width-1]) {
			candidates = regions[:levelStart]
			break
		}
	}
	// A region with a replica is a root even if it is restricted.
	if candidates = slices.DeleteFunc(slices.Clone(candidates), isRestricted); len(candidates) == 0 {
		return 0, nil
	}
	// The children of one region have different further parents, so its failure adds at most one child to each other region.
	width := len(candidates)
	first, siblingIndex, otherCount := (index-levelStart)%width, (index-levelStart)/width, max(width-1, 1)
	for _, offset := range [ParentCount]int{0, 1 + siblingIndex%otherCount, 1 + (siblingIndex+width/2)%otherCount} {
		if parent := candidates[(first+offset)%width]; !slices.Contains(parents, parent) {
			parents = append(parents, parent)
		}
	}
	return level, parents
}
