package main

var viewBugs = []bug{
	{
		"R21", "a node that joined after a cut counts against the lost nodes' lease",
		[]edit{{"internal/node/rescue/parting.go", "case p.behind():", "case p.behind() && false:"}},
		"./internal/node/rescue", "TestNodeThatJoinsAfterACutMakesNoMajorityOfSurvivors",
	},
}
