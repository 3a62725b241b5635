package memo

import "testing"

func TestTableKeepsTheLatestTwoKeysOfABucket(t *testing.T) {
	table := NewTable[string, int](2)
	for index, key := range []string{"a", "b", "c"} {
		if table.GetValue(key) != nil || *table.SetValue(key, index) != index {
			t.Fatalf("key %q was known before SetValue, or has another value", key)
		}
	}
	if a, b, c := table.GetValue("a"), table.GetValue("b"), table.GetValue("c"); a != nil || b == nil || *b != 1 || c == nil || *c != 2 {
		t.Errorf("values %v, %v and %v, expected nil, 1 and 2", a, b, c)
	}
}

func TestTableNeverReturnsTheValueOfAnotherKey(t *testing.T) {
	table, foundCount := NewTable[int, int](64), 0
	for key := range 1000 {
		table.SetValue(key, -key)
	}
	for key := range 1000 {
		if value := table.GetValue(key); value != nil {
			if foundCount++; *value != -key {
				t.Errorf("key %d has value %d", key, *value)
			}
		}
	}
	if foundCount < 32 || foundCount > 64 {
		t.Errorf("%d keys were found, expected 32 to 64", foundCount)
	}
}
