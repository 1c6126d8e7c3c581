package alert

import (
	"fmt"
	"strings"
	"testing"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"home-1\nhome-2",
		"\ufeffHome-1 \r\n\r\n# the hill\r\n\u00a0HOME-2\r\nhome-1\r\n",
		"home-1\rhome-2\r",
		"\"home-1\",,\n,,\nhome-2;\n",
		"Homes in the valley\n\nName\nhome-1\nhome-2\n",
		"sep=;\nFamily;Node name\n\"Ng; Lee\";home-1\n;\nO'Hara, Pat;home-2\n",
		"\"name\"\t\"street\"\nhome-1\tHigh St, 4\nname\tstreet\nhome-2\n",
	} {
		if names, err := ParseList(text); err != nil || fmt.Sprint(names) != "[home-1 home-2]" {
			t.Errorf("%q gave %q, %v", text, names, err)
		}
	}
	var long strings.Builder
	for i := range MaxNames + 1 {
		fmt.Fprintln(&long, i)
	}
	for text, words := range map[string]string{
		"\n#\n":                           "no names",
		"home-1\nhome 2":                  `line 2: "home 2" is not a name`,
		"home-1,Smith":                    "line 1: \"home-1,Smith\" has several parts",
		"home-1\nname\nhome-2":            "line 1: \"home-1\" may be a name or a title",
		"name,node\nSmith,home-1":         "line 1: exactly one column",
		"\nfamily,name\nNg,home-1\nLee,":  "line 4: this row has no name",
		"name,x\nhome-1,\"Ng\nhome-2,Lee": "line 2: a quoted cell",
		long.String():                     "at most 50000",
	} {
		if _, err := ParseList(text); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%.40q gave %v, want %q", text, err, words)
		}
	}
}

func FuzzParseList(f *testing.F) {
	f.Add("Our homes\nfamily;name\n\"a;b\";Home-1\n")
	f.Fuzz(func(t *testing.T, text string) {
		if names, err := ParseList(text); err == nil && len(names) == 0 {
			t.Error("an empty list was taken")
		}
	})
}
