package qoe

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestQuantilesAreWithinFivePercent(t *testing.T) {
	for _, median := range []time.Duration{20 * time.Millisecond, 190 * time.Millisecond, 15 * time.Second} {
		var histogram Histogram
		durations := make([]time.Duration, 20_000)
		for index := range durations {
			durations[index] = time.Duration(float64(median) * math.Exp(0.6*rand.NormFloat64()))
			histogram.Observe(durations[index])
		}
		slices.Sort(durations)
		for _, quantile := range []float64{0.5, 0.99} {
			estimate, _ := histogram.EstimateQuantile(quantile)
			if exact := durations[int(quantile*float64(len(durations)))-1]; (estimate - exact).Abs() > exact/20 {
				t.Errorf("quantile %v is %v, expected %v", quantile, estimate, exact)
			}
		}
	}
	if _, isKnown := new(Histogram).EstimateQuantile(0.5); isKnown {
		t.Error("an empty histogram has a median")
	}
}

func TestEveryFieldIsAddedAndEncoded(t *testing.T) {
	var totals Totals
	for _, field := range reflect.ValueOf(&totals).Elem().Fields() {
		if histogram, isHistogram := field.Addr().Interface().(*Histogram); isHistogram {
			histogram.Observe(time.Second)
			histogram.Observe(time.Hour)
		} else {
			field.SetInt(7)
		}
	}
	expected := Summary{ViewerCount: 2, FrozenCount: 1, Totals: totals}
	var sum, decoded Summary
	sum.Add(&expected)
	encoded, _ := json.Marshal(sum)
	if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != expected {
		t.Errorf("decoded %s to %+v with error %v, expected %+v", encoded, decoded, err, expected)
	}
	for _, invalid := range []string{`[]`, `[128,1]`, `[4294967295]`, `[-1]`} {
		if json.Unmarshal([]byte(invalid), new(Histogram)) == nil {
			t.Errorf("the histogram %s was accepted", invalid)
		}
	}
}

func TestRecentTotalsExpireAndCumulativeOnesRemain(t *testing.T) {
	var table Table
	key := Key{"final", "native"}
	table.Add(0, key, &Summary{ViewerCount: 1})
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		table.Add(now, key, &Summary{Totals: Totals{JumpCount: 1}})
	}
	for _, step := range []struct {
		now           time.Duration
		expectedCount int64
	}{{time.Minute, 60}, {63 * time.Second, 30}, {time.Hour, 0}} {
		if sum := SumGroups(table.ListRecent(step.now)); sum.JumpCount != step.expectedCount || sum.ViewerCount != 1 {
			t.Errorf("at %v the summary is %+v, expected 1 viewer and %d jumps", step.now, sum, step.expectedCount)
		}
		if sum := SumGroups(table.ListCumulative(step.now)); sum.JumpCount != 600 {
			t.Errorf("at %v the cumulative count is %d, expected 600", step.now, sum.JumpCount)
		}
	}
	table.Add(time.Hour, key, &Summary{ViewerCount: -1})
	if groups := table.ListCumulative(2 * time.Hour); len(groups) != 0 {
		t.Errorf("an idle group remains: %+v", groups)
	}
}

func TestManyChannelsAreMergedWithoutLosingViewers(t *testing.T) {
	var table Table
	table.Add(0, Key{"final", "hls"}, &Summary{ViewerCount: 1000})
	for index := range 5000 {
		table.Add(0, Key{strconv.Itoa(index), "native"}, &Summary{ViewerCount: 1})
	}
	groups := table.ListRecent(0)
	if len(groups) > MaxReportedGroupCount+1 || SumGroups(groups).ViewerCount != 6000 || groups[1].Channel != "final" {
		t.Errorf("%d groups hold %d viewers, and the second is %q", len(groups), SumGroups(groups).ViewerCount, groups[1].Channel)
	}
	if groupCount := len(table.ListCumulative(0)); groupCount != maxGroupCount+1 {
		t.Errorf("the table has %d groups, expected %d", groupCount, maxGroupCount+1)
	}
}
