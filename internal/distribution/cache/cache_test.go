package cache_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
)

const (
	capacity     = 10
	lifetime     = time.Minute
	loadDuration = time.Second
)

// newCache returns a cache in which a value is its own size.
func newCache(disableMerging bool) *cache.Cache[int, int] {
	return cache.New[int](cache.Options[int]{
		Capacity: capacity, GetSize: func(value int) int64 { return int64(value) }, Lifetime: lifetime, DisableMerging: disableMerging,
	})
}

// getConcurrently calls Get once per context, all during one load, and returns the errors in order.
func getConcurrently(t *testing.T, values *cache.Cache[int, int], loadErr error, contexts ...context.Context) []error {
	errs := make([]error, len(contexts))
	for index, ctx := range contexts {
		go func() {
			var value int
			value, errs[index] = values.Get(ctx, 1, func() (int, error) { time.Sleep(loadDuration); return 3, loadErr })
			if errs[index] == nil && value != 3 {
				t.Errorf("value is %d, expected 3", value)
			}
		}()
		synctest.Wait()
	}
	time.Sleep(loadDuration)
	synctest.Wait()
	return errs
}

func TestConcurrentMissesShareOneLoad(t *testing.T) {
	for disableMerging, expected := range map[bool]cache.Statistics{
		false: {LoadCount: 1, MergedCount: 199, Size: 3},
		true:  {LoadCount: 200, Size: 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			values := newCache(disableMerging)
			err := errors.Join(getConcurrently(t, values, nil, slices.Repeat([]context.Context{t.Context()}, 200)...)...)
			if statistics := values.GetStatistics(); err != nil || statistics != expected {
				t.Errorf("DisableMerging=%v: got %+v and %v, expected %+v", disableMerging, statistics, err, expected)
			}
		})
	}
}

func TestCancelledStarterDoesNotStrandWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), loadDuration/2)
		defer cancel()
		errs := getConcurrently(t, newCache(false), nil, ctx, t.Context())
		if !errors.Is(errs[0], context.DeadlineExceeded) || errs[1] != nil {
			t.Errorf("errors are %v, expected a timeout and nil", errs)
		}
	})
}

func TestErrorReachesAllWaitersAndIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, failure := newCache(false), errors.New("load failed")
		if errs := getConcurrently(t, values, failure, t.Context(), t.Context()); !slices.Equal(errs, []error{failure, failure}) {
			t.Errorf("errors are %v, expected %v twice", errs, failure)
		}
		if errs := getConcurrently(t, values, nil, t.Context()); errs[0] != nil {
			t.Errorf("error of the next load is %v, expected nil", errs[0])
		}
	})
}

func TestValueExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := newCache(false)
		for key := range 2 {
			_, _ = values.Get(t.Context(), key, func() (int, error) { return 3, nil })
		}
		time.Sleep(lifetime + 1)
		if _, ok := values.Peek(0); ok {
			t.Error("Peek returned an expired value")
		}
		values.RemoveExpired()
		if size := values.GetStatistics().Size; size != 0 {
			t.Errorf("size is %d, expected 0", size)
		}
	})
}

func TestEvictionMatchesNaiveLRU(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := newCache(false)
		var model []int
		for _, key := range rapid.SliceOf(rapid.IntRange(1, capacity+1)).Draw(t, "keys") {
			_, _ = values.Get(context.Background(), key, func() (int, error) { return key, nil })
			if key <= capacity {
				model = slices.Insert(slices.DeleteFunc(model, func(other int) bool { return other == key }), 0, key)
			}
			size := 0
			model = slices.DeleteFunc(model, func(other int) bool { size += other; return size > capacity })
			for other := range capacity + 2 {
				if values.Contains(other) != slices.Contains(model, other) {
					t.Fatalf("Contains(%d) is %v, expected keys %v", other, values.Contains(other), model)
				}
			}
		}
	})
}
