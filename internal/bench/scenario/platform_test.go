package scenario

import (
	"strings"
	"testing"
)

func TestPlatformKindsDivideTheShareEvenly(t *testing.T) {
	for line, expected := range map[string]map[PlatformKind]int{
		"": {PlatformSpecification: 20, PlatformMedia3: 20, PlatformUnsteered: 20},
		"hls_platform_kinds: [Media3, unsteered]\n": {PlatformMedia3: 30, PlatformUnsteered: 30},
	} {
		plan, counts := mustParse(t, line+minimalScenario), map[PlatformKind]int{}
		for index := range 60 {
			counts[plan.ChoosePlatformKind((float64(index)+0.5)/60)]++
		}
		expectEqual(t, "counts", counts, expected)
	}
	if _, err := Parse([]byte("hls_platform_kinds: [roku]\n"+minimalScenario), Overrides{}); err == nil || !strings.Contains(err.Error(), "media3, unsteered, got") {
		t.Errorf("an unknown kind gave the error %v, expected one that lists the kinds", err)
	}
}
