package volumeimport

import (
	"slices"
	"strings"
	"testing"
)

func TestWhitespaceAfterQuotedFieldIsIgnored(t *testing.T) {
	// A nil value means that the line is invalid.
	for line, expected := range map[string][]string{
		`"a" ,b`:              {"a", "b"},
		"\"a,b\"\t , \"c\" ,": {"a,b", "c", ""},
		`"a"" ,b" ,c`:         {`a" ,b`, "c"},
		`"" ,"a""" ,b`:        {"", `a"`, "b"},
		`"a" b,c`:             nil,
		`"a" "b",c`:           nil,
		`a"b" ,c`:             nil,
		`"a"" ,b`:             nil,
	} {
		var fields []string
		err := readRecords(t.Context(), "list.csv", strings.NewReader(line), func(r record) error {
			fields = r.fields
			return nil
		})
		if (err != nil) != (expected == nil) || !slices.Equal(fields, expected) {
			t.Errorf("line %q: fields = %q, error = %v, expected %q", line, fields, err, expected)
		}
	}
}
