//! Telling a new node that its cluster has been restored under a new name.
//!
//! A restored cluster has secrets of its own, so a node with the old file can make no link to it. But both have the hash key,
//! with which the node proves its question. The answer is the name, proved with the new secret, which the node works out from the
//! name and its old one. So a stranger gets no answer, and can give none.
//!
//! Only a cluster that has taken its original's place answers. A drill's must draw no node away from production.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use cartwheel_transport::{Answerer, Opening};

use crate::files::{IfExists, write_durably};
use crate::{ClusterFile, Secret, check_name};

/// In a data directory. It has the name of the restored cluster.
const FILE: &str = "succeeds-as";
const NONCE_BYTES: usize = 13;
/// More than any answer has.
pub const MAX_ANSWER_BYTES: u64 = 256;

/// Notes which restored cluster has taken its original's place, or that none has.
pub fn note(data_dir: &Path, name: Option<&str>) -> io::Result<()> {
    let path = data_dir.join(FILE);
    match name {
        Some(name) => write_durably(&path, IfExists::Replace, |it| it.write_all(name.as_bytes())),
        None => fs::remove_file(path).or_else(|error| match error.kind() {
            ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        }),
    }
}

pub fn noted(data_dir: &Path) -> Option<String> {
    fs::read_to_string(data_dir.join(FILE)).ok()
}

/// Whether the directory says that this cluster has taken its original's place.
pub fn is_noted(data_dir: &Path, cluster: &ClusterFile) -> bool {
    cluster.restored_as.is_some() && noted(data_dir) == cluster.restored_as
}

/// Hashes are compared in constant time.
fn proof(key: &Secret, parts: &[&[u8]]) -> blake3::Hash {
    let key = blake3::derive_key("cartwheel 2027 succession", &key.0);
    blake3::keyed_hash(&key, &parts.concat())
}

fn question_with(cluster: &ClusterFile, nonce: &[u8]) -> Opening {
    let proof = proof(&cluster.hash_key, &[nonce]);
    let mut bytes = nonce.iter().chain(proof.as_bytes());
    std::array::from_fn(|_| *bytes.next().expect("a nonce and a hash fill it"))
}

/// "Has this cluster been restored?"
pub fn question(cluster: &ClusterFile) -> Opening {
    question_with(cluster, &rand::random::<[u8; NONCE_BYTES]>())
}

pub fn answerer(cluster: impl Fn() -> ClusterFile + Send + Sync + 'static) -> Answerer {
    Arc::new(move |question| {
        let cluster = cluster();
        let genuine = question_with(&cluster, &question[..NONCE_BYTES]);
        let is_genuine = blake3::hash(&genuine) == blake3::hash(question);
        let name = cluster.restored_as.as_ref().filter(|_| is_genuine)?;
        let proof = proof(&cluster.secret, &[question, name.as_bytes()]);
        Some([proof.as_bytes(), name.as_bytes()].concat())
    })
}

/// The name in an answer, if it is that of a cluster that was restored from this one.
pub fn name_in(answer: &[u8], question: &Opening, cluster: &ClusterFile) -> Option<String> {
    let (claimed, name) = answer.split_first_chunk()?;
    let name = str::from_utf8(name).ok()?;
    let restored = cluster.clone().into_restored(name);
    let is_proved =
        |secret: [u8; 32]| proof(&Secret(secret), &[question, name.as_bytes()]) == *claimed;
    let is_successor = check_name("a name", name).is_ok()
        && restored != *cluster
        && restored.secrets().into_iter().any(is_proved);
    is_successor.then(|| name.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer_of(seed: &ClusterFile, question: &Opening) -> Option<Vec<u8>> {
        let seed = seed.clone();
        answerer(move || seed.clone())(question)
    }

    #[test]
    fn only_a_node_of_the_original_learns_the_name_and_only_from_its_successor() {
        let [original, stranger] = [(); 2].map(|()| ClusterFile::generate(vec!["east".into()]));
        let (monday, asked) = (
            original.clone().into_restored("monday"),
            question(&original),
        );
        let answer = answer_of(&monday, &asked).unwrap();
        assert_eq!(name_in(&answer, &asked, &original).unwrap(), "monday");

        assert_eq!(answer_of(&monday, &question(&stranger)), None);
        assert_eq!(name_in(&answer, &question(&original), &original), None);
        assert_eq!(name_in(&answer, &asked, &monday), None);
        let renamed = [&answer[..], b"s"].concat();
        assert_eq!(name_in(&renamed, &asked, &original), None);
        // Neither a sibling nor the original takes over from a restored cluster.
        let tuesday = original.clone().into_restored("tuesday");
        assert_eq!(name_in(&answer, &asked, &tuesday), None);
        assert_eq!(answer_of(&original, &asked), None);
    }
}
