package lists

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"home-1\nhome-2",
		"\ufeffHome-1 \r\n\r\n# the hill\r\n\u00a0HOME-2\r\nhome-1\r\n",
		"home-1\rhome-2\r",
		"Name,Node\nNg,home-1\nAl Lee,home-2\n",
		"Node name;Phone;NAME\nhome-1;1;flat-4\nhome-2;2;Lee\n",
		"```csv\nFamily,Node\nNg,home-1\nLee,home-2\n```\n",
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
		"Family Name,Address,Node\r\nNg,\"2 Quay St\nPort\",home-1\r\nLee,\"9 Hill Rd\r\nPort\",home-2\r\n",
		"Node,Address\nhome-1,\"2 Quay St\nPort, ME 04101\nUSA\"\nhome-2,\"\"\"Gull\"\"\n\nName\n\"\n",
		"Notes,Node\n\"\nkey under the mat\",home-1\n,home-2\n",
		"Family Name,Node,\"Needs (drugs; oxygen)\"\nNg,home-1,insulin\nLee,home-2,oxygen\n",
		"Family Name,Node,Oxygen (yes|no)\nNg,home-1,no\nLee,home-2,yes\n",
		"\"Surname, name\",Node\n\"Ng, Al\",home-1\nLee,home-2\n",
		"Our homes\n\"Family\nname\";Node;\"Phone\nnumber\"\nNg;home-1;1\nLee;home-2;2\n",
		"Homes on the 12\" main\nNode,Node owner\nhome-1,Ng\nhome-2,Lee\n",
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
		"Name,Node\nhome-1,yes":                             `under "Node" or under "Name"`,
		"Name,Nodes\nharbor,3":                              `under "Nodes" or under "Name"`,
		"name,name\nSmith,home-1":                           "line 1: exactly one column",
		"node name,node\nSmith,home-1":                      "line 1: exactly one column",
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
		"Name,Phone,Node ID\nNg,555 0101,home-1":            `line 1: the nodes may be under "Name" or under "Node ID", which has "home-1" in line 2`,
		"Name,Voltmesh name\nflat-4,1042":                   `or under "Voltmesh name"`,
		"Node,New node\nhome-1,\nhome-2,home-9":             `which has "home-9" in line 3`,
		"\nName,Phone,Box\nNg,555 0101,home-1":              `line 2: the nodes may be under "Name" or under "Box"`,
		"name;knoten\nng;harbor\nlee;school\nflat-4;quay":   `or under "knoten"`,
		"node,street\nhome-1,\"\nhome-2,\"":                 `line 2: a quoted cell of several lines may hide a row for "home-2"`,
		"node,street\nharbor,\"Quay\nschool,Hill\"":         `a row for "school"`,
		"pipe,node\n\"old,home-1\n6\",home-2":               `a row for "home-1"`,
		"node,\"street\nhome-1,Quay\"\nhome-2,Hill":         `line 1: a quoted cell`,
		"node,x\nharbor,\"Ng\nschool\nquay":                 "line 2: a quoted cell is not closed",
		"x,node\n\"a\nb\",home-1\nLee,":                     "line 4: this row has no name",
		long.String():                                       "at most 50000",
	} {
		if _, err := ParseList(text); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%.40q gave %v, want %q", text, err, words)
		}
	}
}

func TestPlainWordsAreNodesIfNothingElseCanBe(t *testing.T) {
	for _, text := range []string{"Name\nharbor\nschool", "#,Name,Phone\n1,Harbor,555-0101\n2,School,555-0102", "Family,Node\nNg,harbor\nLee,school"} {
		if names, err := ParseList(text); err != nil || fmt.Sprint(names) != "[harbor school]" {
			t.Errorf("%q gave %q, %v", text, names, err)
		}
	}
}

// Whatever a spreadsheet has beside the column of nodes, the list is read whole or refused.
func FuzzATableIsReadWholeOrRefused(f *testing.F) {
	f.Add("Needs (a; b|c)", "2 Quay St\nPort", "\"\n", uint8(0))
	f.Fuzz(func(t *testing.T, title, a, b string, separator uint8) {
		var text strings.Builder
		table := csv.NewWriter(&text)
		table.Comma = rune(separators[int(separator)%len(separators)])
		table.WriteAll([][]string{{"Address", "Node", title + "."}, {a, "home-1", b}, {b, "home-2", a}})
		if names, err := ParseList(text.String()); err == nil && fmt.Sprint(names) != "[home-1 home-2]" {
			t.Errorf("%q gave %q", text.String(), names)
		}
	})
}

func FuzzParseList(f *testing.F) {
	f.Add("Our homes\nfamily;name\n\"a;b\";Home-1\n")
	f.Fuzz(func(t *testing.T, text string) {
		if names, err := ParseList(text); err == nil && len(names) == 0 {
			t.Error("an empty list was taken")
		}
	})
}
