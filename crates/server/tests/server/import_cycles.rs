//! Checks that the modules of the server's crates have no import cycle.
//!
//! Sibling modules are compared at every depth, each together with its descendants. An import of a
//! re-export counts as one of the defining module. Imports between a module and its ancestors, and
//! `#[cfg(test)]` modules, are ignored.

use std::{collections::BTreeMap, fs, path::Path};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use syn::{Item, UseTree, visit::Visit};

const CHECKED_CRATES: &[&str] = &[
    "bucket", // One directory of `crates/` per line.
    "layer-store",
    "server",
    "storage",
    "store-identity",
];

type ItemPath = Vec<String>;

#[derive(Default)]
struct Module {
    /// The path of each name that a `use` declares.
    imports: BTreeMap<String, ItemPath>,
    /// All paths in `use` declarations, and the qualified paths in the code.
    references: Vec<ItemPath>,
}

impl Module {
    fn add_imports(&mut self, prefix: &[String], tree: &UseTree) {
        let append_name = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        let (name, path) = match tree {
            UseTree::Path(path) => return self.add_imports(&append_name(&path.ident), &path.tree),
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_imports(prefix, tree));
            }
            UseTree::Glob(_) => return self.references.push(prefix.to_vec()),
            UseTree::Name(name) => (&name.ident, append_name(&name.ident)),
            UseTree::Rename(rename) => (&rename.rename, append_name(&rename.ident)),
        };
        self.imports.insert(name.to_string(), path.clone());
        self.references.push(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}

    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_imports(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.references.push(path.segments.iter().map(|it| it.ident.to_string()).collect());
        }
        syn::visit::visit_path(self, path);
    }
}

#[derive(Default)]
struct ModuleTree(BTreeMap<ItemPath, Module>);

fn parse_items(file: &Path) -> Option<Vec<Item>> {
    Some(syn::parse_file(&fs::read_to_string(file).ok()?).unwrap().items)
}

fn is_test_attribute(attribute: &syn::Attribute) -> bool {
    attribute.path().is_ident("cfg")
        && attribute.parse_args::<syn::Ident>().is_ok_and(|name| name == "test")
}

impl ModuleTree {
    /// Adds the module at `path` and its descendants, whose files are in `directory`.
    fn add_module(&mut self, path: ItemPath, items: &[Item], directory: &Path) {
        let module = self.0.entry(path.clone()).or_default();
        items.iter().for_each(|item| module.visit_item(item));
        for item in items {
            if let Item::Mod(child) = item
                && !child.attrs.iter().any(is_test_attribute)
            {
                let name = child.ident.to_string();
                let directory = directory.join(&name);
                let items = (child.content.clone().map(|(_, items)| items))
                    .or_else(|| parse_items(&directory.with_extension("rs")))
                    .or_else(|| parse_items(&directory.join("mod.rs")))
                    .unwrap_or_else(|| panic!("module {} has no file", directory.display()));
                self.add_module([&path[..], &[name]].concat(), &items, &directory);
            }
        }
    }

    /// Returns the module that defines `path` as seen from `scope`, or `scope` for another crate's item.
    fn resolve_path(&self, scope: &[String], path: &[String]) -> ItemPath {
        let Some((name, suffix)) = path.split_first() else { return scope.to_vec() };
        let child = [scope, &path[..1]].concat();
        match (name.as_str(), self.0[scope].imports.get(name)) {
            ("crate", _) => self.resolve_path(&[], suffix),
            ("self", _) => self.resolve_path(scope, suffix),
            ("super", _) => self.resolve_path(&scope[..scope.len() - 1], suffix),
            _ if self.0.contains_key(&child) => self.resolve_path(&child, suffix),
            (_, Some(import)) if import[0] != *name => {
                self.resolve_path(scope, &[import, suffix].concat())
            }
            _ => scope.to_vec(),
        }
    }
}

/// Returns a line for each import that is part of a cycle.
fn list_cyclic_imports(source_directory: &Path) -> Vec<String> {
    let mut tree = ModuleTree::default();
    let items = parse_items(&source_directory.join("lib.rs")).expect("the crate has no lib.rs");
    tree.add_module(Vec::new(), &items, source_directory);
    let mut edges = Vec::new();
    for (source, module) in &tree.0 {
        for reference in &module.references {
            let target = tree.resolve_path(source, reference);
            if let Some(depth) = source.iter().zip(&target).position(|(left, right)| left != right)
            {
                let line = format!("{} uses {}", source.join("::"), reference.join("::"));
                edges.push((source[..=depth].join("::"), target[..=depth].join("::"), line));
            }
        }
    }
    let graph = DiGraphMap::<_, ()>::from_edges(edges.iter().map(|(from, to, _)| (from, to)));
    let components = tarjan_scc(&graph);
    (edges.iter())
        .filter(|(from, to, _)| components.iter().any(|it| it.contains(&from) && it.contains(&to)))
        .map(|(from, to, line)| format!("{from} -> {to}: {line}"))
        .collect()
}

#[test]
fn modules_have_no_import_cycle() {
    for name in CHECKED_CRATES {
        let imports = list_cyclic_imports(&Path::new("..").join(name).join("src"));
        assert!(imports.is_empty(), "crate {name} has an import cycle:\n{}", imports.join("\n"));
    }
}

#[test]
fn cycles_are_found_through_re_exports_and_qualified_paths_at_any_depth() {
    let directory = tempfile::tempdir().unwrap();
    for (source, expected_count) in [
        ("mod a { use crate::b::B; } mod b { #[cfg(test)] mod tests { use crate::a::A; } }", 0),
        ("mod a { use crate::B; } mod b { mod c { type C = crate::a::A; } } pub use b::B;", 2),
        ("mod a { mod b { use super::{c::*}; } mod c { use super::b::B as C; } }", 2),
        ("mod a { use crate::b; } mod b { use crate::c; } mod c { use crate::a; }", 3),
    ] {
        fs::write(directory.path().join("lib.rs"), source).unwrap();
        assert_eq!(list_cyclic_imports(directory.path()).len(), expected_count, "{source}");
    }
}
