//! The literal imports of a JavaScript or TypeScript file. See `journal/javascript-imports.md`.

use std::sync::LazyLock;

use regex::Regex;
use tree_sitter::{Node, Parser};

use super::Import;

/// A larger file is a bundle, and parsing it would delay the start.
const MAX_PARSED_BYTES: usize = 1 << 20;

/// Matches every literal import, but also one inside a comment or a literal.
static NODE_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = concat!(
        r"(?-u:\b)(?:(?:import|export)(?-u:\b)(?:[\w$,*]|GAP)*(?:\{(?:[^{}(]|GAP)*\}GAP*)?",
        r#"fromGAP*["']|importGAP*["']|(?:require|import)GAP*\(GAP*["'`])([^"'`\s]+)["'`]"#
    );
    let space_or_comment = r"(?:\s|//.*\n|/\*(?:[^*]|\*+[^*/])*\*+/)";
    Regex::new(&pattern.replace("GAP", space_or_comment)).expect("the pattern is valid")
});

/// Without `should_parse`, or if `source` cannot be parsed, comments and literals count too.
pub(super) fn list_node_imports(source: &str, should_parse: bool) -> Vec<Import> {
    let should_parse =
        should_parse && source.len() <= MAX_PARSED_BYTES && NODE_IMPORT.is_match(source);
    should_parse.then(|| parse_imports(source)).flatten().unwrap_or_else(|| {
        NODE_IMPORT.captures_iter(source).map(|it| Import::Node(it[1].into())).collect()
    })
}

/// Returns `None` after a syntax error, around which the tree may lack an import.
fn parse_imports(source: &str) -> Option<Vec<Import>> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_typescript::LANGUAGE_TYPESCRIPT.into()).ok()?;
    let tree = parser.parse(source, None).filter(|tree| !tree.root_node().has_error())?;
    let (mut cursor, mut imports) = (tree.walk(), Vec::new());
    loop {
        let name = find_imported_name(cursor.node(), source);
        imports.extend(name.map(|name| Import::Node(name.into())));
        if !cursor.goto_first_child() {
            while !cursor.goto_next_sibling() {
                if !cursor.goto_parent() {
                    return Some(imports);
                }
            }
        }
    }
}

fn find_imported_name<'a>(node: Node, source: &'a str) -> Option<&'a str> {
    let literal = match node.kind() {
        "import_statement" | "import_require_clause" | "export_statement" => {
            node.child_by_field_name("source")?
        }
        "call_expression" => {
            let function = node.child_by_field_name("function")?;
            let name = function.child_by_field_name("property").unwrap_or(function);
            source.get(name.byte_range()).filter(|it| ["import", "require"].contains(it))?;
            let arguments = node.child_by_field_name("arguments")?;
            arguments.named_children(&mut arguments.walk()).find(|it| !it.is_extra())?
        }
        _ => return None,
    };
    let is_literal = ["string", "template_string"].contains(&literal.kind());
    source.get(literal.start_byte() + 1..literal.end_byte() - 1).filter(|_| is_literal)
}
