//! The roles know nothing of each other, and what they share knows nothing of them.

use std::fs;
use std::path::Path;

const ROLES: [&str; 4] = ["background", "coordinator", "gossip", "replica"];
/// The router, and the summary that it makes of all the roles.
const ABOVE_THE_ROLES: [&str; 3] = ["lib", "node", "status"];

/// The lines under `path` that name a role other than `module`.
fn trespasses(path: &Path, module: &str) -> Vec<String> {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries
            .flat_map(|entry| trespasses(&entry.unwrap().path(), module))
            .collect();
    }
    let names_another_role = |line: &&str| {
        let mut others = ROLES.iter().filter(|role| **role != module);
        !line.trim_start().starts_with("//")
            && others.any(|role| line.contains(&format!("crate::{role}")))
    };
    let source = fs::read_to_string(path).unwrap();
    source
        .lines()
        .filter(names_another_role)
        .map(|line| format!("{}: {line}", path.display()))
        .collect()
}

#[test]
fn only_the_router_imports_a_role() {
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if !ABOVE_THE_ROLES.contains(&module) {
            assert_eq!(trespasses(&path, module), [""; 0]);
        }
    }
}
