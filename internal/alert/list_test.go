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
		"address,name\r\n2 Quay St,home-1\r\n# the hill\r\n#4 Harbour Flats,home-2\r\n",
		"family,node,,\nNg,home-1,,\n#N/A,home-2,,\n",
		"\tname\n0\thome-1\n1\thome-2\n",
		"#,name\n1,home-1\n2,home-2\n",
		"family, name\nNg, home-1\nLee, home-2\n",
		"| family | name |\n|---|---|\n| Ng | home-1 |\n| Lee | home-2 |\n",
		"# homes, names\nhome-1\n#home-3\n-----\nhome-2\n",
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
		"\n#\n":                                             "no names",
		"home-1\nhome 2":                                    `line 2: "home 2" is not a name`,
		"home-1,Smith":                                      "line 1: \"home-1,Smith\" has several parts",
		"home-1\nname\nhome-2":                              "line 1: \"home-1\" may be a name or a title",
		"name,node\nSmith,home-1":                           "line 1: exactly one column",
		"\nfamily,name\nNg,home-1\nLee,":                    "line 4: this row has no name",
		"name,x\nhome-1,\"Ng\nhome-2,Lee":                   "line 2: a quoted cell",
		"family,node\nO'Hara, Pat,home-2":                   "line 2: this row has more cells",
		"name\nhome-1, home-2":                              "line 2: this row has more cells",
		"name,,\nhome-1,home-2,":                            "line 2: this row has more cells",
		"family,node,phone\nO'Hara, Pat,home-2":             `line 2: " Pat" may be the name`,
		"family,node\nNg,home-1\n#Lee,home-2":               "line 3: this may be a row or a comment",
		"name\nhome-1\n#N/A":                                `line 3: "#N/A" is not a name`,
		"home-1\n#REF!":                                     `line 2: "#REF!" is not a name`,
		"family,name\nNg,home-1\nLee,-":                     "line 3: this row has no name",
		"family,name\nNg,home-1\nTotal,1":                   "line 3: this looks like a sum",
		"family\t\tname\tstreet\nOkafor-Smith\thome-1\tElm": "line 2: this row has text under an empty title",
		"name;age\nhome-1;3\nCount;1":                       "line 3: this looks like a sum",
		"home-1\nTotal":                                     "line 2: this looks like a sum",
		"2 Quay St,home-1\naddress,name":                    `line 1: "home-1" may be a name or a title`,
		"name,family\nhome-1,Ng\nfamily,name\nLee,home-2":   "line 3: this looks like a header",
		"Nodes,East\nhousehold,name\nBaker,home-1":          "line 2: this looks like a header, and so does line 1",
		long.String():                                       "at most 50000",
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
