package strictyaml

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// field is a struct field that a YAML key can set.
type field struct {
	key        string
	indexPath  []int
	isRequired bool
	isFraction bool
}

func listFields(structType reflect.Type) []field {
	fields := make([]field, 0, structType.NumField())
	for structField := range structType.Fields() {
		key, options, _ := strings.Cut(structField.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			for _, inner := range listFields(structField.Type) {
				inner.indexPath = slices.Concat(structField.Index, inner.indexPath)
				fields = append(fields, inner)
			}
		case structField.IsExported() && key != "-":
			fields = append(fields, field{
				key:        cmp.Or(key, strings.ToLower(structField.Name)),
				indexPath:  structField.Index,
				isRequired: structField.Tag.Get("required") == "true",
				isFraction: structField.Tag.Get("fraction") == "true",
			})
		}
	}
	return fields
}

func findField(fields []field, key string) int {
	return slices.IndexFunc(fields, func(candidate field) bool { return strings.EqualFold(candidate.key, key) })
}

func joinFieldKeys(fields []field) string {
	keys := make([]string, len(fields))
	for index, field := range fields {
		keys[index] = field.key
	}
	return strings.Join(keys, ", ")
}
