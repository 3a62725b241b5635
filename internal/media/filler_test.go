package media

import (
	"reflect"
	"testing"
	"time"
)

func TestRestoreFillerReturnsTheFirstRevision(t *testing.T) {
	filler := Rendition{Length: 10, Digest: ComputeDigest([]byte("filler")), IsFiller: true}
	first := &Entry{
		Renditions: []Rendition{{Length: 5}, filler},
		Program:    Program{Tracks: []Track{{Rendition: filler, Files: []File{{Length: 10, Duration: time.Second, IsFiller: true}}}}},
	}
	if first.RestoreFiller() != first || first.DescribeFiller(0) != nil {
		t.Error("an entry without a late segment has replaced filler")
	}
	revised := &Entry{
		Renditions: []Rendition{{Length: 5}, {Length: 20, Late: true, ReplacedFiller: first.DescribeFiller(1)}},
		Program: Program{Tracks: []Track{
			{Rendition: Rendition{Length: 30, Late: true, ReplacedFiller: first.DescribeFiller(2)}, Files: []File{{Length: 30, Duration: time.Second}}},
		}},
	}
	if restored := revised.RestoreFiller(); !reflect.DeepEqual(restored, first) {
		t.Errorf("got %+v, expected %+v", restored, first)
	}
	if !revised.Renditions[1].HasMedia() || revised.Tracks[0].Files[0].IsFiller {
		t.Errorf("RestoreFiller has changed its receiver to %+v", revised)
	}
}
