package owners

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestLargestGroupMatchesNaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index[int]
		model, entries := map[string][]int{}, map[int]Entry[int]{}
		for value := range 200 {
			owner := rapid.SampledFrom([]string{"a", "b", "c", "d", "e"}).Draw(t, "owner")
			if values := model[owner]; len(values) > 0 && rapid.Bool().Draw(t, "remove") {
				position := rapid.IntRange(0, len(values)-1).Draw(t, "position")
				index.Remove(entries[values[position]])
				model[owner] = slices.Delete(values, position, position+1)
			} else {
				entries[value], model[owner] = index.Add(owner, value), append(values, value)
			}
			maxCount, totalCount := 0, 0
			for _, values := range model {
				maxCount, totalCount = max(maxCount, len(values)), totalCount+len(values)
			}
			largest := index.GetLargest()
			if index.GetTotalCount() != totalCount || index.GetCount(owner) != len(model[owner]) || (largest == nil) != (maxCount == 0) {
				t.Fatalf("total count %d and largest group %v, expected those of %v", index.GetTotalCount(), largest, model)
			}
			if largest == nil {
				continue
			}
			if values := model[largest.Owner]; len(values) != maxCount || largest.GetOldest() != values[0] || largest.GetNewest() != values[maxCount-1] {
				t.Fatalf("the largest group is %q, expected the largest of %v", largest.Owner, model)
			}
		}
	})
}
