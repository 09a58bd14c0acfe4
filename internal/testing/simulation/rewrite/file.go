package rewrite

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

// buildConstraint matches the constraints that go list has already evaluated. One that names a Go release would lower the file's language version.
var buildConstraint = regexp.MustCompile(`(?m)^//(go:build| \+build) .*$`)

// fileRewriter splices replacements into the text of one file.
type fileRewriter struct {
	file         *ast.File
	source       []byte
	info         *types.Info
	isMainModule bool
	// wrappers holds the function of package virtual through which an expression must pass.
	wrappers map[ast.Node]string
	// isImportUsed holds the imports that have a qualified identifier, and is false if all those are replaced.
	isImportUsed map[*types.PkgName]bool
}

func rewriteFile(file *ast.File, source []byte, info *types.Info, isMainModule bool) []byte {
	rewriter := &fileRewriter{
		file: file, source: source, info: info, isMainModule: isMainModule, wrappers: map[ast.Node]string{}, isImportUsed: map[*types.PkgName]bool{},
	}
	ast.Inspect(file, rewriter.analyzeNode)
	header := buildConstraint.ReplaceAllString(rewriter.getText(file.FileStart, file.Name.End()), "")
	body := rewriter.renderRange(file, file.Name.End(), file.FileEnd)
	if strings.Contains(body, qualifier+".") {
		header += fmt.Sprintf("; import %s %q", qualifier, movedVirtualPath)
	}
	return []byte(header + body)
}

// analyzeNode records what depends on a node's parent, or on the whole file.
func (rewriter *fileRewriter) analyzeNode(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.RangeStmt:
		switch getCoreType(rewriter.info.TypeOf(node.X)).(type) {
		case *types.Map:
			rewriter.wrappers[node.X] = "All"
		case *types.Chan:
			rewriter.wrappers[node.X] = "RangeChannel"
		}
	case *ast.AssignStmt:
		for _, target := range node.Lhs {
			rewriter.analyzeAssignment(target)
		}
	case *ast.IncDecStmt:
		rewriter.analyzeAssignment(node.X)
	case *ast.SelectorExpr:
		if imported := rewriter.findImport(node); imported != nil {
			_, isReplaced := findSymbolReplacement(rewriter.info.Uses[node.Sel])
			rewriter.isImportUsed[imported] = rewriter.isImportUsed[imported] || !isReplaced
		}
	}
	return true
}

func (rewriter *fileRewriter) analyzeAssignment(target ast.Expr) {
	if element, isElement := target.(*ast.IndexExpr); isElement && !rewriter.isConstant(element.Index) {
		if container, isMap := getCoreType(rewriter.info.TypeOf(element.X)).(*types.Map); isMap && mayContainPointers(container.Key()) {
			rewriter.wrappers[element.Index] = "RegisterKey"
		}
	}
}

func (rewriter *fileRewriter) isConstant(expression ast.Expr) bool {
	typed := rewriter.info.Types[expression]
	return typed.Value != nil || typed.IsNil()
}

// findImport returns nil unless selector is a qualified identifier.
func (rewriter *fileRewriter) findImport(selector *ast.SelectorExpr) *types.PkgName {
	name, _ := selector.X.(*ast.Ident)
	imported, _ := rewriter.info.Uses[name].(*types.PkgName)
	return imported
}

// findCallee returns the object that function names, or nil.
func (rewriter *fileRewriter) findCallee(function ast.Expr) types.Object {
	if selector, isSelector := function.(*ast.SelectorExpr); isSelector {
		function = selector.Sel
	}
	name, _ := function.(*ast.Ident)
	return rewriter.info.Uses[name]
}

func (rewriter *fileRewriter) getText(start, end token.Pos) string {
	return string(rewriter.source[start-rewriter.file.FileStart : end-rewriter.file.FileStart])
}

// render returns the text of node with all replacements.
func (rewriter *fileRewriter) render(node ast.Node) string {
	if text, isReplaced := rewriter.replaceNode(node); isReplaced {
		return text
	}
	return rewriter.renderRange(node, node.Pos(), node.End())
}

// renderRange returns the text from start to end, with the replacements of the descendants of parent that begin there.
func (rewriter *fileRewriter) renderRange(parent ast.Node, start, end token.Pos) string {
	var output strings.Builder
	ast.Inspect(parent, func(node ast.Node) bool {
		if node == nil || node == parent || node.Pos() < start {
			return true
		}
		text, isReplaced := rewriter.replaceNode(node)
		if isReplaced {
			output.WriteString(rewriter.getText(start, node.Pos()) + text)
			start = node.End()
		}
		return !isReplaced
	})
	return output.String() + rewriter.getText(start, end)
}

func (rewriter *fileRewriter) replaceNode(node ast.Node) (text string, isReplaced bool) {
	if wrapper := rewriter.wrappers[node]; wrapper != "" {
		delete(rewriter.wrappers, node)
		return formatCall(wrapper, rewriter.render(node)), true
	}
	switch node := node.(type) {
	case *ast.ImportSpec:
		imported := rewriter.info.PkgNameOf(node)
		if imported.Imported().Path() == virtualPath {
			return fmt.Sprintf("%s %q", imported.Name(), movedVirtualPath), true
		}
		isUsed, hasReferences := rewriter.isImportUsed[imported]
		return "_ " + node.Path.Value, hasReferences && !isUsed
	case *ast.SelectorExpr:
		if rewriter.findImport(node) != nil {
			return findSymbolReplacement(rewriter.info.Uses[node.Sel])
		}
	case *ast.CallExpr:
		return rewriter.replaceCall(node)
	case *ast.UnaryExpr:
		if _, hasTwoResults := rewriter.info.TypeOf(node).(*types.Tuple); hasTwoResults {
			return formatCall("ReceiveOK", rewriter.render(node.X)), true
		} else if node.Op == token.ARROW {
			return formatCall("Receive", rewriter.render(node.X)), true
		}
	case *ast.SendStmt:
		return rewriter.formatSend("Send", node), true
	case *ast.GoStmt:
		return rewriter.formatGo(node.Call), true
	case *ast.SelectStmt:
		return rewriter.formatSelect(node), true
	}
	return "", false
}

