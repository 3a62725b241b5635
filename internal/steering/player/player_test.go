package player

import (
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

var resourcePattern = regexp.MustCompile(`(?:src=|href=|from )"([\w./-]{2,})"`)

func fetchFile(handler http.Handler, name, acceptedEncodings string) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, PathPrefix+name, nil)
	request.Header.Set("Accept-Encoding", acceptedEncodings)
	handler.ServeHTTP(recorder, request)
	return recorder
}

func listSteering() []string { return []string{"a.example:443", `"b`} }

func TestPageListsSteeringNodesAsText(t *testing.T) {
	if page, expected := fetchFile(NewHandler(listSteering), "", "").Body.String(), `content="a.example:443 &#34;b"`; !strings.Contains(page, expected) {
		t.Errorf("the page lacks %s:\n%s", expected, page)
	}
}

func TestPageAndEveryModuleThatItImportsAreServed(t *testing.T) {
	handler, names, isVisited := NewHandler(listSteering), []string{""}, map[string]bool{}
	for ; len(names) > 0; names = names[1:] {
		response := fetchFile(handler, names[0], "")
		if contentType := response.Header().Get("Content-Type"); response.Code != http.StatusOK ||
			strings.HasSuffix(names[0], ".js") && !strings.HasPrefix(contentType, "text/javascript") {
			t.Errorf("GET %q: status %d, type %q", names[0], response.Code, contentType)
		}
		for _, match := range resourcePattern.FindAllStringSubmatch(response.Body.String(), -1) {
			if name := path.Join(path.Dir(names[0]), match[1]); !isVisited[name] && strings.Contains(match[1], "/") {
				names, isVisited[name] = append(names, name), true
			}
		}
	}
	if len(isVisited) < 2 {
		t.Errorf("the page names the resources %v, expected a script and a style sheet", isVisited)
	}
}

func TestResourcesAreCompressedAndCachedByBuild(t *testing.T) {
	handler := newSiteHandler(fstest.MapFS{
		pagePath:       {Data: []byte(buildIDPlaceholder + "/page/main.js")},
		"page/main.js": {Data: []byte("")}, "page/main.js.br": {Data: []byte("br")}, "page/main.js.gz": {Data: []byte("gzip")},
	}, listSteering)
	name := fetchFile(handler, "", "").Body.String()
	for accepted, expected := range map[string]string{"gzip, deflate, br": "br", "GZIP": "gzip", "br;q=0, gzip": "gzip", "": ""} {
		response := fetchFile(handler, name, accepted)
		if header := response.Header(); response.Body.String() != expected || header.Get("Content-Encoding") != expected ||
			header.Get("Cache-Control") != resourceCacheControl {
			t.Errorf("Accept-Encoding %q: body %q and headers %v, expected an immutable file in the encoding %q", accepted, response.Body, header, expected)
		}
	}
	if response := fetchFile(handler, "other/page/main.js", ""); response.Code != http.StatusOK || response.Header().Get("Cache-Control") != "no-store" {
		t.Errorf("another build's URL: status %d and headers %v, expected a file that is not stored", response.Code, response.Header())
	}
}
