package player

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func TestPageAndItsResourcesAreServed(t *testing.T) {
	handler := NewHandler()
	fetchFile := func(name string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, PathPrefix+name, nil))
		if recorder.Code != http.StatusOK {
			t.Errorf("GET %q: status %d", name, recorder.Code)
		}
		return recorder
	}
	resources := regexp.MustCompile(`(?:src|href)="([\w.]+)"`).FindAllStringSubmatch(fetchFile("").Body.String(), -1)
	if len(resources) == 0 {
		t.Fatal("the page names no resource")
	}
	for _, match := range resources {
		contentType := fetchFile(match[1]).Header().Get("Content-Type")
		if strings.HasSuffix(match[1], ".js") && !strings.HasPrefix(contentType, "text/javascript") {
			t.Errorf("%s has the type %q, which a browser does not run", match[1], contentType)
		}
	}
}