func (rewriter *fileRewriter) replaceCall(call *ast.CallExpr) (text string, isReplaced bool) {
	switch callee := rewriter.findCallee(call.Fun).(type) {
	case *types.Builtin:
		if callee.Name() == "close" {
			return formatCall("Close", rewriter.render(call.Args[0])), true
		}
	case *types.Func:
		if callee.FullName() == verifyMethod {
			return formatCall("VerifyCertificate", rewriter.render(call.Fun.(*ast.SelectorExpr).X), rewriter.render(call.Args[0])), true
		}
		if rewriter.isMainModule && slices.Contains(preemptedMethods, callee.FullName()) {
			return formatCall("LockAfterPreemption", rewriter.render(call.Fun)), true
		}
	}
	return "", false
}

func formatCall(function string, arguments ...string) string {
	return qualifier + "." + function + "(" + strings.Join(arguments, ", ") + ")"
}

func (rewriter *fileRewriter) formatSend(method string, send *ast.SendStmt) string {
	return formatCall("To", rewriter.render(send.Chan)) + "." + method + "(" + rewriter.render(send.Value) + ")"
}

// formatGo evaluates the function and its arguments in the calling task, as the go statement does.
func (rewriter *fileRewriter) formatGo(call *ast.CallExpr) string {
	var declarations strings.Builder
	evaluate := func(expression ast.Expr) (variable string) {
		variable = fmt.Sprint(qualifier, "Operand", declarations.Len())
		fmt.Fprintf(&declarations, "%s := %s; ", variable, rewriter.render(expression))
		return variable
	}
	var function string
	switch callee := rewriter.findCallee(call.Fun); {
	case callee == types.Universe.Lookup("panic"):
		function = "panic"
	case callee == types.Universe.Lookup("close"):
		function = qualifier + ".Close"
	case isPlainFunction(callee):
		// It may be generic, and then cannot be assigned.
		function = rewriter.render(call.Fun)
	default:
		function = evaluate(call.Fun)
	}
	arguments := make([]string, len(call.Args))
	for index, argument := range call.Args {
		if rewriter.isConstant(argument) {
			arguments[index] = rewriter.render(argument)
		} else {
			arguments[index] = evaluate(argument)
		}
	}
	if call.Ellipsis.IsValid() {
		arguments[len(arguments)-1] += "..."
	}
	return "{ " + declarations.String() + formatCall("Go", "func() { "+function+"("+strings.Join(arguments, ", ")+") }") + " }"
}

func isPlainFunction(object types.Object) bool {
	function, isFunction := object.(*types.Func)
	return isFunction && function.Signature().Recv() == nil
}

// formatSelect returns a switch on the index of the chosen case, in which break and labels work as in the select.
func (rewriter *fileRewriter) formatSelect(statement *ast.SelectStmt) string {
	var variables, cases []string
	var body strings.Builder
	isBlocking, position := true, statement.Body.Lbrace+1
	for _, element := range statement.Body.List {
		clause, label := element.(*ast.CommClause), "default:"
		if clause.Comm == nil {
			isBlocking = false
		} else {
			variable := fmt.Sprint(qualifier, "Case", len(cases))
			operation, assignment := rewriter.formatCase(clause.Comm, variable)
			label = fmt.Sprintf("case %d: %s", len(cases), assignment)
			variables, cases = append(variables, variable), append(cases, operation)
		}
		body.WriteString(rewriter.getText(position, clause.Pos()) + label + rewriter.renderRange(clause, clause.Colon+1, clause.End()))
		position = clause.End()
	}
	header := "switch "
	if len(cases) > 0 {
		header += strings.Join(variables, ", ") + " := " + strings.Join(cases, ", ") + "; "
	}
	header += formatCall("Select", slices.Insert(variables, 0, fmt.Sprint(isBlocking))...) + " {"
	if isBlocking {
		// A switch is a terminating statement only if it has a default.
		header += ` default: panic("unreachable");`
	}
	return header + body.String() + rewriter.getText(position, statement.End())
}

// formatCase returns the expression that creates the case of communication, and the statement that takes its results from variable.
func (rewriter *fileRewriter) formatCase(communication ast.Stmt, variable string) (operation, assignment string) {
	var receive ast.Expr
	switch statement := communication.(type) {
	case *ast.SendStmt:
		return rewriter.formatSend("NewSend", statement), ""
	case *ast.ExprStmt:
		receive = statement.X
	case *ast.AssignStmt:
		receive = statement.Rhs[0]
		var targets []string
		for _, target := range statement.Lhs {
			targets = append(targets, rewriter.render(target))
		}
		results := []string{variable + ".Value", variable + ".IsReceived"}[:len(targets)]
		assignment = fmt.Sprintf("%s %s %s;", strings.Join(targets, ", "), statement.Tok, strings.Join(results, ", "))
	}
	return formatCall("NewReceive", rewriter.render(ast.Unparen(receive).(*ast.UnaryExpr).X)), assignment
}
