//! A Redis client that hides nothing and never retries.

use std::fmt;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Context, Result, bail};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    /// A status, an error, a number or a null, with its marker.
    Line(String),
    Bulk(Vec<u8>),
    Array(Vec<Value>),
    /// Keys and values in turn.
    Map(Vec<Value>),
    Set(Vec<Value>),
}

impl Value {
    pub fn parts(&self) -> &[Value] {
        match self {
            Self::Array(parts) | Self::Map(parts) | Self::Set(parts) => parts,
            _ => panic!("{self} has no parts"),
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let joined = || {
            self.parts()
                .iter()
                .map(Value::to_string)
                .collect::<Vec<_>>()
                .join(" ")
        };
        match self {
            Self::Line(line) => f.write_str(line),
            Self::Bulk(bytes) => f.write_str(&String::from_utf8_lossy(bytes)),
            Self::Array(_) => write!(f, "[{}]", joined()),
            Self::Map(_) | Self::Set(_) => write!(f, "{{{}}}", joined()),
        }
    }
}

pub struct Redis(pub BufReader<TcpStream>);

pub fn frame<'a>(words: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let bulk = |word: &[u8]| [format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat();
    let words: Vec<_> = words.into_iter().map(bulk).collect();
    [format!("*{}\r\n", words.len()).into_bytes(), words.concat()].concat()
}

impl Redis {
    pub fn connect(address: SocketAddr) -> Result<Self> {
        Ok(Self(BufReader::new(crate::connect(address)?)))
    }

    pub fn send(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.0.get_mut().write_all(bytes)?)
    }

    /// Sends all the commands, each split at its spaces, before it reads any reply.
    pub fn pipeline(&mut self, commands: &[impl AsRef<str>]) -> Result<Vec<Value>> {
        let frames = commands
            .iter()
            .flat_map(|command| frame(command.as_ref().split(' ').map(str::as_bytes)));
        self.send(&frames.collect::<Vec<_>>())?;
        commands.iter().map(|_| self.receive()).collect()
    }

    pub fn call(&mut self, command: &str) -> Result<Value> {
        Ok(self.pipeline(&[command])?.remove(0))
    }

    pub fn say(&mut self, command: &str) -> Result<String> {
        Ok(self.call(command)?.to_string())
    }

    pub fn receive(&mut self) -> Result<Value> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        let line = line
            .strip_suffix("\r\n")
            .context("the connection was closed")?;
        let mut parts = |count| (0..count).map(|_| self.receive()).collect::<Result<_>>();
        Ok(match (&line[..1], line[1..].parse::<usize>()) {
            ("*", Ok(count)) => Value::Array(parts(count)?),
            ("~", Ok(count)) => Value::Set(parts(count)?),
            ("%", Ok(count)) => Value::Map(parts(2 * count)?),
            ("$" | "=", Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes)?;
                Value::Bulk(
                    bytes
                        .strip_suffix(b"\r\n")
                        .context("a bulk string is too long")?
                        .into(),
                )
            }
            ("+" | "-" | ":" | "," | "_" | "$" | "*", _) => Value::Line(line.into()),
            _ => bail!("{line:?} is not RESP"),
        })
    }
}
